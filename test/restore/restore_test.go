package restore

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// movedCluster has a backup that predates a move of every blob from oldNames to newNames, which
// the backup does not know. The old owners have deleted their copies.
type movedCluster struct {
	*harness.Cluster
	bucket             *harness.Bucket
	objects            map[string][]byte
	backup             string
	oldNames, newNames []string
}

func startMovedCluster(t *testing.T) *movedCluster {
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: 4 * time.Second,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	c := &movedCluster{
		Cluster: cluster, bucket: cluster.CreateBucket("photos"), objects: map[string][]byte{},
		backup: filepath.Join(t.TempDir(), "backup"), oldNames: cluster.ListNames(harness.RoleData),
	}
	for index := range 40 {
		key := fmt.Sprint("photo-", index)
		c.objects[key] = c.bucket.PutRandomObject(key, 1000)
	}
	c.Run("backup", c.backup)

	c.newNames = c.AddNodes(harness.RoleData, 3)
	require.Zero(t, c.retireOldNodes().ExitCode)
	c.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			if node.State == "retired" && node.BlobCount > 0 {
				return fmt.Errorf("%s still has %d blobs", node.Name, node.BlobCount)
			}
		}
		return nil
	})
	return c
}

func (c *movedCluster) retireOldNodes() harness.CommandResult {
	for _, name := range c.newNames {
		c.WaitForState(name, "up")
	}
	return c.TryRun(append([]string{"node", "retire", "--wait"}, c.oldNames...)...)
}

func (c *movedCluster) restoreBackup(t *testing.T, runningNames ...string) {
	c.restorePausedBackup(t, runningNames...)
	c.Run("background", "resume")
}

// restorePausedBackup stops the running data nodes meanwhile, so that they copy nothing before the pause.
func (c *movedCluster) restorePausedBackup(t *testing.T, runningNames ...string) {
	c.Pause(runningNames...)
	c.Wipe("meta-1")
	c.Start("meta-1")
	c.Run("restore", "--accept-loss", "--open", c.backup)
	c.Run("background", "pause")
	c.Resume(runningNames...)
	require.Contains(t, c.TryRun("collection", "on").Stderr, "only copies")
	require.Equal(t, statusapi.SafetyUnavailable, c.GetStatus().Safety)
}

func (c *movedCluster) collectAndVerify(t *testing.T) {
	c.WaitUntilSettled()
	c.Run("collection", "on")
	require.Equal(t, len(c.objects), c.WaitForCleanFsck().Objects)
	c.bucket.RequireObjects(c.objects)
}

func TestRestoreFindsBlobsThatMovedAfterTheBackup(t *testing.T) {
	t.Parallel()
	cluster := startMovedCluster(t)
	cluster.restoreBackup(t, cluster.ListNames(harness.RoleData)...)
	cluster.collectAndVerify(t)
}

func TestRestoreFindsMovedBlobsWithoutTheOldOwners(t *testing.T) {
	t.Parallel()
	cluster := startMovedCluster(t)
	cluster.Kill(cluster.oldNames...)
	cluster.restoreBackup(t, cluster.newNames...)
	require.Contains(t, cluster.retireOldNodes().Stderr, "is retired, but it is down")
	for _, name := range cluster.oldNames {
		cluster.WaitForState(name, "retired")
	}
	cluster.collectAndVerify(t)
}

func TestRestoreFindsBlobsOnNodesThatStartLate(t *testing.T) {
	t.Parallel()
	cluster := startMovedCluster(t)
	cluster.Kill(cluster.newNames...)
	cluster.restoreBackup(t, cluster.oldNames...)
	harness.WaitUntil(t, func() error {
		lostCount := cluster.ReadMetric(cluster.oldNames[0], "photostore_lost_blobs_total")
		if int(lostCount) < len(cluster.objects) {
			return fmt.Errorf("%v blobs are reported as lost, expected %d", lostCount, len(cluster.objects))
		}
		return nil
	})
	require.Equal(t, len(cluster.objects), cluster.RunFsck().Dangling)
	require.Equal(t, statusapi.SafetyUnavailable, cluster.GetStatus().Safety)
	require.Contains(t, cluster.TryRun("collection", "on").Stderr, "only copies")

	cluster.Start(cluster.newNames...)
	cluster.collectAndVerify(t)
}

// The owners in the backup are empty. A move makes them former owners, which prove nothing.
func TestEmptyFormerOwnersAreNoCopiesAfterARestore(t *testing.T) {
	t.Parallel()
	cluster := startMovedCluster(t)
	cluster.restorePausedBackup(t, cluster.ListNames(harness.RoleData)...)
	for _, name := range cluster.newNames {
		cluster.WaitForState(name, "up")
	}
	client := cluster.ConnectMetadata()
	placementMap, err := client.RefreshMap(t.Context())
	require.NoError(t, err)
	var change ring.Change
	for partition := range placementMap.Partitions() {
		// The nodes that the backup does not know have registered as 4 to 6.
		change.Moves = append(change.Moves, ringtest.NewMove(placementMap, partition.ID, 4, 5, 6))
	}
	// Two of them are stopped, so that they cannot confirm the copies that they have.
	cluster.Pause(cluster.newNames[1:]...)
	_, err = client.Commit(t.Context(), indexcmd.Command{MapChange: &change})
	require.NoError(t, err)
	require.NotEqual(t, statusapi.SafetySafe, cluster.GetStatus().Safety)

	// The guard is in the state machine, so it also stops a client that does not look at the status.
	turnOn := indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{CollectionEnabled: new(true)}}
	_, err = client.Commit(t.Context(), turnOn)
	require.ErrorContains(t, err, "only copies")
	cluster.Resume(cluster.newNames[1:]...)
	cluster.Run("background", "resume")
	cluster.collectAndVerify(t)
}
