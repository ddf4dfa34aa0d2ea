package salvage

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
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
