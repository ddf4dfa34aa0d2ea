package rebalance_test

import (
	"testing"

	"photostore/test/harness"
)

// Every partition has an owner in the lost rack, so the PUT waits until the leader has assigned substitutes.
// docs/zones.md states this delay.
func TestWriteSucceedsDirectlyAfterTheLossOfOneOfThreeRacks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, GatewayCount: 1, RackCount: 3})
	bucket, status := cluster.CreateBucket("photos"), cluster.WaitUntilSettled()
	for _, node := range status.DataNodes {
		if node.Rack == status.DataNodes[0].Rack {
			cluster.Kill(node.Name)
		}
	}
	bucket.RequireObject("photo", bucket.PutRandomObject("photo", 1000))
}
