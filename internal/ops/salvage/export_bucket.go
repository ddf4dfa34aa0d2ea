package salvage

import (
	"context"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// FormatExportBucketName returns the name of the bucket that keeps what a recovery does not make current in bucket.
func FormatExportBucketName(bucket string) string {
	return formatBucketName(objectBucketPrefix, bucket)
}

// EnsureExportBucket returns that bucket, which it creates if there is none. It refuses one that a client has created.
// The result has the Deny statements of bucket.
func EnsureExportBucket(ctx context.Context, client *metaclient.Client, bucket string) (*model.Bucket, error) {
	return newBucketCache(client).ensureOwnBucket(ctx, FormatExportBucketName(bucket), bucket)
}

// FindExportBucket is EnsureExportBucket without any change. It returns nil if there is no such bucket.
func FindExportBucket(ctx context.Context, client *metaclient.Client, bucket string) (*model.Bucket, error) {
	found, err := newBucketCache(client).findBucket(ctx, FormatExportBucketName(bucket))
	if found == nil || err != nil {
		return nil, err
	}
	return found, checkOwnBucket(found)
}
