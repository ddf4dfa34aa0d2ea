package rebalance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestShortOutageCopiesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	bucket := cluster.CreateBucket("photos")
	putObjects(bucket)
	cluster.Kill("data-1")
	require.Equal(t, statusapi.SafetyDegraded, cluster.WaitForState("data-1", "down").Safety)
	putObjects(bucket)
	cluster.Start("data-1")
	require.Zero(t, requireBalanced(t, cluster).CopiedBytes)
}

func TestDeadNodeIsReplacedAfterTheDelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{RepairDelay: 2 * time.Second})
	load := cluster.StartLoad(harness.LoadOptions{})
	cluster.Kill("data-1")
	cluster.WaitForState("data-1", "dead")
	status := cluster.WaitUntilSettled()
	require.Zero(t, findNode(t, status, "data-1").VnodeCount)
	for _, name := range cluster.ListNames(harness.RoleData)[1:] {
		require.Positive(t, findNode(t, status, name).CopiedBytes, "%s took no part in the repair", name)
	}
	load.StopAndVerify()
	requireBalanced(t, cluster)
}

func TestWipedNodeIsRepairedWithoutTheDelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, RepairDelay: time.Hour})
	putObjects(cluster.CreateBucket("photos"))
	cluster.Wipe("data-1")
	cluster.Start("data-1")
	cluster.WaitForReadiness("data-1")
	require.EqualValues(t, 200*(1024+model.SealTagSize), requireBalanced(t, cluster).CopiedBytes)
}

func TestWritesContinueWithHalfTheNodesDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	bucket := cluster.CreateBucket("photos")
	cluster.Kill("data-1", "data-2", "data-3")
	objects := putObjects(bucket)
	bucket.RequireObjects(objects)
	cluster.Start("data-1", "data-2", "data-3")
	requireBalanced(t, cluster)
}

func TestWritesContinueWithOneRackOut(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{RackCount: 3})
	load := cluster.StartLoad(harness.LoadOptions{})
	listRack := func(rack string) (names []string) {
		for _, node := range cluster.GetStatus().DataNodes {
			if node.Rack == rack {
				names = append(names, node.Name)
			}
		}
		return names
	}
	stopped := listRack(findNode(t, cluster.GetStatus(), "data-1").Rack)
	require.Len(t, stopped, 2)
	cluster.Kill(stopped...)
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.Movement.DeferredVnodes == 0 {
			return fmt.Errorf("no substitutes yet: %+v", status.Partitions)
		}
		return nil
	})
	load.WaitForRequests(300)
	require.Zero(t, cluster.GetStatus().CopiedBytes, "substitutes must not backfill within the repair delay")

	cluster.Start(stopped...)
	cluster.WaitUntilSettled()
	load.StopAndVerify()
	requireBalanced(t, cluster)
	placementMap, err := cluster.ConnectMetadata().RefreshMap(t.Context())
	require.NoError(t, err)
	for partition := range placementMap.Partitions() {
		racks := map[string]bool{}
		for _, owner := range partition.Owners {
			racks[placementMap.GetNode(owner.Node).Rack] = true
		}
		require.Len(t, racks, 3, "partition %d", partition.ID)
	}
}
