package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

// startClusterOfFormat is startOldCluster for the release of format. The test becomes parallel.
func startClusterOfFormat(t *testing.T, format model.Format) (cluster *harness.Cluster, oldBinary string) {
	old := releases[format-model.Format1]
	if oldBinary = os.Getenv(old.binaryVariable); oldBinary == "" {
		t.Skip("set " + old.binaryVariable + " to the binary of release " + old.name)
	}
	t.Parallel()
	return startOldCluster(t, oldBinary), oldBinary
}

// restartWithEmptyMembers stops every node, and starts the members on empty directories.
func restartWithEmptyMembers(cluster *harness.Cluster) {
	cluster.KillAll()
	for _, name := range cluster.ListNames(harness.RoleMeta) {
		cluster.Wipe(name)
		cluster.Start(name)
	}
}

func putEmptyMultipartObject(t *testing.T, bucket *harness.Bucket, key string) (etag string) {
	upload, err := bucket.Client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &bucket.Name, Key: &key})
	require.NoError(t, err)
	part, err := bucket.Client.UploadPart(t.Context(),
		&s3.UploadPartInput{Bucket: &bucket.Name, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1))})
	require.NoError(t, err)
	completed, err := bucket.Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &bucket.Name, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}},
		},
	})
	require.NoError(t, err)
	return *completed.ETag
}

func TestRestoreKeepsAnEmptyMultipartObjectThatAnOldReleaseReencrypted(t *testing.T) {
	cluster, _ := startClusterOfFormat(t, model.Format3)
	photos, backup := cluster.CreateBucket("photos"), filepath.Join(t.TempDir(), "backup")
	etag := putEmptyMultipartObject(t, photos, "empty")
	cluster.Run("data-key", "rotate")
	cluster.Run("backup", backup)
	cluster.Run("data-key", "reencrypt")
	cluster.WaitForGracePeriods(1)
	cluster.WaitForCollection(cluster.ListNames(harness.RoleData)...)

	restartWithEmptyMembers(cluster)
	cluster.Start(cluster.ListNames(harness.RoleData, harness.RoleGateway)...)
	require.NotContains(t, cluster.Run("restore", "--dry-run", backup), "photos/empty")
	cluster.Run("restore", "--open", backup)
	require.Contains(t, cluster.Run("finish-restore"), "Dropped 0 versions")
	cluster.WaitForReadiness(cluster.ListNames(harness.RoleGateway)...)
	photos.RequireObject("empty", []byte{})
	require.Equal(t, etag, *harness.ListVersions(t, photos)[0].ETag)
	require.Zero(t, cluster.RunFsck().Dangling)
}

// The format must not wait for data-4, whose retirement can depend on the end of the restore.
func TestSalvageOfAnOldBackupStoresTheBlobOfAnEmptyObjectWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"salvage", "finish-restore"} {
		t.Run(command, func(t *testing.T) {
			cluster, _ := startClusterOfFormat(t, model.Format3)
			photos, backup := cluster.CreateBucket("photos"), filepath.Join(t.TempDir(), "backup")
			cluster.Run("backup", backup)
			putEmptyMultipartObject(t, photos, "empty")

			restartWithEmptyMembers(cluster)
			cluster.Start("data-1", "data-2", "data-3")
			cluster.Run("restore", backup)
			cluster.WaitForReadiness("data-1", "data-2", "data-3")
			if command == "finish-restore" {
				cluster.Run("node", "retire", "data-4") // The command waits until every partition has its copies.
			}
			cluster.Run(command)
			blobs, err := cluster.NewInspector().LocateBlobs()
			require.NoError(t, err)
			require.Len(t, blobs, 1, "a second restore needs a blob of the copy")
			require.Equal(t, model.NewestFormat, readFormat(t, cluster))
		})
	}
}

func TestRestoreOfAnOldReleaseIsFinishedAfterTheUpgrade(t *testing.T) {
	cluster, oldBinary := startClusterOfFormat(t, model.Format2)
	photos, removed := cluster.CreateBucket("photos"), cluster.CreateBucket("removed")
	backup := filepath.Join(t.TempDir(), "backup")
	photos.PutRandomObject("edited", 100)
	cluster.Run("backup", backup)
	expected := map[string][]byte{"edited": photos.PutRandomObject("edited", 100)}
	photos.PutRandomObject("changed", 100)
	removed.PutRandomObject("private", 100)

	cluster.Dev.Executable = oldBinary
	restartWithEmptyMembers(cluster)
	cluster.Run("restore", backup)
	cluster.StartAll()
	cluster.WaitUntilSettled()
	expected["changed"] = photos.PutRandomObject("changed", 100)
	_, err := removed.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &removed.Name})
	require.NoError(t, err)

	cluster.KillAll()
	cluster.Dev.Executable = harness.GetBinary(t)
	cluster.StartAll()
	cluster.Run("finish-restore")
	photos.RequireObjects(expected)
	_, err = removed.GetObject(t.Context(), "private")
	require.Equal(t, "NoSuchBucket", harness.GetErrorCode(err))
}

func TestRestoreReturnsTheOverwritesOfFormat1(t *testing.T) {
	cluster, _ := startClusterOfFormat(t, model.Format1)
	photos, backup := cluster.CreateBucket("photos"), filepath.Join(t.TempDir(), "backup")
	cluster.Run("collection", "off")
	photos.PutRandomObject("edited", 100)
	reverted := photos.PutRandomObject("reverted", 100)
	cluster.Run("backup", backup)
	cluster.WaitForGracePeriods(1)
	expected := map[string][]byte{"edited": photos.PutRandomObject("edited", 100), "reverted": reverted}
	photos.PutRandomObject("reverted", 100)
	cluster.WaitForGracePeriods(1)
	require.NoError(t, photos.PutObject(t.Context(), "reverted", reverted))

	restartWithEmptyMembers(cluster)
	cluster.Run("restore", "--open", backup)
	cluster.StartAll()
	cluster.Run("finish-restore")
	photos.RequireObjects(expected)
}

func TestRestoreReturnsAReencryptedUploadOfFormat1Once(t *testing.T) {
	cluster, _ := startClusterOfFormat(t, model.Format1)
	photos, backup := cluster.CreateVersionedBucket("photos"), filepath.Join(t.TempDir(), "backup")
	cluster.Run("collection", "off")
	cluster.Run("backup", backup)
	content := photos.PutRandomObject("photo", 100)
	cluster.KillAll()
	cluster.StartAll()
	waitForNewestFormat(t, cluster)
	cluster.Run("data-key", "reencrypt")

	restoreAndOpen(cluster, backup)
	photos.RequireObject("photo", content)
	require.Len(t, harness.ListVersions(t, photos), 1)
}

// restoreAndOpen restores backup under this release, and finishes the restore before it admits clients.
func restoreAndOpen(cluster *harness.Cluster, backup string) {
	restartWithEmptyMembers(cluster)
	cluster.Run("restore", backup)
	cluster.Start(cluster.ListNames(harness.RoleData, harness.RoleGateway)...)
	cluster.WaitForReadiness(cluster.ListNames(harness.RoleData)...)
	cluster.Run("finish-restore")
	cluster.Run("open")
	cluster.WaitForReadiness(cluster.ListNames(harness.RoleGateway)...)
}

func TestRestoreKeepsAVersionDespiteARepeatedUploadOrAPartOfFormat1(t *testing.T) {
	cluster, _ := startClusterOfFormat(t, model.Format1)
	photos, backup := cluster.CreateVersionedBucket("photos"), filepath.Join(t.TempDir(), "backup")
	putTypedObject := func() {
		_, err := photos.Client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &photos.Name, Key: new("repeated"), Body: strings.NewReader("photo"), ContentType: new("image/png"),
		})
		require.NoError(t, err)
	}
	putTypedObject()
	content := photos.PutRandomObject("unfinished", 100)
	upload, err := photos.Client.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &photos.Name, Key: new("unfinished")})
	require.NoError(t, err)
	cluster.Run("backup", backup)
	cluster.WaitForGracePeriods(1)
	putTypedObject()
	_, err = photos.Client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &photos.Name, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(2)),
		Body: strings.NewReader("last part"),
	})
	require.NoError(t, err)

	restoreAndOpen(cluster, backup)
	head, err := photos.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &photos.Name, Key: new("repeated")})
	require.NoError(t, err)
	assert.Equal(t, "image/png", *head.ContentType)
	photos.RequireObject("unfinished", content)
}

func TestCopyBackDryRunDoesNotWaitForTheUpgrade(t *testing.T) {
	cluster, oldBinary := startClusterOfFormat(t, model.Format3)
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Dev.Executable = oldBinary
	cluster.Run("backup", backup)
	restartWithEmptyMembers(cluster)
	cluster.Run("restore", backup)
	cluster.Dev.Executable = harness.GetBinary(t)
	cluster.Run("copy-back", "--dry-run")
	require.Equal(t, model.Format3, readFormat(t, cluster))
}
