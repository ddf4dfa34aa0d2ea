package migration

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/model"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// requireUnambiguousPath fails if a path without a final slash is also the start of an object's name. The operator
// may take it for a prefix of keys, but rclone copies only the directory.
func (r *Remote) requireUnambiguousPath(ctx context.Context) error {
	if r.prefix == "" || strings.HasSuffix(r.path, "/") {
		return nil
	}
	siblings := r.openListing(strings.TrimSuffix(r.prefix, "/"))
	for siblings.input.Delimiter = new("/"); !siblings.isDone; {
		entries, err := siblings.readPage(ctx)
		if err != nil {
			return err
		}
		for _, sibling := range entries {
			if !strings.HasPrefix(sibling.key, "/") {
				return fmt.Errorf("%s names the directory %q, which does not include the key %q; write %s/ if "+
					"you mean only the directory", r.path, r.prefix, *siblings.input.Prefix+sibling.key, r.path)
			}
		}
	}
	return nil
}

// requireComparison fails if the check has found no difference because it had nothing to compare.
func (c *checker) requireComparison(ctx context.Context) error {
	source, target := c.Source, c.Target
	switch {
	case c.report.DifferentCount > 0:
	case c.report.EqualCount == 0:
		return fmt.Errorf("%s has no object, so nothing was compared; a path after the bucket must be a whole "+
			"directory of its keys", source.path)
	case source.bucket == target.bucket && source.prefix == target.prefix && !c.hasDistinctEntries:
		sourceTime, targetTime := source.readCreationTime(ctx), target.readCreationTime(ctx)
		if sourceTime.IsZero() || targetTime.IsZero() || sourceTime.Equal(targetTime) {
			return fmt.Errorf("%s and %s seem to be the same bucket: no object's time differs, and the stores show "+
				"no different times of creation; check the endpoints in rclone.conf", source.path, target.path)
		}
	}
	return nil
}

// readCreationTime returns the zero time if the access key may not list the buckets.
func (r *Remote) readCreationTime(ctx context.Context) time.Time {
	if createdAt, err := strconv.ParseInt(r.headBucket(ctx).Get(model.CreationTimeHeader), 10, 64); err == nil {
		return time.UnixMilli(createdAt)
	}
	output, err := r.client.ListBuckets(ctx, &s3.ListBucketsInput{})
	if err != nil {
		return time.Time{}
	}
	index := slices.IndexFunc(output.Buckets, func(b types.Bucket) bool { return aws.ToString(b.Name) == r.bucket })
	if index < 0 {
		return time.Time{}
	}
	return aws.ToTime(output.Buckets[index].CreationDate)
}
