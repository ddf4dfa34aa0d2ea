package metagroup

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// forkGCGrace is short, so that a data node that trusts a wrong index deletes within the test.
const forkGCGrace = 4 * time.Second

func startForkCluster(t *testing.T, metaNodeCount int) *harness.Cluster {
	t.Parallel()
	return harness.StartCluster(t, harness.Options{
		MetaNodeCount: metaNodeCount, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: forkGCGrace,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
}

// copyRunningDisk returns a crash-consistent copy of the directory of a running node.
func copyRunningDisk(cluster *harness.Cluster, name string) string {
	cluster.Pause(name)
	defer cluster.Resume(name)
	return cluster.SnapshotDisk(name)
}

// waitUntilFenced waits until each of the named members reports a fence.
func waitUntilFenced(t *testing.T, cluster *harness.Cluster, names ...string) {
	t.Helper()
	waitForReports(t, cluster, names, func(report *wire.MemberReport) bool { return report.Fence.IsSet() })
}

func waitForReports(t *testing.T, cluster *harness.Cluster, names []string, isExpected func(*wire.MemberReport) bool) {
	t.Helper()
	transport := cluster.ConnectMetadata().GetTransport()
	for _, name := range names {
		address := cluster.GetNode(name).Address
		harness.WaitUntil(t, func() error {
			report, err := wire.MethodRaftProbe.Call(t.Context(), transport, address, &wire.MemberReport{})
			if err == nil && !isExpected(report) {
				return fmt.Errorf("%s reports the fence %+v", name, report.Fence)
			}
			return err
		})
	}
}

func requireNothingCollected(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, name := range cluster.ListNames(harness.RoleData) {
		require.Zero(t, cluster.ReadMetric(name, "photostore_collected_blobs_total"), "blobs that %s has deleted", name)
	}
}

// One disk is rolled back, and loses a vote and some maintenance entries that no client has seen.
// The member that still holds them returns after the others have accepted writes.
func TestWritesAfterRollbackSurviveReturnOfIntactMember(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	// A clean restart syncs each index, so that every later start knows all three voters.
	metaNames := cluster.ListNames(harness.RoleMeta)
	cluster.Terminate(metaNames...)
	cluster.Start(metaNames...)
	cluster.WaitUntilSettled()
	firstLeader, followers := splitMetadataNodes(cluster)
	rolledBack, intact := followers[0], followers[1]
	// After the copy, the member must acknowledge no entry to firstLeader, which would then detect the rollback.
	cluster.Pause(rolledBack)
	oldDisk := cluster.SnapshotDisk(rolledBack)

	// A paused data node would store the frames in its socket when it resumes, and so expose the rollback.
	dataNames, gatewayNames := cluster.ListNames(harness.RoleData), cluster.ListNames(harness.RoleGateway)
	cluster.Pause(gatewayNames...)
	cluster.Kill(append(dataNames, firstLeader)...)
	cluster.Resume(rolledBack)
	cluster.WaitForReadiness(followers...)
	time.Sleep(3 * forkGCGrace)
	cluster.Kill(followers...)
	cluster.RollBackDisk(rolledBack, oldDisk)

	cluster.Resume(gatewayNames...)
	cluster.Start(append(dataNames, firstLeader, rolledBack)...)
	cluster.WaitForReadiness("gateway-1")
	require.NoError(t, bucket.PutObject(t.Context(), "probe", []byte("content")))
	objects := bucket.PutRandomObjects("photo-", 40, 1000)

	cluster.Start(intact)
	cluster.WaitForReadiness(intact)
	bucket.RequireObjects(objects)
	cluster.Run("member", "transfer", intact)
	bucket.RequireObjects(objects)
	cluster.Run("member", "verify")
}

// The group grows from one member to three. The first member then restarts on its disk from before.
func TestRollbackToSoleVoterKeepsAcknowledgedWrites(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	oldDisk := copyRunningDisk(cluster, "meta-1")
	for _, name := range cluster.AddNodes(harness.RoleMeta, 2) {
		cluster.Run("member", "add", cluster.GetNode(name).Address)
	}
	objects := bucket.PutRandomObjects("photo-", 10, 1000)

	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start("meta-1")
	dataNames := cluster.ListNames(harness.RoleData)
	cluster.WaitForCollection(dataNames...)
	requireNothingCollected(t, cluster)
	cluster.WaitForReadiness("meta-1")
	bucket.RequireObjects(objects)
	cluster.Run("member", "verify")

	// The other two members are still a majority.
	cluster.Wipe("meta-1")
	cluster.WaitForReadiness("gateway-1")
	require.NoError(t, bucket.PutObject(t.Context(), "probe", []byte("content")))
	bucket.RequireObjects(objects)
	cluster.WaitForCollection(dataNames...)
	requireNothingCollected(t, cluster)
}

// Every metadata directory is replaced by an earlier copy, and an operator starts the group without the data nodes.
func TestRollbackAfterAWrongConfirmationIsRestored(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("old-", 5, 1000)
	cluster.WaitUntilRecoverable()
	metaNames, dataNames := cluster.ListNames(harness.RoleMeta), cluster.ListNames(harness.RoleData)
	cluster.Terminate(metaNames...)
	oldDisks := map[string]string{}
	for _, name := range metaNames {
		oldDisks[name] = cluster.SnapshotDisk(name)
	}
	cluster.Start(metaNames...)
	cluster.WaitForReadiness("gateway-1")
	maps.Copy(objects, bucket.PutRandomObjects("photo-", 20, 1000))
	cluster.WaitUntilSettled()
	cluster.Terminate(cluster.ListNames(harness.RoleGateway, harness.RoleData)...)
	lostClient := cluster.ConnectMetadata()
	lostState, err := lostClient.RefreshState(t.Context())
	require.NoError(t, err)
	lostClient.Close() // It would be a witness of the lost branch.

	for _, name := range metaNames {
		cluster.RollBackDisk(name, oldDisks[name])
	}
	cluster.Start(metaNames...)
	cluster.WaitForReadiness(metaNames...)
	cluster.Run("member", "confirm")
	require.Contains(t, cluster.TryRun("status").Stdout, "may have lost changes")
	// The new branch becomes longer than the lost one.
	client := cluster.ConnectMetadata()
	for range max(60, lostState.Index) {
		_, err := metaclient.CallLeader(t.Context(), client, wire.MethodRequestChecksum, &rpc.Empty{})
		require.NoError(t, err)
	}
	client.Close()
	cluster.Start(dataNames...)
	waitUntilFenced(t, cluster, metaNames...)
	time.Sleep(3 * forkGCGrace) // A fenced group has no generation to wait for.
	requireNothingCollected(t, cluster)

	// The members remember the fork without the data nodes.
	cluster.KillAll()
	cluster.Start(append(metaNames, "gateway-1")...)
	waitUntilFenced(t, cluster, metaNames...)
	require.Contains(t, cluster.TryRun("status").Stderr, "is fenced")
	requireUnavailable(t, bucket, "photo-1")

	cluster.Start(dataNames...)
	cluster.Run("restore")
	require.True(t, cluster.WaitUntilSettled().Settings.CollectionEnabled)
	bucket.RequireObjects(objects)
	cluster.Run("member", "verify")
}
