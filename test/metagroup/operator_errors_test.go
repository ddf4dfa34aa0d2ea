package metagroup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc/rpctest"
	"photostore/test/harness"
)

func TestRefusedCommandsChangeNothingAndAreLogged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	directory := cluster.Dev.GetNodeDirectory("meta-1")
	t.Run("second start", func(t *testing.T) {
		checkpoint := filepath.Join(directory, "raft", "checkpoints", "in-use")
		require.NoError(t, os.Mkdir(checkpoint, 0o700))
		require.NotZero(t, cluster.TryRun("meta", "--dir", directory, "--listen", rpctest.ReserveAddress(t)).ExitCode)
		require.DirExists(t, checkpoint)
	})
	t.Run("init", func(t *testing.T) {
		require.NotZero(t, cluster.TryRun("init", "--cluster-id=").ExitCode)
		harness.WaitUntil(t, func() error {
			if strings.Count(cluster.ReadLog("meta-1"), "action=Initialize") != 2 {
				return os.ErrNotExist
			}
			return nil
		})
	})
}

func TestAddingDataNodeAsMemberNamesTheMistake(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	result := cluster.TryRun("member", "add", cluster.GetStatus().DataNodes[0].Address)
	require.Contains(t, result.Stderr, "is not a metadata node")
	require.NotContains(t, result.Stderr, "too old")
}
