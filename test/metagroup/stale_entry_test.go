package metagroup

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

func TestStaleBackupRefusesEntriesOfTwoGroups(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	credentials, err := rpc.LoadCredentials(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	_, foreignAddress := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodRaftProbe.Handle(server, func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) {
			return &wire.MemberReport{Group: 1}, nil
		})
	})
	result := cluster.TryRun("backup", "--allow-stale", filepath.Join(t.TempDir(), "backup"),
		"--meta", cluster.GetNode("meta-1").Address+","+foreignAddress)
	require.Contains(t, result.Stderr, "two metadata groups")
	require.NotZero(t, result.ExitCode)
}
