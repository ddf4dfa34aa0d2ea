package salvage

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

const (
	objectBucketPrefix   = "salvaged-"
	fragmentBucketPrefix = "fragments-"
	maxBucketNameSize    = 63
	// bucketCreator marks the buckets that salvage may write to. No access key has this ID.
	bucketCreator = model.SalvageCreator
)

// HoldsCopies reports whether salvage has created bucket for copies of another bucket's objects.
func HoldsCopies(bucket *model.Bucket) bool { return bucket.Creator == bucketCreator }

func formatBucketName(prefix, bucket string) string {
	name := prefix + bucket
	if len(name) <= maxBucketNameSize {
		return name
	}
	hash := sha256.Sum256([]byte(bucket))
	suffix := fmt.Sprintf("-%x", hash[:6])
	return strings.TrimRight(name[:maxBucketNameSize-len(suffix)], ".-") + suffix
}

// bucketCache reads each bucket once in a run. It is safe for concurrent use.
type bucketCache struct {
	index *metaclient.Client
	mutex sync.Mutex
	// buckets has nil for a name that does not exist.
	buckets map[string]*model.Bucket
}

func newBucketCache(index *metaclient.Client) *bucketCache {
	return &bucketCache{index: index, buckets: map[string]*model.Bucket{}}
}

func (c *bucketCache) findBucket(ctx context.Context, name string) (*model.Bucket, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if bucket, isCached := c.buckets[name]; isCached {
		return bucket, nil
	}
	bucket, err := indexread.FindBucket(ctx, c.index, name)
	if err == nil {
		c.buckets[name] = bucket
	}
	return bucket, err
}

// listVersions returns the manifests of all versions of a key, whose bucket need not exist.
func (c *bucketCache) listVersions(ctx context.Context, bucketName, key string) ([]*model.Object, error) {
	bucket, err := c.findBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	return indexread.ReadKey(ctx, c.index, bucket, key)
}

// ensureOwnBucket returns the bucket with name, which it creates if there is none. Only salvage may have created it.
func (c *bucketCache) ensureOwnBucket(ctx context.Context, name string) (*model.Bucket, error) {
	bucket, err := c.findBucket(ctx, name)
	for bucket == nil && err == nil {
		template := &model.Bucket{Name: name, Creator: bucketCreator, Versioning: model.VersioningEnabled}
		_, err = c.index.Commit(ctx, indexcmd.Command{CreateBucket: template})
		if err == nil || model.CodeOf(err) == model.CodeBucketExists {
			c.mutex.Lock()
			delete(c.buckets, name)
			c.mutex.Unlock()
			bucket, err = c.findBucket(ctx, name)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case !HoldsCopies(bucket):
		return nil, fmt.Errorf("salvage did not create the bucket %q, and does not write to it; "+
			"move its objects and delete it", name)
	case bucket.Versioning != model.VersioningEnabled:
		return nil, fmt.Errorf(
			"the bucket %q does not have versioning enabled, so a write could replace an object", name)
	}
	return bucket, nil
}
