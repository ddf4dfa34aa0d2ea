package rebalance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestRetirementSaysWhetherTheDiskWasErased(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 5, GatewayCount: 1})
	cluster.CreateBucket("photos").PutRandomObjects("photo-", 50, 1000)
	cluster.Kill("data-1")
	cluster.WaitForState("data-1", "down")
	const unerased = "data-1: retired and safe to switch off, but not known to be erased (the node is down)"
	require.Contains(t, cluster.Run("node", "retire", "--wait", "data-1"), unerased)
	require.Contains(t, cluster.TryRun("status").Stdout, unerased)
	require.Contains(t, cluster.Run("node", "forget", "data-1"), "wipe or destroy")

	cluster.Run("collection", "off")
	cluster.WaitUntilSettled()
	require.Contains(t, cluster.Run("node", "retire", "--wait", "data-2"), "but not erased (collection is off)")
	cluster.WaitUntilSettled()
	cluster.Run("collection", "on")
	harness.WaitUntil(t, func() error { return checkErasureReport(cluster, "data-2") })
	require.Equal(t, "data-2: retired and safe to switch off; its blobs and data keys are erased\n",
		cluster.Run("node", "retire", "--wait", "data-2"))
	cluster.Kill("data-2")
	require.Equal(t, "data-2: removed from the cluster\n", cluster.Run("node", "forget", "data-2"))
}

func checkErasureReport(cluster *harness.Cluster, name string) error {
	for _, node := range cluster.GetStatus().DataNodes {
		if node.Name == name && node.IsErased {
			return nil
		}
	}
	return fmt.Errorf("%s has not reported its erasure", name)
}
