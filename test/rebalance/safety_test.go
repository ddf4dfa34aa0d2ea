package rebalance_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// startClusterWithFullNodes returns a cluster with one data node for each element of racks. The
// nodes in smallNames have a capacity of 2 MiB, and are full on return.
func startClusterWithFullNodes(t *testing.T, racks []string, smallNames ...string) (*harness.Cluster, *harness.Bucket) {
	arguments := map[string][]string{"gateway": {"--cache-size=0"}}
	for index, rack := range racks {
		name := fmt.Sprint("data-", index+1)
		arguments[name] = []string{"--rack=" + rack, "--weight=1"}
		if slices.Contains(smallNames, name) {
			arguments[name] = append(arguments[name], "--capacity=2MiB")
		}
	}
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: len(racks), GatewayCount: 1, PartitionCount: 64,
		RepairDelay: 2 * time.Second, Arguments: arguments,
	})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObjects("filler-", 160, 16<<10)
	for _, name := range smallNames {
		cluster.WaitForState(name, "full")
	}
	return cluster, bucket
}

func TestRepairCopiesBlobsOfDeadSubstitutes(t *testing.T) {
	t.Parallel()
	racks := []string{"a", "a", "a", "a", "a", "b", "b", "b", "b", "b", "c"}
	cluster, bucket := startClusterWithFullNodes(t, racks, "data-11")
	client := cluster.ConnectMetadata()
	var content []byte
	var substituteName string
	// A partition that was empty when its owners changed has no substitute, so some uploads do not qualify.
	for attempt := 0; substituteName == ""; attempt++ {
		require.Less(t, attempt, 100, "no upload went to a partition with a substitute")
		content = bucket.PutRandomObject("photo", 1000)
		resolution, err := client.Resolve(t.Context(), "", "photos", "photo", model.LatestVersion)
		require.NoError(t, err)
		placementMap, err := client.RefreshMap(t.Context())
		require.NoError(t, err)
		for _, owner := range placementMap.LocateBlob(resolution.Object.Blobs[0].ID).Owners {
			if owner.SubstituteFor != 0 {
				substituteName = placementMap.GetNode(owner.Node).Name
			}
		}
	}

	cluster.Wipe(substituteName)
	cluster.WaitForState(substituteName, "dead")
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.Partitions.ByCopyCount[3] < status.Partitions.Total {
			return fmt.Errorf("the partitions by copy count are %v", status.Partitions.ByCopyCount)
		}
		return nil
	})
	require.Zero(t, cluster.RunFsck().UnderReplicated)
	bucket.RequireObject("photo", content)
}

func TestCopiesInOneRackAreNotSafe(t *testing.T) {
	t.Parallel()
	cluster, bucket := startClusterWithFullNodes(t, []string{"a", "a", "a", "b", "c"}, "data-4", "data-5")
	bucket.PutRandomObjects("photo-", 10, 1000)
	require.Equal(t, statusapi.SafetyDegraded, cluster.GetStatus().Safety)
	require.Contains(t, cluster.Run("status"), "at least 1 of 3 racks, expected 3")
}

func TestNodeInACrashLoopIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, GatewayCount: 1, RepairDelay: 5 * time.Second})
	putObjects(cluster.CreateBucket("photos"))
	cluster.Kill("data-1")
	harness.WaitUntil(t, func() error {
		cluster.Start("data-1")
		cluster.WaitForReadiness("data-1")
		cluster.Kill("data-1")
		time.Sleep(2 * time.Second) // The RestartSec of the systemd unit.
		node := findNode(t, cluster.GetStatus(), "data-1")
		if heldCount := node.VnodeCount + node.RetainedVnodes; heldCount > 0 {
			return fmt.Errorf("data-1 is %s and holds %d partitions", node.State, heldCount)
		}
		return nil
	})
	require.Zero(t, cluster.RunFsck().UnderReplicated)
	cluster.Start("data-1")
	cluster.WaitForState("data-1", "up")
	requireBalanced(t, cluster)
}

func TestSurvivingCopiesAreRepairedAfterLossOfThreeNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 4, GatewayCount: 1, PartitionCount: 16, RepairDelay: 2 * time.Second,
	})
	putObjects(cluster.CreateBucket("photos"))
	cluster.Kill("data-1", "data-2", "data-3")
	cluster.AddNodes(harness.RoleData, 3)
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if counts := status.Partitions.ByCopyCount; !slices.Equal(counts, []int{4, 0, 0, 12}) {
			return fmt.Errorf("the partitions by copy count are %v", counts)
		}
		return nil
	})
	require.Contains(t, cluster.Run("status"), "4 of 16 partitions have no verified copy")
	cluster.Start("data-2")
	cluster.WaitUntilSettled()
	cluster.WaitForCleanFsck()
}
