package formats

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The index of format 3 does not record which tags the descriptor of a blob holds.
func TestErasureCheckFindsARemovedTagInABlobOfFormat3(t *testing.T) {
	cluster := startArchivedCluster(t, "testdata/format-3.zip")
	listHolders := func() []string {
		time.Sleep(10 * time.Millisecond) // The index has times in milliseconds.
		return cluster.ListErasureHolders(time.Now(), "--versions-gone=0s", plainBucket)
	}
	require.NotContains(t, listHolders(), "bucket:"+plainBucket)
	bucket := cluster.OpenBucket(plainBucket, "gateway-1")
	_, err := bucket.Client.DeleteObjectTagging(t.Context(),
		&s3.DeleteObjectTaggingInput{Bucket: &bucket.Name, Key: new("tagged")})
	require.NoError(t, err)
	require.Contains(t, listHolders(), "bucket:"+plainBucket)

	cluster.Run("data-key", "rotate", "--now")
	cluster.Run("data-key", "reencrypt")
	require.NotContains(t, listHolders(), "bucket:"+plainBucket)
}

// A backup of format 3 has no record of the node IDs that were assigned after it.
func TestErasureCheckNamesAForgottenIDAfterRestoringFormat3(t *testing.T) {
	cluster := startArchivedCluster(t, "testdata/format-3.zip")
	newNames := cluster.AddNodes(harness.RoleData, 1)
	cluster.WaitUntilSettled()
	cluster.Kill(newNames...)
	cluster.WipeMetadata()
	cluster.Run("restore", "--accept-loss", filepath.Join(cluster.Dev.Directory, backupDirectory))
	cluster.Run("finish-restore")
	cluster.Run("open")
	require.NoError(t, cluster.CheckUnregisteredDiskIsHolder())
	cluster.AddAndForgetNode()
	require.NoError(t, cluster.CheckUnregisteredDiskIsHolder())
}
