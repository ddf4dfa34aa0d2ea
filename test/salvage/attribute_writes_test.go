package salvage

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestRestoreKeepsEmptyObjects(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.putText(c.photos, "truncated", "content", "")
	c.putText(c.photos, "in the backup", "", "")
	backup := c.takeBackup()
	c.putText(c.photos, "empty", "", "")
	c.putText(c.photos, "truncated", "", "")
	upload := c.createUpload("multipart")
	upload.uploadPart(1, 0)
	upload.completeUpload(1)
	c.runDrill(backup)
	c.photos.RequireObjects(map[string][]byte{"empty": {}, "truncated": {}, "multipart": {}, "in the backup": {}})
	c.WaitForCleanFsck("--deep")
}

func TestRestoreKeepsACopyOntoItself(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	upload := c.createUpload("video")
	upload.uploadPart(1, 100)
	objects := map[string][]byte{"photo": c.photos.PutRandomObject("photo", 100), "video": upload.completeUpload(1)}
	backup := c.takeBackup()
	for key := range objects {
		_, err := c.photos.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: &c.photos.Name, Key: &key, CopySource: new(c.photos.Name + "/" + key),
			Metadata: map[string]string{"caption": "new"}, MetadataDirective: "REPLACE",
		})
		require.NoError(t, err)
	}
	c.runDrill(backup)
	c.photos.RequireObjects(objects)
	for key := range objects {
		head, err := c.photos.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &c.photos.Name, Key: &key})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"caption": "new"}, head.Metadata)
	}
}

func TestRollbackKeepsAnObjectThatWasLaterCopiedOntoItself(t *testing.T) {
	c, archive := startUnreplicatedCluster(t, 1), t.TempDir()
	objects := c.putMultipartObjects(2)
	objects["photo"] = c.photos.PutRandomObject("photo", 100)
	follower := c.StartBackupFollower(archive)
	c.WaitUntilArchived(archive)
	require.NoError(t, follower.Process.Kill())
	harness.WaitUntil(t, func() error { return c.checkCopyCount(5) })
	until := time.Now().Format(time.RFC3339Nano)
	for key := range objects {
		input := &s3.CopyObjectInput{
			Bucket: &c.photos.Name, Key: &key, CopySource: new(c.photos.Name + "/" + key),
			Metadata: map[string]string{"caption": "mistake"}, MetadataDirective: "REPLACE",
		}
		if key == "video1" {
			input.ServerSideEncryption = "AES256" // Such a copy gets another ETag.
		}
		_, err := c.photos.Client.CopyObject(t.Context(), input)
		require.NoError(t, err)
	}
	harness.WaitUntil(t, func() error { return c.checkCopyCount(int64(len(objects))) })
	c.wipeMembers()
	c.Run("restore", "--accept-loss", "--until", until, archive)
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObjects(objects)
	for key := range objects {
		head, err := c.photos.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &c.photos.Name, Key: &key})
		require.NoError(t, err)
		require.Empty(t, head.Metadata)
	}
}
