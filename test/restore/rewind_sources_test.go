package restore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestRestoreUntilFindsTheBlobsOfLaterReencryptions(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	content, until := c.bucket.PutRandomObject("photo", 1000), markTime()
	var replaced []model.BlobRef
	for range 2 {
		replaced = append(replaced, c.ResolveObject(c.bucket.Name, "photo").Blobs...)
		c.Run("data-key", "rotate")
		c.Run("data-key", "reencrypt")
	}
	c.WaitUntilCollected(replaced)
	c.Run("collection", "off")
	require.NoError(t, c.bucket.DeleteObject(t.Context(), "photo"))
	c.WaitUntilArchived(c.directory)
	c.runRestore(until)
	c.bucket.RequireObject("photo", content)
}

func TestEveryRestoreFindsTheBlobsOfAReencryptionAfterItsBackup(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	expected := map[string][]byte{
		"kept": c.bucket.PutRandomObject("kept", 1000), "deleted": c.bucket.PutRandomObject("deleted", 1000),
		"large": c.bucket.PutRandomObject("large", model.MaxContentSize+1000),
	}
	c.bucket.PutRandomObject("collected", 1000)
	backup, until := filepath.Join(t.TempDir(), "backup"), markTime()
	c.Run("backup", backup)
	var replaced []model.BlobRef
	for _, key := range []string{"kept", "deleted", "large", "collected"} {
		replaced = append(replaced, c.ResolveObject(c.bucket.Name, key).Blobs...)
	}
	require.NoError(t, c.bucket.DeleteObject(t.Context(), "collected"))
	c.Run("data-key", "rotate")
	c.Run("data-key", "reencrypt")
	c.WaitUntilCollected(replaced)
	c.Run("collection", "off")
	for _, key := range []string{"deleted", "large"} {
		require.NoError(t, c.bucket.DeleteObject(t.Context(), key))
	}

	const expectedLoss = "^no bytes: photos/collected, version null\n1 of the 4 versions"
	assert.Regexp(t, expectedLoss, c.Run("restore", backup, "--dry-run"))
	require.Regexp(t, "^(unchanged.*\n)*lost\tphotos/collected\tversion null\nReturned only in part",
		c.TryRun("restore", "--revert", backup).Stdout)
	c.bucket.RequireObjects(expected)

	c.WaitUntilArchived(c.directory)
	c.stopFollower()
	c.WipeMetadata()
	require.Regexp(t, expectedLoss, c.restoreArchive(until))
}

func TestRestoreUntilFindsDeletedObjectsAfterTheirNodesHaveRetired(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	c.Run("collection", "off")
	expected, until := c.bucket.PutRandomObjects("photo-", 20, 1000), markTime()
	for key := range expected {
		require.NoError(t, c.bucket.DeleteObject(t.Context(), key))
	}
	c.WaitForGracePeriods(2)
	formerNodes := c.ListNames(harness.RoleData)
	c.AddNodes(harness.RoleData, 3)
	c.WaitUntilSettled()
	c.Run(append([]string{"node", "retire", "--wait"}, formerNodes...)...)
	c.Kill(formerNodes...)
	c.WaitUntilArchived(c.directory)
	c.runRestore(until)
	c.bucket.RequireObjects(expected)
}
