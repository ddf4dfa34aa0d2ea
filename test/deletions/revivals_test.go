package deletions

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestObjectsThatWereBroughtBackAreHolders(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: gcGrace,
		Arguments: map[string][]string{"meta": {"--erasure-interval=1s"}},
	})
	c.Run("collection", "off")
	plain, versioned := c.CreateBucket("plain"), c.CreateVersionedBucket("versioned")
	plain.PutRandomObject("user/photo", 100)
	versioned.PutRandomObject("user/photo", 100)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	beforeDeletes := markTime()
	require.NoError(t, plain.DeleteObject(t.Context(), "user/photo"))
	require.NoError(t, versioned.DeleteObject(t.Context(), "user/photo"))
	deletedAt := markTime()
	c.Run("undo", "versioned", "--deletes-only", "--to", beforeDeletes.Format(time.RFC3339Nano))
	c.Run("restore", "--revert", backup, "--only", "plain")
	c.Run("collection", "on")

	for _, before := range []time.Time{deletedAt, markTime()} {
		require.Subset(t, c.ListErasureHolders(before), []string{"restore:plain", "restore:versioned"})
	}
	require.NotContains(t, c.ListErasureHolders(deletedAt, "plain/other/"), "restore:plain")
	waitForHolders(t, c, deletedAt, nil, "plain", "--no-backups", "--keep-restored-objects")

	// The bytes now leave a grace period after this delete, and not after the first.
	tooEarly := "--versions-gone=" + markTime().Format(time.RFC3339Nano)
	require.NoError(t, plain.DeleteObject(t.Context(), "user/photo"))
	require.Contains(t, c.ListErasureHolders(deletedAt, "plain", "--no-backups"), "bucket:")
	require.Contains(t, c.ListErasureHolders(deletedAt, "plain", "--no-backups", tooEarly), "restore:")
	gone := "--versions-gone=" + markTime().Format(time.RFC3339Nano)
	waitForHolders(t, c, deletedAt, nil, "plain", "--no-backups", gone)
}

func TestCopiesOfAnObjectThatWasBroughtBackAreHolders(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16,
	})
	versioned, plain := c.CreateVersionedBucket("versioned"), c.CreateBucket("plain")
	for _, key := range []string{"returned", "never-deleted"} {
		versioned.PutRandomObject(key, 100)
	}
	beforeDelete := markTime()
	require.NoError(t, versioned.DeleteObject(t.Context(), "returned"))
	deletedAt := markTime()
	c.Run("undo", "versioned", "--deletes-only", "--to", beforeDelete.Format(time.RFC3339Nano))

	copyObject := func(source, key string, class types.StorageClass) {
		_, err := plain.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: &plain.Name, Key: &key, CopySource: &source, StorageClass: class,
		})
		require.NoError(t, err)
	}
	copyObject("versioned/never-deleted", "unrelated", "")
	copyObject("versioned/returned", "shared", "")
	copyObject("plain/shared", "other-class", types.StorageClassStandardIa)
	upload, err := plain.Client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &plain.Name, Key: new("multipart")})
	require.NoError(t, err)
	part, err := plain.Client.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: &plain.Name, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		CopySource: new("versioned/returned"),
	})
	require.NoError(t, err)
	_, err = plain.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &plain.Name, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}},
		},
	})
	require.NoError(t, err)

	for _, key := range []string{"shared", "other-class", "multipart"} {
		assert.Contains(t, c.ListErasureHolders(deletedAt, "plain/"+key), "restore:plain", key)
	}
	require.NotContains(t, c.ListErasureHolders(deletedAt, "plain/unrelated"), "restore:plain")
}
