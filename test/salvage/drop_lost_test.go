package salvage

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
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
	c.wipeMembers()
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

func TestDiskThatMissedTheSearchForLostVersionsKeepsItsBlobs(t *testing.T) {
	c := startCluster(t, 3)
	c.photos.PutRandomObject("deleted", 100)
	backup := c.takeBackup()
	c.deleteAndCollectOnlyObject("deleted")
	c.photos.PutRandomObject("new", 100)
	c.wipeMembers()
	c.Run("restore", "--accept-loss", "--open", backup)

	// The command blocks at the report of its salvage, because its standard output is a full pipe.
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.WriteString(strings.Repeat("\n", capacity))
	require.NoError(t, err)
	command := c.NewCommand(harness.GetBinary(t), "finish-restore")
	command.Stdout = writer
	require.NoError(t, errors.Join(command.Start(), writer.Close()))
	index := c.ConnectMetadata()
	harness.WaitUntil(t, func() error {
		salvaged, err := index.Resolve(t.Context(), "", "salvaged-photos", "new", model.LatestVersion)
		if err == nil && salvaged.Object == nil {
			return errors.New("the upload is not salvaged")
		}
		return err
	})
	c.Kill("data-3")
	for lines := bufio.NewScanner(reader); !strings.HasPrefix(lines.Text(), "Dropped 1 versions"); {
		require.True(t, lines.Scan(), "finish-restore has ended before it dropped the version")
	}
	c.Start("data-3")
	_, err = io.Copy(io.Discard, reader)
	require.NoError(t, errors.Join(err, command.Wait()))

	require.True(t, slices.ContainsFunc(c.GetStatus().DataNodes, func(node statusapi.DataNodeStatus) bool {
		return node.Name == "data-3" && node.NeedsSalvage
	}))
}

func TestObjectThatWasWrittenAndDroppedAfterTheRestoreReturnsWithItsDisk(t *testing.T) {
	c := startUnreplicatedCluster(t, 2)
	objects := c.photos.PutRandomObjects("old", 30, 100)
	c.restoreBackup(c.takeBackup())
	for key, content := range c.photos.PutRandomObjects("new", 30, 100) {
		objects[key] = content
	}
	c.Kill("data-2")
	c.Run("object", "drop-lost", "--force")
	c.Start("data-2")
	c.WaitForReadiness("data-2")

	c.Run("finish-restore")
	c.copyBackKeys(objects)
	c.photos.RequireObjects(objects)
}

// A report that cannot be written stands for an interruption before its lines are written.
func TestReportListsEveryObjectAfterAnInterruption(t *testing.T) {
	c := startCluster(t, 3)
	c.photos.PutRandomObject("deleted", 100)
	backup := c.takeBackup()
	c.deleteAndCollectOnlyObject("deleted")
	c.photos.PutRandomObject("new", 100)
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)

	require.Contains(t, c.TryRun("finish-restore", "--report=/dev/full").Stderr, "no space left")
	require.Equal(t, "copied\tphotos/new\n", c.Run("copy-back", "--dry-run"))
	c.Run("copy-back")
	require.Contains(t, c.TryRun("finish-restore", "--report=/dev/full").Stderr, "no space left")
	path := filepath.Join(t.TempDir(), "report")
	c.Run("finish-restore", "--report", path)
	report, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "dropped\tphotos/deleted\n", string(report))
}

func TestFinishRestoreCopiesBackAfterCollectionOn(t *testing.T) {
	c := startCluster(t, 3)
	c.photos.PutRandomObject("photo", 100)
	c.Run("collection", "off")
	backup := c.takeBackup()
	edited := c.photos.PutRandomObject("photo", 100)
	c.restoreBackup(backup)
	c.runSalvage(0)
	c.Run("collection", "on")
	c.Run("finish-restore")
	c.photos.RequireObject("photo", edited)
}

func TestFsckWithAnotherSecretExitsWithStatus2(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	path := filepath.Join(t.TempDir(), "secret")
	c.Run("secret", path)
	require.Equal(t, 2, c.TryRun("fsck", "--secret-file", path).ExitCode)
}
