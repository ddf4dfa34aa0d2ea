package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The retirement of two nodes is cancelled after the backup, so the restored index expects no upload on their disks.
// Collection has removed the first run's copy when the second run finds another.
func TestIncompleteUploadReturnsOnceALateDiskHasAnotherCopy(t *testing.T) {
	c := startCluster(t, 5)
	c.photos.PutRandomObject("photo", 100)
	c.Run("node", "retire", "--wait", "data-4", "data-5")
	backup := c.takeBackup()
	c.Run("node", "cancel-retirement", "data-4", "data-5")
	c.Run("node", "retire", "--wait", "data-1", "data-2")
	// The restarted gateway has the newest map, in which data-3 to data-5 own every partition.
	c.Kill("gateway-1")
	c.Start("gateway-1")
	c.WaitForReadiness("gateway-1")
	acknowledged := c.photos.PutRandomObject("photo", 100)
	c.Kill("data-4", "data-5")
	c.runDrill(backup)
	require.Contains(t, c.Run("copy-back", "--dry-run"), "incomplete\tphotos/photo\n")
	c.WaitForCollection("data-3")

	c.Start("data-4")
	c.WaitForReadiness("data-4")
	c.WaitForGracePeriods(1)
	c.Run("finish-restore")
	c.Run("copy-back", "--absent-keys") // The first run may have dropped the backup's version.
	c.photos.RequireObject("photo", acknowledged)
	require.Empty(t, listVersionKeys(t, c.openBucket("salvaged-photos")))
}

func TestNodesThatRetiredBeforeTheBackupExplainNoMissingCopy(t *testing.T) {
	c := startCluster(t, 5)
	c.Run("node", "retire", "--wait", "data-4", "data-5")
	c.Kill("data-4", "data-5")
	backup := c.takeBackup()
	c.WaitForGracePeriods(1) // The upload must clearly follow the backup.
	c.photos.PutRandomObject("photo", 100)
	c.Kill("data-1")
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	c.WaitForCollection("data-2", "data-3")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.Start("data-1")
	c.WaitForReadiness("data-1")
	c.Run("finish-restore")
	require.Contains(t, c.Run("copy-back", "--dry-run"), "incomplete\tphotos/photo\n")
}
