// Package metagroup tests recovery, membership changes and backups of the metadata group.
package metagroup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

func startCluster(t *testing.T) *harness.Cluster {
	t.Parallel()
	return harness.StartCluster(t, harness.Options{DataNodeCount: 3})
}

// listMembers returns the output of member list by name.
func listMembers(t *testing.T, cluster *harness.Cluster) map[string]wire.MemberStatus {
	var list []wire.MemberStatus
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("member", "list", "--json")), &list))
	members := map[string]wire.MemberStatus{}
	for _, member := range list {
		members[member.Name] = member
	}
	return members
}

func splitMetadataNodes(cluster *harness.Cluster) (leader string, followers []string) {
	leader = cluster.GetStatus().Leader
	return leader, slices.DeleteFunc(cluster.ListNames(harness.RoleMeta),
		func(name string) bool { return name == leader })
}

// addMember starts an empty metadata node and adds it to the group.
func addMember(cluster *harness.Cluster) string {
	name := cluster.AddNodes(harness.RoleMeta, 1)[0]
	cluster.Run("member", "add", cluster.GetNode(name).Address)
	return name
}

// A and B commit X while C is down. A stops, B loses X, and C returns (invariant I8).
func TestGroupRefusesUntilIntactMemberReturns(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		t.Run(fmt.Sprint("wiped=", isWiped), func(t *testing.T) {
			cluster := startCluster(t)
			bucket := cluster.CreateBucket("photos")
			bucket.PutRandomObject("x", 100)
			intact, followers := splitMetadataNodes(cluster)
			amnesic, cutOff := followers[0], followers[1]
			oldID := listMembers(t, cluster)[amnesic].ID
			cluster.Terminate(amnesic)
			oldDisk := cluster.SnapshotDisk(amnesic)
			cluster.Start(amnesic)
			cluster.WaitForReadiness(amnesic)

			cluster.Kill(cutOff)
			bucket.PutRandomObject("other", 100)
			bucket.PutRandomObject("x", 100)
			expected := bucket.PutRandomObject("x", 100)
			cluster.Kill(intact)
			if isWiped {
				cluster.Wipe(amnesic)
			} else {
				cluster.RollBackDisk(amnesic, oldDisk)
			}
			cluster.Start(amnesic, cutOff)
			// The other gateway did not carry X, and the period outlasts the wait for witnesses.
			reader := cluster.OpenBucket("photos", "gateway-2")
			for deadline := time.Now().Add(7 * time.Second); time.Now().Before(deadline); {
				_, err := reader.GetObject(t.Context(), "x")
				require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
			}

			cluster.Start(intact)
			cluster.WaitForReadiness(intact, cutOff, amnesic)
			reader.RequireObject("x", expected)
			require.NotEqual(t, oldID, listMembers(t, cluster)[amnesic].ID)
			cluster.Run("member", "verify")
		})
	}
}

func TestMajorityRestartsAfterPowerCut(t *testing.T) {
	cluster := startCluster(t)
	load := cluster.StartLoad(harness.LoadOptions{})
	load.WaitForRequests(300)
	before := listMembers(t, cluster)
	leader, followers := splitMetadataNodes(cluster)
	cluster.Kill(cluster.ListNames(harness.RoleMeta)...)
	cluster.Start(followers...)
	cluster.WaitForReadiness(followers...)
	load.WaitForRequests(300)
	cluster.Start(leader)
	cluster.WaitForReadiness(leader)
	load.Stop()
	load.ReadBack()
	for name, member := range listMembers(t, cluster) {
		require.Equal(t, before[name].ID, member.ID)
	}
}

func TestGroupGrowsAndShrinksUnderLoad(t *testing.T) {
	cluster := startCluster(t)
	load := cluster.StartLoad(harness.LoadOptions{})
	first, second := addMember(cluster), addMember(cluster)
	require.Len(t, listMembers(t, cluster), 5)
	load.WaitForRequests(200)

	// The last steps leave no member that the clients knew at their start.
	cluster.Run("member", "remove", cluster.GetStatus().Leader)
	cluster.Run("member", "transfer", second)
	require.Equal(t, second, cluster.GetStatus().Leader)
	addMember(cluster)
	for name := range listMembers(t, cluster) {
		if name < first {
			cluster.Run("member", "remove", name)
			load.WaitForRequests(100)
		}
	}
	cluster.Kill("meta-1", "meta-2", "meta-3")
	require.Len(t, listMembers(t, cluster), 3)
	load.WaitForRequests(200)
	load.StopAndVerify()
	cluster.Run("member", "verify")
}

func TestMembersAreReplacedUnderLoad(t *testing.T) {
	cluster := startCluster(t)
	load := cluster.StartLoad(harness.LoadOptions{})
	load.WaitForRequests(300)
	dead, followers := splitMetadataNodes(cluster)

	cluster.Wipe(followers[0])
	cluster.Start(followers[0])
	cluster.WaitForReadiness(followers[0])
	require.EqualValues(t, 1, cluster.ReadMetric(followers[0], "photostore_raft_snapshot_installs_total"))

	cluster.Kill(dead)
	harness.WaitUntil(t, func() error {
		if listMembers(t, cluster)[dead].IsReachable {
			return fmt.Errorf("%s is still listed as reachable", dead)
		}
		return nil
	})
	require.Contains(t, cluster.TryRun("member", "remove", followers[0]).Stderr, "no majority")
	require.Contains(t, cluster.TryRun("member", "verify").Stderr, dead+" was not compared")
	cluster.Run("member", "remove", dead)
	addMember(cluster)
	load.WaitForRequests(300)
	load.StopAndVerify()
	cluster.Run("member", "verify")
}

func TestRollingRestartUnderLoad(t *testing.T) {
	cluster := startCluster(t)
	load := cluster.StartLoad(harness.LoadOptions{})
	for range 3 {
		leader := cluster.GetStatus().Leader
		cluster.Terminate(leader)
		cluster.Start(leader)
		cluster.WaitForReadiness(leader)
		load.WaitForRequests(100)
	}
	load.StopAndVerify()
}

func TestBackupAndRestore(t *testing.T) {
	cluster := startCluster(t)
	bucket := cluster.CreateBucket("photos")
	older := bucket.PutRandomObject("older", 1000)
	load := cluster.StartLoad(harness.LoadOptions{})
	load.WaitForRequests(200)
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", backup)
	load.StopAndVerify()
	bucket.PutRandomObject("newer", 1000)
	require.Contains(t, cluster.TryRun("backup", backup).Stderr, "is not empty")
	require.Contains(t, cluster.TryRun("restore", "--accept-loss", "--open", backup).Stderr, "need empty nodes")

	names := cluster.ListNames(harness.RoleMeta)
	for _, name := range names {
		cluster.Wipe(name)
	}
	cluster.Start(names...)
	cluster.Run("restore", "--accept-loss", "--open", backup)
	require.False(t, cluster.GetStatus().Settings.CollectionEnabled)

	cluster.WaitForReadiness("gateway-1")
	require.NoError(t, bucket.PutObject(t.Context(), "restored", []byte("content")))
	bucket.RequireObject("older", older)
	_, err := bucket.GetObject(t.Context(), "newer")
	require.Equal(t, "NoSuchKey", harness.GetErrorCode(err))
	harness.WaitUntil(t, func() error {
		if result := cluster.TryRun("fsck", "--json", "--max-findings",
			"100000"); !strings.Contains(result.Stdout, `"newer"`) {
			return fmt.Errorf("fsck does not list the newer object: %+v", result)
		}
		return nil
	})
}
