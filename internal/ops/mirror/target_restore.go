package mirror

import (
	"context"
	"fmt"
	"net/http"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"photostore/internal/cluster/model"
)

// restoreDetector detects the restore of a destination that is a photostore.
type restoreDetector struct {
	*mirror
	// isAuthorized is true for a source bucket if the destination has accepted the access key of this process,
	// and has not refused it since.
	isAuthorized map[string]bool
}

// checkLineage restarts the scan of source if its destination has another lineage than the stored one.
func (r restoreDetector) checkLineage(ctx context.Context, source *model.Bucket) error {
	lineage, err := r.destination.readLineage(ctx, r.Buckets[source.Name])
	if getStatus(err) == http.StatusForbidden {
		r.isAuthorized[source.Name] = false
	}
	if isRefusal(err) {
		return nil // repairTarget handles a missing bucket, and reports a refused access key.
	} else if lineage == "" {
		return err
	}
	stored, _ := r.queue.getState()
	if previous := stored.Buckets[source.Name].TargetLineage; previous != lineage {
		if err := r.recordLineage(source, lineage, previous != ""); err != nil {
			return err
		}
	}
	r.isAuthorized[source.Name] = true
	return nil
}

func (r restoreDetector) recordLineage(source *model.Bucket, lineage string, isRestored bool) error {
	// A fail-over revokes the access key, and a restore can make it valid again.
	if isRestored && !r.isAuthorized[source.Name] {
		if err := r.beginHold("the destination was restored"); err != nil {
			return err
		}
	}
	return r.queue.updateState(func(s *state, u *update) {
		s.editBucket(source.Name, func(bucket *bucketState) { bucket.TargetLineage = lineage })
		if isRestored {
			r.Logger.Warn("the destination was restored, so the mirror compares every key again",
				"bucket", r.Buckets[source.Name])
			s.restartScan(u, source.Name, source.CreatedAt)
			s.ErasedUntil = 0
		}
	})
}

// readLineage returns an empty string if the store sends no model.LineageHeader.
func (d *destination) readLineage(ctx context.Context, bucket string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := d.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket})
	if err != nil {
		return "", fmt.Errorf("read the lineage: %w", err)
	}
	response := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	return response.Header.Get(model.LineageHeader), nil
}
