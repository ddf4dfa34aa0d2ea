package rebalance_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

// A retired node erases its disk, and a corrupt copy must stay until a good one replaces it or its object is dropped.
func TestRetirementWaitsForDropLostIfEveryCopyIsCorrupt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 4, GCGrace: 4 * time.Second})
	pattern := cluster.CreateBucket("photos").PutRandomObject("corrupt", 1000)[:32]
	holders := cluster.WaitForHolders(pattern, 3)
	cluster.Pause(holders...)
	for _, name := range holders {
		cluster.CorruptBytes(name, pattern)
	}
	cluster.Resume(holders...)

	cluster.Run("node", "retire", holders[0])
	harness.WaitUntil(t, func() error {
		if status := cluster.TryRun("status").Stdout; !strings.Contains(status, "cannot copy blob") {
			return errors.New(status)
		}
		return nil
	})
	require.Contains(t, cluster.Run("object", "drop-lost", "--force"), "photos/corrupt")
	cluster.Run("node", "retire", holders[0], "--wait")
}
