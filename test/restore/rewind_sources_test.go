package restore

import (
	"testing"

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
