package rebalance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestRetirementFinishesDespiteLostBlobs(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 4})
	bucket, names := cluster.CreateBucket("photos"), []string{"data-1", "data-2", "data-3", "data-4"}
	for index := range 20 {
		bucket.PutRandomObject(fmt.Sprint("lost-", index), 100_000)
	}
	cluster.Terminate(names...)
	var holder string
	for _, name := range names {
		paths, err := filepath.Glob(filepath.Join(cluster.Dev.GetNodeDirectory(name), "*.segment"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
			holder = name
		}
	}
	cluster.Start(names...)
	load := cluster.StartLoad(harness.LoadOptions{})
	load.WaitForRequests(200)

	cluster.Run("node", "retire", holder, "--wait")
	cluster.Terminate(holder)
	load.StopAndVerify()
	require.Contains(t, cluster.TryRun("status").Stdout, "UNAVAILABLE")
}
