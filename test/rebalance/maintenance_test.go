package rebalance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestMaintenanceOfAZoneDelaysOnlyItsRepair(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 9, GatewayCount: 1, ZoneCount: 3, RepairDelay: 2 * time.Second,
	})
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("", 100, 2_000)
	cluster.WaitUntilSettled()
	require.Contains(t, cluster.Run("node", "maintenance", "--zone", "zone-2", "--for", "1h"), "in maintenance for 1h")
	require.Contains(t, cluster.Run("status"), "3 in maintenance")
	zoneNames := []string{"data-2", "data-5", "data-8"}
	cluster.Kill(zoneNames...)
	for _, name := range zoneNames {
		cluster.WaitForState(name, "down")
	}

	// This node fails later, so its repair shows that the repair delay of the zone has passed too.
	cluster.Kill("data-3")
	cluster.WaitForState("data-3", "dead")
	status := cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.FailuresTolerated.DataNodes < 1 {
			return fmt.Errorf("the partitions by copy count are %v", status.Partitions.ByCopyCount)
		}
		return nil
	})
	for _, name := range zoneNames {
		require.Equal(t, "down", findNode(t, status, name).State)
		require.Positive(t, findNode(t, status, name).VnodeCount)
	}
	bucket.RequireObjects(objects)

	cluster.Run("node", "maintenance", "--zone", "zone-2", "--end")
	cluster.WaitForState("data-2", "dead")
	require.Zero(t, findNode(t, cluster.WaitUntilSettled(), "data-2").VnodeCount)
	cluster.Kill("data-6", "data-9")
	bucket.RequireObjects(objects)
}
