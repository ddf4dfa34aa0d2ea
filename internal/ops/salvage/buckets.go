package salvage

import (
	"bytes"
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

	// preparationMutex guards preparedBuckets, which holds the results of ensureOwnBucket.
	preparationMutex sync.Mutex
	preparedBuckets  map[string]*model.Bucket
}

func newBucketCache(index *metaclient.Client) *bucketCache {
	return &bucketCache{index: index, buckets: map[string]*model.Bucket{}, preparedBuckets: map[string]*model.Bucket{}}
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

// reloadBucket is findBucket after a change.
func (c *bucketCache) reloadBucket(ctx context.Context, name string) (*model.Bucket, error) {
	c.mutex.Lock()
	delete(c.buckets, name)
	c.mutex.Unlock()
	return c.findBucket(ctx, name)
}

// ensureOwnBucket returns the bucket with name, which it creates if there is none. Only salvage may have created it.
// It then has the Deny statements of the bucket sourceName, whose objects it takes.
func (c *bucketCache) ensureOwnBucket(ctx context.Context, name, sourceName string) (*model.Bucket, error) {
	c.preparationMutex.Lock()
	defer c.preparationMutex.Unlock()
	if bucket := c.preparedBuckets[name]; bucket != nil {
		return bucket, nil
	}
	bucket, err := c.findBucket(ctx, name)
	for bucket == nil && err == nil {
		template := &model.Bucket{Name: name, Creator: bucketCreator, Versioning: model.VersioningEnabled}
		_, err = c.index.Commit(ctx, indexcmd.Command{CreateBucket: template})
		if err == nil || model.CodeOf(err) == model.CodeBucketExists {
			bucket, err = c.reloadBucket(ctx, name)
		}
	}
	if err == nil {
		err = checkOwnBucket(bucket)
	}
	if err == nil {
		err = c.copyDenials(ctx, bucket, sourceName)
	}
	if err != nil {
		return nil, err
	}
	c.preparedBuckets[name] = bucket
	return bucket, nil
}

func checkOwnBucket(bucket *model.Bucket) error {
	switch {
	case !HoldsCopies(bucket):
		return fmt.Errorf("salvage did not create the bucket %q, and does not write to it; "+
			"move its objects and delete it", bucket.Name)
	case bucket.Versioning != model.VersioningEnabled:
		return fmt.Errorf("the bucket %q does not have versioning enabled, so a write could replace an object",
			bucket.Name)
	}
	return nil
}

// copyDenials keeps an access key with rights on all buckets from reading in bucket what sourceName denies to it.
func (c *bucketCache) copyDenials(ctx context.Context, bucket *model.Bucket, sourceName string) error {
	source, err := c.findBucket(ctx, sourceName)
	if source == nil || err != nil {
		return err
	}
	copied := bucketCopy{name: bucket.Name, hasKeySuffixes: strings.HasPrefix(bucket.Name, fragmentBucketPrefix)}
	own := bucket.Documents[model.DocumentPolicy]
	document, err := copied.addDenials(own, source.Documents[model.DocumentPolicy])
	if err == nil && !bytes.Equal(document, own) {
		_, err = c.index.Commit(ctx, indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
			Bucket: bucket.ID, DocumentKind: model.DocumentPolicy, Document: document, IsPrivatePolicy: true,
		}})
	}
	if err != nil {
		return fmt.Errorf("copy the Deny statements of the bucket %q to %q: %w", sourceName, bucket.Name, err)
	}
	return nil
}
