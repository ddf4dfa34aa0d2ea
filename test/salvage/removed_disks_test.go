package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadsReturnAfterAllButOneOfTheirDisksWereReplaced(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	objects := c.photos.PutRandomObjects("photo", 10, 100)
	c.Kill("meta-1", "data-1", "data-2")
	c.Wipe("data-1")
	c.Wipe("data-2")
	c.Start("data-1", "data-2")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitForReadiness("data-1", "data-2")
	c.WaitUntilSettled()
	c.WaitForGracePeriods(1)

	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObjects(objects)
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
