package salvage

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestStatusIsSafeSoonAfterDropLostDespiteTheGracePeriod(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 4, GatewayCount: 1, PartitionCount: 16, GCGrace: time.Hour,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	cluster.WaitUntilRecoverable()
	photos := cluster.CreateBucket("photos")
	objects := photos.PutRandomObjects("photo-", 100, 100)
	for key := range photos.PutRandomObjects("deleted-", 40, 100) {
		require.NoError(t, photos.DeleteObject(t.Context(), key))
	}
	lostNodes := []string{"data-1", "data-2", "data-3"}
	cluster.Kill(lostNodes...)
	for _, name := range lostNodes {
		cluster.Wipe(name)
	}
	cluster.Start(lostNodes...)
	cluster.WaitForReadiness(lostNodes...)

	// The command is repeated, because the recovery log may give up a lost blob of its own only afterwards.
	harness.WaitUntil(t, func() error {
		for line := range strings.Lines(cluster.TryRun("object", "drop-lost", "--force").Stdout) {
			if _, key, isFound := strings.Cut(strings.TrimSpace(line), "\tphotos/"); isFound {
				delete(objects, key)
			}
		}
		if status := cluster.GetStatus(); status.Safety != statusapi.SafetySafe {
			return fmt.Errorf("the status is %s: %+v", status.Safety, status.Advice)
		}
		return nil
	})
	require.Less(t, len(objects), 100)
	photos.RequireObjects(objects)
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
