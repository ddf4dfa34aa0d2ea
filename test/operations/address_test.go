package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestDataNodeThatAcceptsNoConnectionCountsAsDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 4, GatewayCount: 1})
	cluster.CreateBucket("photos").PutRandomObjects("photo-", 10, 1000)
	addresses := map[string]string{"data-1": rpctest.ReserveAddress(t), "data-2": cluster.GetNode("data-3").Address}
	for name, address := range addresses {
		cluster.Terminate(name)
		cluster.WaitForState(name, "down")
		cluster.SetArguments(name, "--advertise="+address)
		cluster.Start(name)
	}
	for name, address := range addresses {
		harness.WaitUntil(t, func() error {
			if !strings.Contains(cluster.ReadLog(name), "can connect to the advertised address "+address) {
				return fmt.Errorf("%s has not logged the failed check", name)
			}
			return nil
		})
		cluster.WaitForState(name, "down")
	}
	require.NotEqual(t, statusapi.SafetySafe, cluster.GetStatus().Safety)

	for name := range addresses {
		cluster.Terminate(name)
		cluster.SetArguments(name)
		cluster.Start(name)
	}
	cluster.WaitUntilSettled()
	for _, node := range cluster.GetStatus().DataNodes {
		if addresses[node.Name] != "" {
			require.EqualValues(t, 2, node.Incarnation, "the unreachable process of %s has registered", node.Name)
		}
	}
}
