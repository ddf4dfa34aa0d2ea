package metagroup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// Package slowness tests the decision, which depends on the load of the host.
func TestMemberReportsTheCPUTimeThatItsHostWithholds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 32,
	})
	credentials, err := rpc.LoadCredentials(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	peer := rpctest.NewClient(t, credentials)
	harness.WaitUntil(t, func() error {
		latencies, err := wire.MethodRaftPing.Call(t.Context(), peer, cluster.GetNode("meta-1").Address, &rpc.Empty{})
		if err == nil && latencies.WithheldShare == nil {
			return errors.New("the answer to a ping has no WithheldShare")
		}
		return err
	})
}
