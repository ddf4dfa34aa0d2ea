package salvage

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestRestoreDoesNotListARepairableObjectAsWithoutBytes(t *testing.T) {
	c, archive := startUnreplicatedCluster(t, 1), t.TempDir()
	objects := c.putMultipartObjects(1)
	follower := c.StartBackupFollower(archive)
	c.WaitUntilArchived(archive)
	require.NoError(t, follower.Process.Kill())
	harness.WaitUntil(t, func() error { return c.checkCopyCount(2) })
	until := time.Now().Format(time.RFC3339Nano)
	for key := range objects {
		_, err := c.photos.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: &c.photos.Name, Key: &key, CopySource: new(c.photos.Name + "/" + key),
			Metadata: map[string]string{"caption": "mistake"}, MetadataDirective: "REPLACE",
		})
		require.NoError(t, err)
	}
	// The copy has one blob, so the two parts have then been collected.
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })
	c.wipeMembers()
	output := c.Run("restore", "--accept-loss", "--until", until, archive)
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObjects(objects)
	require.NotContains(t, output, "no bytes: "+c.photos.Name+"/")
}

// The re-encryption has a data key that the restored index lacks. The overwrite has only the size of its predecessor.
func TestRestoreListsExactlyTheObjectsThatFinishRestoreDrops(t *testing.T) {
	c, archive := startUnreplicatedCluster(t, 1), t.TempDir()
	objects := c.putMultipartObjects(2)
	objects["photo"] = c.photos.PutRandomObject("photo", 100)
	follower := c.StartBackupFollower(archive)
	c.WaitUntilArchived(archive)
	require.NoError(t, follower.Process.Kill())
	until := "--until=" + time.Now().Format(time.RFC3339Nano)
	c.photos.PutRandomObject("video0", 100)
	delete(objects, "video0")
	c.rotateDataKey()
	c.runReencryption()
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })

	const expected = "^(The archived log .*\n)?no bytes: photos/video0, version null\n1 of the 3 .*\n.* repairs 2 other"
	require.Regexp(t, expected, c.Run("restore", "--dry-run", until, archive))
	c.wipeMembers()
	// No index has the new data key now.
	require.Regexp(t, "unknown: photos/video1, .*data key .*\n0 of the 3 .*\n3 other versions may have lost",
		c.Run("restore", "--dry-run", until, archive))
	require.Regexp(t, expected, c.Run("restore", "--accept-loss", until, archive))
	require.Contains(t, c.Run("finish-restore"), "Dropped 1 versions")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObjects(objects)
}
