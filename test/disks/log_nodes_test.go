package disks_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/data/logtail"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

func setLogBytes(t *testing.T, cluster *harness.Cluster, logBytes int64) {
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.Options.LogBytes = logBytes
		return nil
	}))
}

func listLogNodes(status *statusapi.Status) (names []string) {
	for _, node := range status.LogNodes.Nodes {
		names = append(names, node.Name)
	}
	return names
}

func TestRecoveryLogFollowsTheLogDirectoryOfEveryNode(t *testing.T) {
	cluster := startCluster(t, 3)
	bucket, expected := cluster.CreateBucket("photos"), map[string][]byte{}
	cluster.WaitUntilRecoverable()
	for round, logBytes := range []int64{16 << 20, 0} {
		key := fmt.Sprint("photo-", round)
		expected[key] = bucket.PutRandomObject(key, 1000)
		cluster.KillAll()
		setLogBytes(t, cluster, logBytes)
		cluster.Wipe("meta-1")
		cluster.Start(cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)...)
		cluster.Run("restore")
		for _, node := range cluster.WaitUntilSettled().LogNodes.Nodes {
			require.Equal(t, logBytes > 0, node.HasLogDirectory)
		}
		cluster.WaitForReadiness("gateway-1")
		bucket.RequireObjects(expected)
	}
}

func TestNodesRefuseEachOthersLogDirectoriesAndSurviveTheLossOfAll(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 32, LogBytes: 16 << 20,
	})
	dataNodes, bucket := cluster.ListNames(harness.RoleData), cluster.CreateBucket("photos")
	expected := bucket.PutRandomObjects("before-", 2, 1000)
	waitForEmptyUploadLogs(t, cluster)
	cluster.Kill(dataNodes...)
	cluster.SetArguments("data-1", "--log-dir", cluster.Dev.GetSSDDirectory("data-2"))
	logLength := len(cluster.ReadLog("data-1"))
	cluster.Start(dataNodes...)
	cluster.WaitForReadiness(dataNodes...)
	require.Contains(t, cluster.ReadLog("data-1")[logLength:], "directory="+cluster.Dev.GetSSDDirectory("data-1"))
	cluster.WaitUntilSettled()
	require.Contains(t, cluster.ReadLog("data-1"), "belongs to disk")
	waitForEmptyUploadLogs(t, cluster)
	cluster.Kill(dataNodes...)
	cluster.SetArguments("data-1")

	require.NoError(t, os.RemoveAll(filepath.Dir(cluster.Dev.GetSSDDirectory("data-1"))))
	cluster.Start(dataNodes...)
	cluster.WaitForReadiness(dataNodes...)
	cluster.WaitUntilSettled()
	require.Contains(t, cluster.ReadLog("data-1"), "missing or was exchanged")
	expected["after"] = bucket.PutRandomObject("after", 1000)
	cluster.WaitUntilRecoverable()
	cluster.WipeMetadata()
	cluster.Run("restore")
	cluster.WaitForReadiness("gateway-1")
	bucket.RequireObjects(expected)
}

func TestRetiredLogNodesLeaveNoNeededFrame(t *testing.T) {
	cluster := startCluster(t, 3)
	formerNodes, bucket := cluster.ListNames(harness.RoleData), cluster.CreateBucket("photos")
	cluster.WaitUntilRecoverable()
	expected := bucket.PutRandomObjects("photo-", 50, 1000)
	addedNodes := cluster.AddNodes(harness.RoleData, 3)
	cluster.WaitForReadiness(addedNodes...)
	cluster.Run(slices.Concat([]string{"node", "retire", "--wait"}, formerNodes)...)
	require.Equal(t, addedNodes, listLogNodes(cluster.GetStatus()))
	cluster.Kill(formerNodes...)
	for _, name := range formerNodes {
		content, err := os.ReadFile(filepath.Join(cluster.Dev.GetNodeDirectory(name), logtail.FileName))
		require.NoError(t, err)
		usedBytes := len(slices.DeleteFunc(content, func(value byte) bool { return value == 0 }))
		require.Less(t, usedBytes, 4096, "%s keeps more than its promise", name)
	}
	cluster.WipeMetadata()
	cluster.Run("restore")
	cluster.WaitForReadiness("gateway-1")
	bucket.RequireObjects(expected)
}

func TestClusterServesAfterTheSSDOfAllNodesFailsAndAfterItReturns(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 4, GatewayCount: 1, PartitionCount: 32, LogBytes: 16 << 20,
	})
	bucket, ssd := cluster.CreateBucket("photos"), filepath.Dir(cluster.Dev.GetSSDDirectory("data-1"))
	expected := bucket.PutRandomObjects("before-", 2, 1000)
	waitForEmptyUploadLogs(t, cluster)
	require.NoError(t, os.Rename(ssd, ssd+".failed"))
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			if node.Tail == nil || node.Tail.LogDirectoryError == "" {
				return fmt.Errorf("the tail of %s is %+v", node.Name, node.Tail)
			}
		}
		return nil
	})
	expected["during"] = bucket.PutRandomObject("during", 1000)
	cluster.WaitUntilRecoverable()

	// Only the evacuated files know of that upload.
	cluster.KillAll()
	require.NoError(t, os.RemoveAll(ssd))
	require.NoError(t, os.Rename(ssd+".failed", ssd))
	cluster.Wipe("meta-1")
	cluster.Start(cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)...)
	require.Contains(t, cluster.Run("restore"), "Restored the exact index")
	for _, node := range cluster.WaitUntilSettled().LogNodes.Nodes {
		require.True(t, node.HasLogDirectory)
	}
	cluster.WaitForReadiness("gateway-1")
	bucket.RequireObjects(expected)
}
