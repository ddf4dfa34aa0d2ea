package metagroup

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// restoreWithoutMajority pauses meta-1 and meta-2, restores meta-3 as a group of one, and deletes the key "deleted".
func restoreWithoutMajority(t *testing.T) (*harness.Cluster, *harness.Bucket) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	cluster.Run("member", "transfer", "meta-3")
	bucket.PutRandomObject("deleted", 100)
	bucket.PutRandomObject("kept", 100)
	cluster.Pause("meta-1", "meta-2")
	survivor, directory := cluster.GetNode("meta-3").Address, filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", "--allow-stale", "--meta", survivor, directory)
	cluster.Kill("meta-3")
	cluster.Wipe("meta-3")
	cluster.Start("meta-3")
	cluster.Run("restore", "--accept-loss", "--open", "--meta", survivor, directory)
	harness.WaitUntil(t, func() error { return bucket.DeleteObject(t.Context(), "deleted") })
	cluster.Kill("gateway-1")
	return cluster, bucket
}

func waitUntilSuperseded(t *testing.T, cluster *harness.Cluster, names ...string) {
	t.Helper()
	waitForFenceState(t, cluster, true, names...)
}

func waitForFenceState(t *testing.T, cluster *harness.Cluster, isSuperseded bool, names ...string) {
	t.Helper()
	waitForReports(t, cluster, names,
		func(report *wire.MemberReport) bool { return report.Fence.IsSuperseded == isSuperseded })
}

func TestMajorityThatReturnsAfterARestoreFencesItself(t *testing.T) {
	cluster, bucket := restoreWithoutMajority(t)
	cluster.Resume("meta-1", "meta-2")
	waitUntilSuperseded(t, cluster, "meta-1", "meta-2")
	cluster.Start("gateway-1")
	cluster.WaitForReadiness("gateway-1")
	_, err := bucket.GetObject(t.Context(), "deleted")
	require.ErrorContains(t, err, "NoSuchKey")
	_, err = bucket.GetObject(t.Context(), "kept")
	require.NoError(t, err)
	require.NotContains(t, cluster.Run("member", "list"), "meta-1")
	cluster.Run("backup", "--allow-stale", "--meta", cluster.GetNode("meta-1").Address,
		filepath.Join(t.TempDir(), "backup"))

	cluster.Kill("meta-3")
	cluster.Terminate("meta-1", "meta-2")
	cluster.Start("meta-1", "meta-2")
	waitUntilSuperseded(t, cluster, "meta-1", "meta-2")
}

// Only the log nodes can tell the two members that they have not merely lost the third.
func TestReplacedMajorityStopsWhileTheRestoredMemberIsDown(t *testing.T) {
	cluster, bucket := restoreWithoutMajority(t)
	cluster.Kill("meta-3")
	cluster.Resume("meta-1", "meta-2")
	cluster.Start("gateway-1")
	requireUnavailable(t, bucket, "deleted")
}

// meta-3 misses the removal of meta-4, and meets the restored copy at that address before it meets a peer.
func TestRestoreOnARemovedMemberLeavesTheGroupServing(t *testing.T) {
	cluster := startForkCluster(t, 5)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("kept", 100)
	directory := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", directory)
	cluster.Run("member", "transfer", "meta-1")
	cluster.Terminate("meta-3")
	cluster.Run("member", "remove", "meta-4")
	others := []string{"gateway-1", "data-1", "data-2", "data-3"}
	cluster.Kill(others...)
	cluster.Kill("meta-1", "meta-2", "meta-4", "meta-5")
	cluster.Wipe("meta-4")
	cluster.Start("meta-4")
	cluster.Run("restore", "--accept-loss", "--open", "--meta", cluster.GetNode("meta-4").Address, directory)
	cluster.Start("meta-3")
	waitUntilSuperseded(t, cluster, "meta-3")

	// Without meta-5, the majority needs meta-3.
	cluster.Start("meta-1", "meta-2")
	waitForFenceState(t, cluster, false, "meta-3")
	cluster.Kill("meta-4")
	cluster.Start(others...)
	cluster.WaitForReadiness(others...)
	_, err := bucket.GetObject(t.Context(), "kept")
	require.NoError(t, err)
}

func TestFormerDirectoriesServeAfterARestoreThatWasNeverOpened(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	directory := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", directory)
	bucket.PutRandomObject("kept", 100)
	cluster.KillAll()
	members, snapshots := []string{"meta-1", "meta-2", "meta-3"}, map[string]string{}
	for _, name := range members {
		snapshots[name] = cluster.SnapshotDisk(name)
		cluster.Wipe(name)
	}
	cluster.Start(members...)
	cluster.Run("restore", "--accept-loss", directory)
	for _, name := range members {
		cluster.Kill(name)
		cluster.RollBackDisk(name, snapshots[name])
		cluster.Start(name)
		waitForFenceState(t, cluster, false, name)
		// The member probes the restored ones several times in this interval.
		time.Sleep(time.Second)
	}
	others := []string{"gateway-1", "data-1", "data-2", "data-3"}
	cluster.Start(others...)
	cluster.WaitForReadiness(others...)
	_, err := bucket.GetObject(t.Context(), "kept")
	require.NoError(t, err)
}

func TestRestoreWithAnAdmittedKeyFencesTheFormerMembers(t *testing.T) {
	cluster := startForkCluster(t, 3)
	survivor, directory := cluster.GetNode("meta-3").Address, filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", directory)
	cluster.Pause("meta-1", "meta-2")
	cluster.Kill("meta-3")
	cluster.Wipe("meta-3")
	cluster.Start("meta-3")
	cluster.Run("restore", "--accept-loss", "--meta", survivor, directory)
	cluster.Run("open", "--meta", survivor, "--key", cluster.GetLayout().AccessKeyID)
	cluster.Resume("meta-1", "meta-2")
	waitUntilSuperseded(t, cluster, "meta-1", "meta-2")
}
