package salvage

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The restored map has three nodes and all are searched, but the upload has only one remaining copy.
func TestUploadReturnsAfterTheLossOfDisksThatJoinedAfterTheBackup(t *testing.T) {
	c := startCluster(t, 3)
	c.photos.PutRandomObject("first", 100) // It creates the data key.
	backup := c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 2)
	c.WaitUntilSettled()
	c.Run("node", "retire", "--wait", "data-1", "data-2")
	// The restarted gateway has the newest map, in which data-3 and newNames own every partition.
	c.Kill("gateway-1")
	c.Start("gateway-1")
	c.WaitForReadiness("gateway-1")
	c.photos.PutRandomObject("photo", 100)
	c.Kill(newNames...)
	c.runDrill(backup)
	require.NoError(t, c.checkStatus("photo", http.StatusOK))
}
