package rebalance_test

import (
	"errors"
	"slices"
	"testing"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
	"photostore/test/knownbug"
)

// Every partition has an owner in the lost rack, and only the leader assigns substitutes.
func TestKnownBugWriteWaitsUntilALostThirdRackIsDeclaredDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, GatewayCount: 1, RackCount: 3})
	bucket, status := cluster.CreateBucket("photos"), cluster.WaitUntilSettled()
	for _, node := range status.DataNodes {
		if node.Rack == status.DataNodes[0].Rack {
			cluster.Kill(node.Name)
		}
	}
	err := bucket.PutObject(t.Context(), "photo", []byte("content"))
	isDown := func(node statusapi.DataNodeStatus) bool { return node.State == "down" }
	if err == nil && slices.ContainsFunc(cluster.GetStatus().DataNodes, isDown) {
		err = errors.New("the PUT returned only after the cluster had declared a node down")
	}
	knownbug.ExpectFailure(t, err)
}
