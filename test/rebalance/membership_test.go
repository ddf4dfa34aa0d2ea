// Package rebalance_test checks joins, retirements and repairs against real processes.
package rebalance_test

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func findNode(t *testing.T, status *statusapi.Status, name string) statusapi.DataNodeStatus {
	index := slices.IndexFunc(status.DataNodes, func(node statusapi.DataNodeStatus) bool { return node.Name == name })
	require.GreaterOrEqual(t, index, 0, "status lacks %s", name)
	return status.DataNodes[index]
}

// requireBalanced waits until the cluster is settled, and checks the spread and the disks. The planner
// evens out the bytes, or with few blobs the vnode counts.
func requireBalanced(t *testing.T, cluster *harness.Cluster) *statusapi.Status {
	t.Helper()
	status := cluster.WaitUntilSettled()
	hasEvenVnodes, hasEvenBytes := true, true
	for _, node := range status.DataNodes {
		hasEvenVnodes = hasEvenVnodes && math.Abs(float64(node.VnodeCount)-node.TargetVnodes) < 1
		hasEvenBytes = hasEvenBytes &&
			math.Abs(float64(node.AssignedBytes-node.ShareBytes)) <= 0.02*float64(node.ShareBytes)
		require.True(t, node.TargetVnodes > 0 || node.VnodeCount == 0, node.Name)
	}
	require.True(t, hasEvenVnodes || hasEvenBytes, "%+v", status.DataNodes)
	requireAllCopies(t, cluster)
	return status
}

func requireAllCopies(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	report := cluster.RunFsck()
	require.Positive(t, report.Objects)
	require.Zero(t, report.Dangling+report.UnderReplicated, "%+v", report)
}

// putObjects stores 200 objects of 1 KiB and returns their contents by key.
func putObjects(bucket *harness.Bucket) map[string][]byte {
	return bucket.PutRandomObjects("photo-", 200, 1024)
}

func TestJoinCopiesOnlyTheNewShare(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	putObjects(cluster.CreateBucket("photos"))
	cluster.Run("background", "pause")
	names := cluster.AddNodes(harness.RoleData, 2)
	require.Contains(t, cluster.Run("status"), "photostore background resume")
	require.Zero(t, cluster.GetStatus().CopiedBytes)
	cluster.Run("background", "resume")

	status := requireBalanced(t, cluster)
	require.Positive(t, status.CopiedBytes)
	require.Equal(t, findNode(t, status, names[0]).BlobBytes+findNode(t, status, names[1]).BlobBytes,
		status.CopiedBytes)
}

func TestRetireUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 4})
	load := cluster.StartLoad(harness.LoadOptions{})

	var preview statusapi.Preview
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("node", "retire", "data-1", "--dry-run", "--json")), &preview))
	require.Equal(t, preview.TotalVnodes/4, preview.MovedVnodes)
	require.Contains(t, cluster.TryRun("node", "retire", "data-1", "data-2").Stderr,
		"would leave 2 data nodes for 3 replicas")
	require.Contains(t, cluster.TryRun("node", "retire", "data-9").Stderr, `no data node is named "data-9"`)
	require.False(t, findNode(t, cluster.GetStatus(), "data-1").IsRetiring)

	require.Contains(t, cluster.Run("node", "retire", "data-1", "--wait"), "safe to switch off")
	cluster.Wipe("data-1")
	load.WaitForRequests(200)
	load.StopAndVerify()
	requireBalanced(t, cluster)
	cluster.Run("node", "forget", "data-1")
	require.Len(t, cluster.GetStatus().DataNodes, 3)
}

func TestJoinAndRetirementSurviveLeaderChangeAndLossOfTheRetiringNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	load := cluster.StartLoad(harness.LoadOptions{Photos: 1000})
	cluster.Run("background", "cap", "64KiB")
	cluster.AddNodes(harness.RoleData, 1)
	cluster.Run("node", "retire", "data-1")
	cluster.Run("node", "weight", "data-2", fmt.Sprint(2*findNode(t, cluster.GetStatus(), "data-2").Weight))
	status := cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.CopiedBytes == 0 {
			return fmt.Errorf("nothing is copied yet: %+v", status.Movement)
		}
		return nil
	})
	requireAllCopies(t, cluster)
	require.Equal(t, "retiring", findNode(t, cluster.GetStatus(), "data-1").State,
		"the failures must interrupt the move")

	cluster.Kill(status.Leader, "data-1")
	load.WaitForRequests(200)
	cluster.Run("background", "cap", "0")
	cluster.Run("node", "retire", "data-1", "--wait")
	load.StopAndVerify()
	status = requireBalanced(t, cluster)
	light, heavy := findNode(t, status, "data-7"), findNode(t, status, "data-2")
	require.InEpsilon(t, 2*light.TargetVnodes, heavy.TargetVnodes, 0.01)
	require.InEpsilon(t, 2*light.ShareBytes, heavy.ShareBytes, 0.01)
}

func TestGatewayWithAnOldMapFindsMovedObjects(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		DataNodeCount: 3, Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	objects := putObjects(cluster.CreateBucket("photos"))
	bucket := cluster.OpenBucket("photos", "gateway-2")
	bucket.RequireObject("photo-0", objects["photo-0"])

	cluster.Pause("gateway-2")
	cluster.AddNodes(harness.RoleData, 3)
	cluster.Run("node", "retire", "data-1", "data-2", "data-3", "--wait")
	cluster.Resume("gateway-2")
	// The retired nodes still answer, so only the index can stop a write from committing to them.
	objects["late"] = []byte("written through the resumed gateway")
	require.NoError(t, bucket.PutObject(t.Context(), "late", objects["late"]))
	cluster.Kill("data-1", "data-2", "data-3")
	bucket.RequireObjects(objects)
	requireBalanced(t, cluster)
}

func TestSettingsCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, GCGrace: time.Minute,
	})
	cluster.Run("background", "cap", "5MiB")
	cluster.Run("background", "repair-delay", "2h")
	cluster.Run("collection", "off")
	require.Contains(t, cluster.TryRun("background", "cap", "fast").Stderr, `rate "fast"`)
	require.NotZero(t, cluster.TryRun("background", "repair-delay", "--", "-1s").ExitCode)
	require.Contains(t, cluster.TryRun("node", "weight", "data-1", "0").Stderr, "weight 0")
	var settings statusapi.SettingsStatus
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("background", "--json")), &settings))
	require.Equal(t, statusapi.SettingsStatus{
		RepairDelaySeconds: 7200, GCGraceSeconds: 60, BackgroundBytesPerSecond: 5 << 20,
	}, settings)
}
