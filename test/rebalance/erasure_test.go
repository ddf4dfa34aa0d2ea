package rebalance_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestRetiredDiskKeepsNoBlobAndNoDataKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 4})
	listFiles := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(cluster.Dev.GetNodeDirectory("data-1"), pattern))
		require.NoError(t, err)
		return paths
	}
	load := cluster.StartLoad(harness.LoadOptions{})
	load.WaitForRequests(200)
	require.NotEmpty(t, listFiles("*.key"))
	require.NotEmpty(t, listFiles("*.segment"))

	cluster.Run("node", "retire", "data-1", "--wait")
	require.Empty(t, listFiles("*.key"))
	require.Empty(t, listFiles("*.segment"))

	cluster.Run("node", "cancel-retirement", "data-1")
	requireBalanced(t, cluster)
	require.NotEmpty(t, listFiles("*.key"))
	load.StopAndVerify()
}
