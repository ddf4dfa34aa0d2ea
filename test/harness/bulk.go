package harness

import (
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	bulkPutConcurrency = 128
	keysPerBulkDelete  = 1000
)

// CreateVersionedBucket is CreateBucket with versioning enabled.
func (c *Cluster) CreateVersionedBucket(name string) *Bucket {
	bucket := c.CreateBucket(name)
	_, err := bucket.Client.PutBucketVersioning(c.t.Context(), &s3.PutBucketVersioningInput{
		Bucket:                  &name,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(c.t, err)
	return bucket
}

// PutNumberedObjects stores count objects in parallel, each with its key as its content.
func PutNumberedObjects(t testing.TB, bucket *Bucket, keyPrefix string, count int) (keys []string) {
	var puts errgroup.Group
	puts.SetLimit(min(bulkPutConcurrency, 1+count/bulkPutConcurrency))
	for number := range count {
		key := fmt.Sprintf("%s%07d", keyPrefix, number)
		keys = append(keys, key)
		puts.Go(func() error { return bucket.PutObject(t.Context(), key, []byte(key)) })
	}
	require.NoError(t, puts.Wait())
	return keys
}

// DeleteKeys deletes keys with DeleteObjects, one request at a time.
func DeleteKeys(t testing.TB, bucket *Bucket, keys []string) {
	for group := range slices.Chunk(keys, keysPerBulkDelete) {
		var request types.Delete
		for _, key := range group {
			request.Objects = append(request.Objects, types.ObjectIdentifier{Key: &key})
		}
		output, err := bucket.Client.DeleteObjects(t.Context(),
			&s3.DeleteObjectsInput{Bucket: &bucket.Name, Delete: &request})
		require.NoError(t, err)
		require.Empty(t, output.Errors)
	}
}

// ListVersions returns all versions of a bucket, without its delete markers.
func ListVersions(t testing.TB, bucket *Bucket) (versions []types.ObjectVersion) {
	pages := s3.NewListObjectVersionsPaginator(bucket.Client, &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		versions = append(versions, page.Versions...)
	}
	return versions
}
