package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadsAreExportedAfterAllButOneOfTheirDisksWereReplaced(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	objects := c.photos.PutRandomObjects("photo", 10, 100)
	c.Kill("meta-1", "data-1", "data-2")
	c.Wipe("data-1")
	c.Wipe("data-2")
	c.Start("data-1", "data-2")
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)
	c.WaitForReadiness("data-1", "data-2")
	c.WaitUntilSettled()
	c.WaitForGracePeriods(1)

	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.openBucket("salvaged-photos").RequireObjects(objects)
}

func TestNoDiskIsGivenUpBeforeTheRestoreIsFinished(t *testing.T) {
	c := startCluster(t, 4)
	backup := c.takeBackup()
	c.photos.PutRandomObjects("photo", 20, 100)
	c.restoreBackup(backup)
	c.Run("node", "retire", "data-4")
	c.WaitForState("data-4", "retired")
	c.Kill("data-4")
	require.Contains(t, c.TryRun("node", "forget", "data-4").Stderr, "after `photostore finish-restore`")
	require.NotContains(t, c.TryRun("status").Stdout, "safe to switch off")

	c.Run("finish-restore")
	c.Run("node", "forget", "data-4")
}

func TestDownNodeIsNotCalledSafeToSwitchOffBeforeItIsSearched(t *testing.T) {
	c := startCluster(t, 4)
	backup := c.takeBackup()
	c.photos.PutRandomObjects("photo", 20, 100)
	c.Kill("data-4")
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)
	c.WaitForState("data-4", "down")
	result := c.TryRun("node", "retire", "--wait", "data-4")
	require.Contains(t, result.Stderr, "no salvage has searched it")
	require.Equal(t, 1, result.ExitCode)
	require.NotContains(t, result.Stdout, "safe to switch off")
}
