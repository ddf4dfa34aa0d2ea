package migration

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"photostore/internal/cluster/model"
)

// hasEveryKey is true only for Amazon S3 and photostore. Any other store may be MinIO behind a proxy.
func (l *listing) hasEveryKey(ctx context.Context) bool {
	return l.isAWS || l.remote.headBucket(ctx).Get(model.LineageHeader) != ""
}

// headBucket returns nil after any error.
func (r *Remote) headBucket(ctx context.Context) http.Header {
	output, err := r.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &r.bucket})
	if err != nil {
		return nil
	}
	return awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header
}

// checkUnlistedKey compares a key of Options.UnlistedKeys.
func (c *checker) checkUnlistedKey(ctx context.Context, key string) error {
	source, sourceErr := c.Source.readEntry(ctx, key)
	target, targetErr := c.Target.readEntry(ctx, key)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	if source == nil && target == nil {
		return fmt.Errorf("neither %s nor %s has the unlisted key %q; correct or remove its line",
			c.Source.path, c.Target.path, key)
	}
	return c.checkKey(ctx, source, target)
}

// readEntry returns nil if the remote lacks key.
func (r *Remote) readEntry(ctx context.Context, key string) (*entry, error) {
	object, err := r.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &r.bucket, Key: new(r.prefix + key)})
	if hasStatus(err, http.StatusNotFound, http.StatusBadRequest) { // A store may refuse a key that it cannot have.
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read %q of %s: %w", key, r.path, err)
	}
	return &entry{
		key: key, etag: aws.ToString(object.ETag),
		size: aws.ToInt64(object.ContentLength), modifiedAt: aws.ToTime(object.LastModified).UnixMilli(),
	}, nil
}
