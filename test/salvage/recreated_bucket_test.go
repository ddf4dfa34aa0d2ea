package salvage

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestBucketThatAnEarlierRestoreRecreatedKeepsADeleteAfterTheNextRestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	backup := c.takeBackup()
	albums := c.CreateVersionedBucket("albums")
	c.putText(albums, "unrelated", "expected", "")
	c.runDrill(backup)

	backup = c.takeBackup()
	c.putText(albums, "photo", "deleted", "")
	c.restoreBackup(backup)
	input := &s3.DeleteObjectInput{Bucket: &albums.Name, Key: new("photo")}
	marker, err := albums.Client.DeleteObject(t.Context(), input)
	require.NoError(t, err)
	input.VersionId = marker.VersionId // Like a lifecycle rule, this removes the marker that hides no version.
	_, err = albums.Client.DeleteObject(t.Context(), input)
	require.NoError(t, err)

	output := c.Run("finish-restore")
	require.Equal(t, []string{"unrelated"}, listVersionKeys(t, albums))
	require.NotContains(t, output, "The index lacked the buckets")
}

func TestRecreatedBucketKeepsADeleteByVersionIDWhenADiskReturnsLate(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	objects := c.photos.PutRandomObjects("photo", 30, 100)
	c.Kill("data-2")
	c.adoptDisks("data-1")
	c.Run("finish-restore")
	earlyKeys := listVersionKeys(t, c.photos)
	require.Less(t, len(earlyKeys), len(objects))
	for key := range objects {
		input := &s3.DeleteObjectInput{Bucket: &c.photos.Name, Key: &key}
		marker, err := c.photos.Client.DeleteObject(t.Context(), input)
		require.NoError(t, err)
		input.VersionId = marker.VersionId
		_, err = c.photos.Client.DeleteObject(t.Context(), input)
		require.NoError(t, err)
	}

	c.startLateDisks("data-2")
	c.Run("finish-restore")
	require.Equal(t, earlyKeys, listVersionKeys(t, c.photos))
	c.Run("copy-back", "--absent-keys")
	c.photos.RequireObjects(objects)
}

func TestRestoreOfAnUnfinishedAdoptionKeepsTheDeleteOfABucket(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.putText(c.photos, "unrelated", "expected", "")
	c.adoptDisks("data-1")
	albums := c.CreateBucket("albums")
	backup := c.takeBackup()
	time.Sleep(1200 * time.Millisecond) // The upload follows every time that the backup records.
	c.putText(albums, "photo", "deleted", "")
	c.restoreBackup(backup)
	_, err := albums.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &albums.Name})
	require.NoError(t, err)

	c.Run("finish-restore")
	require.Equal(t, http.StatusNotFound, c.getSignedStatus(albums, "photo"))
	c.photos.RequireObject("unrelated", []byte("expected"))
}
