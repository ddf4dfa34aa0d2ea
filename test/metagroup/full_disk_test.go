package metagroup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// A limit on the file size stands for the full disk: the start's flush of the write-ahead log fails.
func TestMemberThatCannotFlushAtItsStartExitsAndLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 32,
	})
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo-", 500, 1)
	cluster.Terminate("meta-1")

	cluster.StartAfterShellCommand("ulimit -f 48", "meta-1")
	cluster.WaitForExit("meta-1")
	require.Contains(t, cluster.ReadLog("meta-1"), "a flush or compaction failed")
	// The runtime can deadlock while it prints a panic and another goroutine's fatal error.
	require.NotContains(t, cluster.ReadLog("meta-1"), "panic: ")
	// The harness would report the expected stop as a crash.
	require.NoError(t, os.Truncate(cluster.Dev.GetLogPath("meta-1"), 0))

	cluster.Start("meta-1")
	cluster.WaitForReadiness("meta-1", "gateway-1")
	bucket.RequireObjects(objects)
}
