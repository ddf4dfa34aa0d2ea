package salvage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/salvage"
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

func TestErasureCheckNamesADiskThatTheRestoredIndexLacks(t *testing.T) {
	c := startCluster(t, 3)
	harness.PutNumberedObjects(t, c.photos, "photo-", 40)
	backup := c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Kill(newNames...)
	c.runDrill(backup)
	before := time.Now()
	waitForDataNodes := func() (holders []string) {
		harness.WaitUntil(t, func() error {
			holders = c.ListErasureHolders(before)
			for _, name := range c.ListNames(harness.RoleData) {
				if slices.Contains(holders, "grace_period:") || slices.Contains(holders, "data_node:"+name) {
					return fmt.Errorf("the holders are %q", holders)
				}
			}
			return nil
		})
		return holders
	}
	require.Contains(t, waitForDataNodes(), "replaced_disk:unregistered")
	require.NotContains(t, c.ListErasureHolders(before, "--wiped-unknown-disks"), "replaced_disk:unregistered")
	c.Start(newNames...)
	c.WaitForStatus(func(status *statusapi.Status) error {
		if !salvage.IsNeeded(status) {
			return fmt.Errorf("%s has not reported its unsearched disk", newNames[0])
		}
		return nil
	})
	c.Run("finish-restore")
	require.NotContains(t, waitForDataNodes(), "replaced_disk:unregistered")
}

func TestErasureCheckCountsFromTheEndOfARestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "photo", "secret", "")
	backup := c.takeBackup()
	c.putText(versioned, "photo", "redacted", "")
	before := time.Now().Add(time.Millisecond)
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)
	c.Run("finish-restore")
	require.Contains(t, c.ListErasureHolders(before), "restore:")
	c.Run("open")
	holders := c.ListErasureHolders(before, "--versions-gone=0s")
	require.Contains(t, holders, "bucket:salvaged-versioned")
	require.NotContains(t, holders, "restore:")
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
