package salvage

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

var stateLinePattern = regexp.MustCompile(`has its state of \S+`)

func TestRestoreOfAnUnfinishedRestoreCopiesItsUploadsBack(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.putText(c.photos, "edited", "outdated", "")
	backup := c.takeBackup()
	c.putText(c.photos, "edited", "expected", "")
	c.putText(c.photos, "new", "expected", "")
	c.WaitForGracePeriods(1)
	c.wipeMembers()
	expectedLine := stateLinePattern.FindString(c.Run("restore", "--accept-loss", backup))
	require.NotEmpty(t, expectedLine)
	for _, runsSalvage := range []bool{false, true} {
		if runsSalvage {
			c.WaitUntilSettled()
			c.runSalvage(0)
		}
		backup = c.takeBackup()
		c.wipeMembers()
		require.Contains(t, c.Run("restore", "--accept-loss", backup), expectedLine)
	}
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObject("edited", []byte("expected"))
	c.photos.RequireObject("new", []byte("expected"))
}

func TestRestoreOfAnOpenedRestoreKeepsItsClientsChanges(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.putText(c.photos, "edited", "outdated", "")
	backup := c.takeBackup()
	for _, key := range []string{"edited", "deleted", "changed", "changed-twice"} {
		c.putText(c.photos, key, "first", "")
	}
	c.restoreBackup(backup)
	require.NoError(t, c.photos.DeleteObject(t.Context(), "deleted"))
	c.putText(c.photos, "changed", "second", "")
	c.putText(c.photos, "changed-twice", "second", "")
	backup = c.takeBackup()
	c.putText(c.photos, "changed-twice", "third", "")
	c.putText(c.photos, "new", "third", "")

	c.runDrill(backup)
	c.photos.RequireObjects(map[string][]byte{
		"edited": []byte("first"), "changed": []byte("second"), "changed-twice": []byte("third"),
		"new": []byte("third"),
	})
	require.NotContains(t, listVersionKeys(t, c.photos), "deleted")
}

func TestRestoreOfAnUnfinishedRollbackCopiesNothingBack(t *testing.T) {
	c, archive := startUnreplicatedCluster(t, 1), t.TempDir()
	c.putText(c.photos, "photo", "expected", "")
	follower := c.StartBackupFollower(archive)
	c.WaitUntilArchived(archive)
	require.NoError(t, follower.Process.Kill())
	until := time.Now().Format(time.RFC3339Nano)
	c.putText(c.photos, "photo", "mistake", "")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", "--until", until, archive)

	c.runDrill(c.takeBackup())
	c.photos.RequireObject("photo", []byte("expected"))
}

func TestErasureCheckCountsFromTheEndOfARestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "photo", "secret", "")
	backup := c.takeBackup()
	c.putText(versioned, "photo", "redacted", "")
	before := time.Now().Add(time.Millisecond)
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.Run("finish-restore")
	require.Contains(t, c.ListErasureHolders(before), "restore:")
	c.Run("open")
	holders := c.ListErasureHolders(before, "--versions-gone=0s")
	require.Contains(t, holders, "bucket:versioned")
	require.NotContains(t, holders, "restore:")
}

// resolveForkAfter runs writeLostBranch, returns meta-1 to its earlier disk, and resolves the fork.
func (c *testCluster) resolveForkAfter(writeLostBranch func()) {
	c.Terminate("meta-1")
	oldDisk := c.SnapshotDisk("meta-1")
	c.Start("meta-1")
	c.WaitForReadiness(c.listAllNames()...)
	writeLostBranch()
	c.RollBackDisk("meta-1", oldDisk)
	c.Start("meta-1")
	c.waitForFence()
	c.Run("member", "resolve", "meta-1")
}

func TestResolutionOfAnUnfinishedRollbackCopiesNothingBack(t *testing.T) {
	c, archive := startUnreplicatedCluster(t, 1), t.TempDir()
	c.putText(c.photos, "photo", "expected", "")
	c.Run("collection", "off")
	follower := c.StartBackupFollower(archive)
	c.WaitUntilArchived(archive)
	require.NoError(t, follower.Process.Kill())
	until := time.Now().Format(time.RFC3339Nano)
	c.putText(c.photos, "photo", "mistake", "")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", "--open", "--until", until, archive)
	c.resolveForkAfter(func() { c.putText(c.photos, "unrelated", "discarded", "") })

	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObject("photo", []byte("expected"))
}

// The kept branch has a delete that is newer than the overwrite of the discarded branch.
func TestRestoreOfAnUnfinishedResolutionCopiesTheDiscardedBranchBack(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.putText(c.photos, "edited", "outdated", "")
	c.resolveForkWithLaterDelete(func() { c.putText(c.photos, "edited", "expected", "") })

	c.runDrill(c.takeBackup())
	c.photos.RequireObject("edited", []byte("expected"))
}

func TestContinuedRestoreReturnsAnUploadWithTheContentOfAnEarlierVersion(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "photo", "original", "")
	backup := c.takeBackup()
	c.putText(versioned, "photo", "edited", "")
	c.putText(versioned, "photo", "original", "")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitUntilSettled()
	backup = c.takeBackup()
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })

	c.runDrill(backup)
	versioned.RequireObject("photo", []byte("original"))
	require.Len(t, listVersionKeys(t, versioned), 3)
}

func TestBackupBetweenSalvageAndCopyBackReturnsAReencryptedUploadOnce(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	backup := c.takeBackup()
	c.putText(versioned, "photo", "expected", "")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitUntilSettled()
	c.Run("salvage")
	backup = c.takeBackup()
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.rotateDataKey()
	c.runReencryption()
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })

	c.runDrill(backup)
	versioned.RequireObject("photo", []byte("expected"))
	require.Len(t, listVersionKeys(t, versioned), 1)
}

// resolveForkWithLaterDelete is resolveForkAfter with a delete on the kept branch that follows writeLostBranch.
func (c *testCluster) resolveForkWithLaterDelete(writeLostBranch func()) {
	c.putText(c.photos, "unrelated", "deleted", "")
	c.Terminate("meta-1")
	oldDisk := c.SnapshotDisk("meta-1")
	c.Start("meta-1")
	c.WaitForReadiness(c.listAllNames()...)
	writeLostBranch()
	c.WaitForGracePeriods(1) // The data node learns of this branch from its heartbeats.
	c.Terminate("data-1", "gateway-1")
	c.RollBackDisk("meta-1", oldDisk)
	c.Start("meta-1")
	c.WaitForReadiness("meta-1")
	c.Run("member", "confirm")
	c.Start("gateway-1")
	c.AddNodes(harness.RoleData, 1) // A commit needs a data node as its witness.
	harness.WaitUntil(c.t, func() error { return c.photos.DeleteObject(c.t.Context(), "unrelated") })
	c.Start("data-1")
	c.waitForFence()
	c.Run("member", "resolve", "meta-1")
}

func TestContinuedResolutionReturnsAnUploadWithTheContentOfAnEarlierVersion(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "photo", "original", "")
	c.resolveForkWithLaterDelete(func() {
		c.putText(versioned, "photo", "edited", "")
		c.putText(versioned, "photo", "original", "")
	})
	backup := c.takeBackup()
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(3) })

	c.runDrill(backup)
	versioned.RequireObject("photo", []byte("original"))
}
