package salvage

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkDeleteRepeatedAfterOpen calls checkAt with a time that follows the delete of "photo", which must pass.
// It then loses the delete in a restore, repeats it after `open`, and returns the result of the same call.
func checkDeleteRepeatedAfterOpen(t *testing.T, checkAt func(c *testCluster, targetTime time.Time) error) error {
	c := startUnreplicatedCluster(t, 1)
	c.photos = c.CreateVersionedBucket("versioned")
	c.photos.PutRandomObject("photo", 100)
	backup := c.takeBackup()
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	targetTime, err := time.Parse(time.RFC3339Nano, markUndoTime())
	require.NoError(t, err)
	require.NoError(t, checkAt(c, targetTime))

	c.runDrill(backup)
	markUndoTime() // The repetition needs a later time than `open`.
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	return checkAt(c, targetTime)
}

func TestUndoKeepsADeleteThatWasRepeatedAfterOpen(t *testing.T) {
	require.NoError(t, checkDeleteRepeatedAfterOpen(t, func(c *testCluster, targetTime time.Time) error {
		c.Run("undo", "versioned", "--to", targetTime.Format(time.RFC3339Nano))
		return c.checkStatus("photo", http.StatusNotFound)
	}))
}

func TestErasureCheckFindsADeleteThatWasRepeatedAfterOpen(t *testing.T) {
	require.NoError(t, checkDeleteRepeatedAfterOpen(t, func(c *testCluster, targetTime time.Time) error {
		require.Contains(t, listVersionKeys(t, c.photos), "photo")
		holders := c.ListErasureHolders(targetTime, "--versions-gone=0s")
		if !slices.Contains(holders, "bucket:versioned") {
			return fmt.Errorf("the holders are %q, expected the bucket with the deleted version", holders)
		}
		return nil
	}))
}

func TestErasureCheckWithoutVersioningNeedsATimeAfterTheRepeatedDeletes(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.photos.PutRandomObject("photo", 100)
	backup := c.takeBackup()
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	before := time.Now().Add(time.Millisecond)
	c.runDrill(backup)
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	require.Contains(t, c.ListErasureHolders(before), "restore:")
	require.NotContains(t, c.ListErasureHolders(time.Now()), "restore:")
}
