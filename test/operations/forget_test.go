package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestStoppedNodesAreReportedUntilTheyAreForgotten(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 4})
	waitForGateways := func(expected string) {
		cluster.WaitForStatus(func(status *statusapi.Status) error {
			var states []bool
			for _, gateway := range status.Gateways {
				states = append(states, gateway.IsUp)
			}
			if status.IsLeaderNew || fmt.Sprint(states) != expected {
				return fmt.Errorf("the gateways are up: %v, expected %s", states, expected)
			}
			return nil
		})
	}
	waitForGateways("[true true]")
	cluster.Kill("gateway-2")
	waitForGateways("[true false]")
	cluster.Kill("meta-1")
	cluster.Start("meta-1")
	waitForGateways("[true false]")
	require.Contains(t, cluster.Run("status"), "photostore node forget-gateway gateway-2")
	require.Contains(t, cluster.TryRun("node", "forget-gateway", "gateway-1").Stderr, "is running")
	require.Contains(t, cluster.TryRun("node", "forget-gateway", "gateway-3").Stderr, "no gateway is named")
	cluster.Run("node", "forget-gateway", "gateway-2")
	waitForGateways("[true]")

	// The command follows the exit of the process before the leader has noticed it.
	cluster.Run("node", "retire", "--wait", "data-4")
	cluster.Terminate("data-4")
	cluster.Run("node", "forget", "data-4")
	require.Len(t, cluster.GetStatus().DataNodes, 3)
}
