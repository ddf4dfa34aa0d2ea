package metagroup

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// requireUnavailable requires status 503 in the first response of a gateway that may not listen yet.
func requireUnavailable(t *testing.T, bucket *harness.Bucket, key string) {
	t.Helper()
	var err error
	harness.WaitUntil(t, func() error {
		if _, err = bucket.GetObject(t.Context(), key); errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
}

// The leader and the only gateway crash right after a DELETE, which one follower has missed and the other loses.
func TestRolledBackFollowerDoesNotForkWhileDataNodesRun(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	leader, followers := splitMetadataNodes(cluster)
	cluster.Kill(followers[0])
	oldDisk := copyRunningDisk(cluster, followers[1])
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.Kill(leader, "gateway-1", followers[1])
	cluster.RollBackDisk(followers[1], oldDisk)

	cluster.Start(append(followers, "gateway-1")...)
	harness.WaitUntil(t, func() error {
		if !strings.Contains(cluster.ReadLog(followers[1]), "relying on witnesses") {
			return errors.New("the rolled-back member still waits for witnesses")
		}
		return nil
	})
	requireUnavailable(t, bucket, "deleted")

	cluster.Start(leader)
	cluster.WaitForReadiness("gateway-1")
	_, err := bucket.GetObject(t.Context(), "deleted")
	require.Equal(t, http.StatusNotFound, harness.GetHTTPStatus(err), "%v", err)
}

// Every process crashes right after a DELETE, and the metadata disks lose it. No heartbeat has carried its witness.
func TestShortRollbackOfAllMembersIsNoticed(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	metaNames := cluster.ListNames(harness.RoleMeta)
	cluster.Pause(metaNames...)
	oldDisks := map[string]string{}
	for _, name := range metaNames {
		oldDisks[name] = cluster.SnapshotDisk(name)
	}
	cluster.Resume(metaNames...)
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	for _, name := range metaNames {
		cluster.RollBackDisk(name, oldDisks[name])
	}

	cluster.Start(slices.Concat(cluster.ListNames(harness.RoleData, harness.RoleGateway), metaNames)...)
	waitUntilFenced(t, cluster, metaNames...)
	requireUnavailable(t, bucket, "deleted")
}

// waitForRollbackCheck waits until `status` is refused because the data nodes of silentNames have not reported.
func waitForRollbackCheck(t *testing.T, cluster *harness.Cluster, silentNames string) (output string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		result := cluster.TryRun("status")
		require.NotZero(t, result.ExitCode, result.Stdout)
		if output = result.Stdout + result.Stderr; !strings.Contains(output, "silent ("+silentNames+")") {
			return errors.New(output)
		}
		return nil
	})
	return output
}

// The data nodes hold the DELETE, and start late. An empty disk under a known name is no log node.
func TestRolledBackGroupRefusesWhileAllLogNodesAreDown(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	oldDisk := copyRunningDisk(cluster, "meta-1")
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Wipe("data-3")
	cluster.Start("meta-1", "gateway-1", "data-3")
	cluster.WaitForReadiness("meta-1")

	waitForRollbackCheck(t, cluster, "data-1, data-2, data-3")
	_, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
	cluster.Start("data-1", "data-2")
	waitUntilFenced(t, cluster, "meta-1")
}

// The gateway must not keep a witness of the entry with which the rolled-back member began its term.
func TestNewerDiskServesAfterAnOldOneWasFenced(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	oldDisk := copyRunningDisk(cluster, "meta-1")
	bucket.PutRandomObject("photo", 100)
	cluster.KillAll()
	newerDisk := cluster.SnapshotDisk("meta-1")
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start("meta-1", "gateway-1")
	waitForRollbackCheck(t, cluster, "data-1, data-2, data-3")
	requireUnavailable(t, bucket, "photo")
	cluster.Start(cluster.ListNames(harness.RoleData)...)
	waitUntilFenced(t, cluster, "meta-1")

	cluster.RollBackDisk("meta-1", newerDisk)
	cluster.Start("meta-1")
	waitUntilReadable(t, bucket, "photo")
}

func waitUntilReadable(t *testing.T, bucket *harness.Bucket, key string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		_, err := bucket.GetObject(t.Context(), key)
		return err
	})
}

// Two of four log nodes are a seal quorum, but no write quorum.
func TestRestartedGroupServesReadsWithoutAWriteQuorum(t *testing.T) {
	cluster := startForkCluster(t, 3)
	cluster.AddNodes(harness.RoleData, 1)
	waitForLogNodes(t, cluster, 4)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	bucket.PutRandomObject("last", 100)
	cluster.WaitUntilSettled()
	cluster.KillAll()
	cluster.Start(append(cluster.ListNames(harness.RoleMeta), "gateway-1", "data-1", "data-2")...)
	waitUntilReadable(t, bucket, "photo")
}

func TestOperatorConfirmsAGroupWhoseLogNodesStayDown(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	cluster.KillAll()
	cluster.Start(append(cluster.ListNames(harness.RoleMeta), "gateway-1")...)
	output := waitForRollbackCheck(t, cluster, "data-1, data-2, data-3")
	require.Contains(t, output, "waits for data nodes, or for 'photostore member confirm'")
	require.NotContains(t, output, "no leader")
	cluster.Run("backup", "--allow-stale", filepath.Join(t.TempDir(), "backup"))

	cluster.Run("member", "confirm")
	cluster.WaitForState("data-3", "down")
	cluster.Start("data-1")
	waitUntilReadable(t, bucket, "photo")
	harness.WaitUntil(t, func() error { return bucket.DeleteObject(t.Context(), "photo") })
	require.False(t, cluster.GetStatus().Settings.CollectionEnabled)

	cluster.Start("data-2", "data-3")
	cluster.WaitUntilSettled()
	cluster.Run("collection", "on")
	require.NoError(t, cluster.CheckUnregisteredDiskIsHolder())
}

// Only data-1 has missed the DELETE, and only it returns. It is no seal quorum.
func TestRollbackIsNoticedIfOnlyAnUninformedNodeReturns(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	cluster.Kill("data-1")
	oldDisk := copyRunningDisk(cluster, "meta-1")
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start("meta-1", "gateway-1", "data-1")
	waitForRollbackCheck(t, cluster, "data-2, data-3")
	requireUnavailable(t, bucket, "deleted")
	cluster.Start("data-2")
	waitUntilFenced(t, cluster, "meta-1")
}

// The rolled-back index knows neither the node that has joined meanwhile, nor its part in the recovery log.
func TestRollbackIsNoticedIfALogNodeJoinedInLostEntries(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	oldDisk := copyRunningDisk(cluster, "meta-1")
	cluster.AddNodes(harness.RoleData, 3)
	waitForLogNodes(t, cluster, 6)
	cluster.Kill("data-1", "data-2", "data-3")
	harness.WaitUntil(t, func() error { return bucket.DeleteObject(t.Context(), "deleted") })
	cluster.KillAll()
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start("meta-1", "gateway-1", "data-1", "data-2", "data-3")
	requireUnavailable(t, bucket, "deleted")
	cluster.Start("data-4")
	waitUntilFenced(t, cluster, "meta-1")
}
