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
	replacedBucketPrefix = "replaced-"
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

// buildSalvageBucket returns the template for a name from formatBucketName.
func buildSalvageBucket(name string) model.Bucket {
	return model.Bucket{Name: name, Versioning: model.VersioningEnabled}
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

// ensureBucket returns the bucket with the name of template, which it creates if there is none.
func (c *bucketCache) ensureBucket(ctx context.Context, template model.Bucket) (*model.Bucket, error) {
	for {
		if bucket, err := c.findBucket(ctx, template.Name); bucket != nil || err != nil {
			return bucket, err
		}
		_, err := c.index.Commit(ctx, indexcmd.Command{CreateBucket: &template})
		if err != nil && model.CodeOf(err) != model.CodeBucketExists {
			return nil, err
		}
		c.mutex.Lock()
		delete(c.buckets, template.Name)
		c.mutex.Unlock()
	}
}

// ensureOwnBucket is ensureBucket for a bucket that only salvage may have created.
func (c *bucketCache) ensureOwnBucket(ctx context.Context, template model.Bucket) (*model.Bucket, error) {
	template.Creator = bucketCreator
	switch bucket, err := c.ensureBucket(ctx, template); {
	case err != nil:
		return nil, err
	case bucket.Creator != bucketCreator:
		return nil, fmt.Errorf("salvage did not create the bucket %q, and does not write to it; "+
			"move its objects and delete it", bucket.Name)
	case template.Versioning == model.VersioningEnabled && bucket.Versioning != model.VersioningEnabled:
		return nil, fmt.Errorf("the bucket %q does not have versioning enabled, so a write could replace an object",
			bucket.Name)
	default:
		return bucket, nil
	}
}

// removeImplicitExpiry removes the lifecycle rules with which release 0.3.0 created a bucket of replaced objects.
// Rules that a client has set have a document, and stay.
func (c *bucketCache) removeImplicitExpiry(ctx context.Context, bucket *model.Bucket) error {
	if len(bucket.Lifecycle) == 0 || len(bucket.Documents[model.DocumentLifecycle]) > 0 {
		return nil
	}
	_, err := c.index.Commit(ctx,
		indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{Bucket: bucket.ID, SetLifecycle: true}})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.buckets, bucket.Name)
	return err
}

// listVersions returns the manifests of all versions of a key, whose bucket need not exist.
func (c *bucketCache) listVersions(ctx context.Context, bucketName, key string) ([]*model.Object, error) {
	bucket, err := c.findBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	return indexread.ReadKey(ctx, c.index, bucket, key)
}

// versionCache keeps the time for the uploads of one key linear in their number. It is not safe for concurrent use.
type versionCache map[ObjectName][]*model.Object

// listVersions is bucketCache.listVersions with the limit of indexread.RefreshKey.
func (c versionCache) listVersions(
	ctx context.Context, buckets *bucketCache, bucketName, key string,
) ([]*model.Object, error) {
	name := ObjectName{Bucket: bucketName, Key: key}
	bucket, err := buckets.findBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	versions, err := indexread.RefreshKey(ctx, buckets.index, bucket, key, c[name])
	if err == nil {
		c[name] = versions
	}
	return versions, err
}
