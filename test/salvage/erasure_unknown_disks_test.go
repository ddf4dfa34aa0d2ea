package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// restoreWithoutNewestDisk restores a backup from before the last data node joined, which is down.
func restoreWithoutNewestDisk(t *testing.T) (c *testCluster, backup string) {
	c = startCluster(t, 3)
	harness.PutNumberedObjects(t, c.photos, "photo-", 10)
	backup = c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Kill(newNames...)
	c.runDrill(backup)
	return c, backup
}

func TestErasureCheckNamesAnUnregisteredDiskAfterASecondRestore(t *testing.T) {
	c, backup := restoreWithoutNewestDisk(t)
	c.runDrill(backup)
	require.NoError(t, c.CheckUnregisteredDiskIsHolder())
}

func TestErasureCheckNamesAnUnregisteredDiskAfterItsIDWasForgotten(t *testing.T) {
	c, _ := restoreWithoutNewestDisk(t)
	c.AddAndForgetNode()
	require.NoError(t, c.CheckUnregisteredDiskIsHolder())
}

func TestErasureCheckNamesAForgottenIDAfterAdoption(t *testing.T) {
	c := startCluster(t, 3)
	harness.PutNumberedObjects(t, c.photos, "photo-", 10)
	adoptedNames := c.ListNames(harness.RoleData)
	newNames := c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Kill(newNames...)
	c.adoptDisks(adoptedNames...)
	c.Run("finish-restore")
	require.NoError(t, c.CheckUnregisteredDiskIsHolder())
	c.AddAndForgetNode()
	require.NoError(t, c.CheckUnregisteredDiskIsHolder())
}

func TestErasureCheckNamesADiskWhoseIDWasReusedBeforeASecondRestore(t *testing.T) {
	c, _ := restoreWithoutNewestDisk(t)
	c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.runDrill(c.takeBackup())
	require.NoError(t, c.CheckUnregisteredDiskIsHolder())
}
