package salvage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestNoCommandReportsALossWhileTheDiskOfARunningNodeIsUnmounted(t *testing.T) {
	c := startLogDirectoryCluster(t)
	c.startDataNode()
	c.WaitUntilSettled()
	directory := c.Dev.GetNodeDirectory("data-1")
	require.NoError(t, os.Rename(directory, directory+".unmounted"))

	require.Contains(t, c.TryRun("object", "drop-lost").Stderr, "data-1 (cannot read the data directory")
	report := c.RunFsck()
	require.Zero(t, report.Dangling)
	require.EqualValues(t, 1, report.UnderReplicated)
	require.Contains(t, c.Run("object", "locate", "photos", "photo"), "The copy on data-1 could not be checked")

	c.Kill("data-1")
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	c.Start("data-1")
	c.WaitUntilSettled()
	c.photos.RequireObjects(map[string][]byte{"photo": c.content})
}

// logDirectoryCluster has one data node with a log directory, which keeps the recovery log working without the
// disk. The node is stopped at first, and its disk has one object.
type logDirectoryCluster struct {
	*testCluster
	logDirectory, backup string
	content              []byte
}

func startLogDirectoryCluster(t *testing.T) logDirectoryCluster {
	c := logDirectoryCluster{
		testCluster: startUnreplicatedCluster(t, 1), logDirectory: filepath.Join(t.TempDir(), "log"),
	}
	c.Terminate("data-1")
	c.SetArguments("data-1", "--log-dir", c.logDirectory, "--log-size=16MiB")
	c.startDataNode()
	c.WaitUntilSettled()
	c.content = c.photos.PutRandomObject("photo", 100)
	c.backup = c.takeBackup()
	c.Terminate("data-1")
	return c
}

func startClusterWithLostObject(t *testing.T) logDirectoryCluster {
	c := startLogDirectoryCluster(t)
	segments, err := filepath.Glob(filepath.Join(c.Dev.GetNodeDirectory("data-1"), "*.segment"))
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	for _, path := range segments {
		require.NoError(t, os.Remove(path))
	}
	return c
}

func (c logDirectoryCluster) startDataNode() {
	c.Start("data-1")
	c.WaitForReadiness("data-1")
}

// makeLogUnreadable returns a function that restarts the node with its log directory.
func (c logDirectoryCluster) makeLogUnreadable() (undo func()) {
	path := filepath.Join(c.logDirectory, "owner")
	require.NoError(c.t, os.Rename(path, path+".intact"))
	require.NoError(c.t, os.Mkdir(path, 0o700))
	return func() {
		c.Terminate("data-1")
		require.NoError(c.t, os.Remove(path))
		require.NoError(c.t, os.Rename(path+".intact", path))
		c.startDataNode()
	}
}

func (c logDirectoryCluster) requireDropSucceeds(arguments ...string) {
	harness.WaitUntil(c.t, func() error {
		return c.NewCommand(harness.GetBinary(c.t), append([]string{"object", "drop-lost"}, arguments...)...).Run()
	})
	require.Empty(c.t, listVersionKeys(c.t, c.photos))
}

func TestDropLostWaitsForAnUnreadableLogDirectory(t *testing.T) {
	c := startClusterWithLostObject(t)
	undo := c.makeLogUnreadable()
	c.startDataNode()
	require.Contains(t, c.TryRun("object", "drop-lost").Stderr, "data-1 (the upload log in "+c.logDirectory)
	require.Len(t, listVersionKeys(t, c.photos), 1)
	undo()
	c.requireDropSucceeds()
}

// An SSD that is not mounted looks like a new one.
func TestDropLostNeedsForceWhileAReplacedLogDirectoryMayHoldTheObjects(t *testing.T) {
	c := startClusterWithLostObject(t)
	require.NoError(t, os.Rename(c.logDirectory, c.logDirectory+".unmounted"))
	c.startDataNode()
	require.Contains(t, c.Run("object", "drop-lost", "--dry-run"), "photos/photo\n")
	require.Contains(t, c.TryRun("object", "drop-lost").Stderr, "data-1 (a former log directory is absent")
	c.requireDropSucceeds("--force")
}

func TestRestoreIsNotFinishedWhileALogDirectoryIsUnreadable(t *testing.T) {
	c := startClusterWithLostObject(t)
	undo := c.makeLogUnreadable()
	c.startDataNode()
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", "--open", c.backup)
	c.WaitForState("data-1", "up")

	require.Contains(t, c.TryRun("finish-restore").Stderr, "cannot read all their storage")
	report := c.runSalvage(1)
	require.True(t, report.MayMissUploads)
	require.Contains(t, report.UnreachableNodes["data-1"], "is unread")
	undo()
	require.Contains(t, c.Run("finish-restore"), "Dropped 1 versions")
}
