package restore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

func (c *archivedCluster) resolveObject(key string) *model.Object {
	query := indexquery.Query{Resolve: &indexquery.ResolveQuery{Bucket: c.bucket.Name, Key: key}}
	result, _, err := c.ConnectMetadata().Query(c.t.Context(), query)
	require.NoError(c.t, err)
	return result.Object
}

func TestRestoreUntilFindsTheBlobsOfLaterReencryptions(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	content, until, client := c.bucket.PutRandomObject("photo", 1000), markTime(), c.ConnectMetadata()
	var replaced []model.BlobRef
	for range 2 {
		replaced = append(replaced, c.resolveObject("photo").Blobs...)
		c.Run("data-key", "rotate")
		c.Run("data-key", "reencrypt")
	}
	harness.WaitUntil(t, func() error {
		missing, _, err := fsck.FindMissingBlobs(t.Context(), client, replaced)
		if err == nil && len(missing) < len(replaced) {
			err = fmt.Errorf("%d of %d replaced blobs are collected", len(missing), len(replaced))
		}
		return err
	})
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
	expected, until, client := c.bucket.PutRandomObjects("photo-", 20, 1000), markTime(), c.ConnectMetadata()
	for key := range expected {
		require.NoError(t, c.bucket.DeleteObject(t.Context(), key))
	}
	var deletedIn model.Generation
	harness.WaitUntil(t, func() error {
		_, state, err := client.Query(t.Context(), indexquery.Query{Settings: true})
		if deletedIn == 0 {
			deletedIn = state.Generation
		}
		if err == nil && state.Floor <= deletedIn+3 {
			err = fmt.Errorf("the floor is %d, expected more than %d", state.Floor, deletedIn+3)
		}
		return err
	})
	formerNodes := c.ListNames(harness.RoleData)
	c.AddNodes(harness.RoleData, 3)
	c.WaitUntilSettled()
	c.Run(append([]string{"node", "retire", "--wait"}, formerNodes...)...)
	c.Kill(formerNodes...)
	c.WaitUntilArchived(c.directory)
	c.runRestore(until)
	c.bucket.RequireObjects(expected)
}
