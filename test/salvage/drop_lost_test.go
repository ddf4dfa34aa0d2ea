package salvage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// deleteAndCollectOnlyObject first waits for the object's copies, since the status may be older than its PUT.
func (c *testCluster) deleteAndCollectOnlyObject(key string) {
	harness.WaitUntil(c.t, func() error { return c.checkCopyCount(int64(c.GetLayout().Options.ReplicaCount)) })
	require.NoError(c.t, c.photos.DeleteObject(c.t.Context(), key))
	harness.WaitUntil(c.t, func() error { return c.checkCopyCount(0) })
}

func TestRestoreDropsNothingWhileUnreachableAndReplacedDisksMayHoldEveryCopy(t *testing.T) {
	c := startCluster(t, 3)
	objects := c.photos.PutRandomObjects("photo", 5, 100)
	backup := c.takeBackup()
	c.KillAll()
	c.Wipe("data-1")
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", "--open", backup)
	c.Start("data-1")
	c.WaitForReadiness("data-1")

	require.Contains(t, c.TryRun("object", "drop-lost").Stderr,
		"the data nodes data-2, data-3 and the replaced disks of data-1 do not answer")
	c.Start("data-2", "data-3", "gateway-1")
	c.WaitForReadiness(c.listAllNames()...)
	c.Run("finish-restore")
	c.photos.RequireObjects(objects)
}

func TestDropLostNeedsForceWhileAReplacedDiskMayHoldTheObjects(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.photos.PutRandomObject("photo", 100)
	c.Wipe("data-1")
	c.Start("data-1")
	c.WaitForReadiness("data-1")

	require.Contains(t, c.Run("object", "drop-lost", "--dry-run"), "photos/photo\n")
	require.Contains(t, c.TryRun("object", "drop-lost").Stderr, "the replaced disks of data-1 do not answer")
	require.Len(t, listVersionKeys(t, c.photos), 1)
	c.Run("object", "drop-lost", "--force")
	require.Empty(t, listVersionKeys(t, c.photos))
}

// A report that cannot be written stands for an interruption before its lines are written.
func TestReportListsEveryObjectAfterAnInterruption(t *testing.T) {
	c := startCluster(t, 3)
	c.photos.PutRandomObject("deleted", 100)
	backup := c.takeBackup()
	c.deleteAndCollectOnlyObject("deleted")
	c.photos.PutRandomObject("new", 100)
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", backup)

	require.Contains(t, c.TryRun("finish-restore", "--report=/dev/full").Stderr, "no space left")
	path := filepath.Join(t.TempDir(), "report")
	c.Run("finish-restore", "--report", path)
	report, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "dropped\tphotos/deleted\n", string(report))
}

func TestFsckWithAnotherSecretExitsWithStatus2(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	path := filepath.Join(t.TempDir(), "secret")
	c.Run("secret", path)
	require.Equal(t, 2, c.TryRun("fsck", "--secret-file", path).ExitCode)
}
