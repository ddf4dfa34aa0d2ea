package harness

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/statusapi"
)

const describeConcurrency = 8

// WaitForMirror returns the first status whose only mirror satisfies check, and covers every change before the call.
func (c *Cluster) WaitForMirror(check func(statusapi.MirrorStatus) bool) (status *statusapi.Status) {
	c.t.Helper()
	startedAt := time.Now()
	WaitUntil(c.t, func() error {
		elapsed := time.Since(startedAt)
		if status = c.GetStatus(); len(status.Mirrors) == 1 {
			mirror := status.Mirrors[0]
			if mirror.LagSeconds < elapsed.Seconds() && mirror.Scan == nil && check(mirror) {
				return nil
			}
		}
		return fmt.Errorf("the mirrors are %+v", status.Mirrors)
	})
	return status
}

// IsMirrorComplete reports whether no change has failed or waits.
func IsMirrorComplete(mirror statusapi.MirrorStatus) bool {
	return mirror.FailedCount+mirror.HeldCount+mirror.DelayedCount == 0
}

// ListETags returns the ETag of each current object under prefix.
func ListETags(ctx context.Context, client *s3.Client, bucket, prefix string) (map[string]string, error) {
	etags := map[string]string{}
	pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			etags[*object.Key] = *object.ETag
		}
	}
	return etags, nil
}

// ObjectDescription is everything that a client can read of an object and that a mirror preserves.
type ObjectDescription struct {
	Text     string
	IsPublic bool
}

// DescribeBucket reads each current object.
func DescribeBucket(ctx context.Context, client *s3.Client, bucket string) (map[string]ObjectDescription, error) {
	etags, err := ListETags(ctx, client, bucket, "")
	descriptions := map[string]ObjectDescription{}
	var mutex sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(describeConcurrency)
	for key := range maps.Keys(etags) {
		readers.Go(func() error {
			description, err := describeObject(ctx, client, &bucket, &key)
			mutex.Lock()
			defer mutex.Unlock()
			descriptions[key] = description
			return err
		})
	}
	return descriptions, errors.Join(err, readers.Wait())
}

func describeObject(ctx context.Context, client *s3.Client, bucket, key *string) (ObjectDescription, error) {
	object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	if err != nil {
		return ObjectDescription{}, err
	}
	defer object.Body.Close()
	content, contentErr := io.ReadAll(object.Body)
	tagging, taggingErr := client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: bucket, Key: key})
	acl, aclErr := client.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: bucket, Key: key})
	if err := errors.Join(contentErr, taggingErr, aclErr); err != nil {
		return ObjectDescription{}, err
	}
	tags := map[string]string{}
	for _, tag := range tagging.TagSet {
		tags[*tag.Key] = *tag.Value
	}
	return ObjectDescription{
		Text: fmt.Sprintf("%x %q %v %v", sha256.Sum256(content), aws.ToStringSlice([]*string{
			object.ETag, object.ContentType, object.CacheControl, object.ContentDisposition, object.ContentEncoding,
			object.ContentLanguage, object.ExpiresString,
		}), object.Metadata, tags),
		IsPublic: slices.ContainsFunc(acl.Grants, func(grant types.Grant) bool { return grant.Grantee.URI != nil }),
	}, nil
}
