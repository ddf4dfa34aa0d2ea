package salvage

import (
	"testing"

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
