package disks_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const loggedWritesMetric = "photostore_upload_log_writes_total"

// waitForEmptyUploadLogs returns when the hard disks have every upload.
func waitForEmptyUploadLogs(t *testing.T, cluster *harness.Cluster) {
	for _, node := range cluster.ListNames(harness.RoleData) {
		harness.WaitUntil(t, func() error {
			if backlog := cluster.ReadMetric(node, "photostore_upload_log_backlog_bytes"); backlog > 0 {
				return fmt.Errorf("%s has a backlog of %.0f bytes", node, backlog)
			}
			return nil
		})
	}
}

func TestUploadsSurviveACrashOfAllNodesAndTheLossOfTwoLogDirectories(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, PartitionCount: 32, LogBytes: 16 << 20,
	})
	dataNodes, bucket := cluster.ListNames(harness.RoleData), cluster.CreateBucket("photos")
	expected := map[string][]byte{}
	// A loaded machine may leave any one upload to the disk.
	harness.WaitUntil(t, func() error {
		key := fmt.Sprint("photo-", len(expected))
		if expected[key] = bucket.PutRandomObject(key, 100_000); cluster.ReadMetric("data-3", loggedWritesMetric) == 0 {
			return fmt.Errorf("data-3 has logged none of %d uploads", len(expected))
		}
		return nil
	})
	cluster.Kill(dataNodes...)
	require.NoError(t, os.RemoveAll(cluster.Dev.GetSSDDirectory("data-1")))
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Dev.GetSSDDirectory("data-2"), "owner"), nil, 0o600))
	cluster.Start(dataNodes...)
	cluster.WaitForReadiness(dataNodes...)
	cluster.WaitUntilSettled()
	require.EqualValues(t, 1, cluster.ReadMetric("data-2", "photostore_upload_log_failed"))
	bucket.RequireObjects(expected)
	cluster.WaitForCleanFsck("--deep")
}

func TestOnlyCopyReturnsFromALogDirectoryThatWasGivenUp(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, ReplicaCount: 1, GatewayCount: 1, PartitionCount: 32, LogBytes: 16 << 20,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	bucket, directory := cluster.CreateBucket("photos"), cluster.Dev.GetSSDDirectory("data-1")
	expected := bucket.PutRandomObjects("photo-", 5, 1000)
	cluster.Kill("data-1")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "owner"), nil, 0o600))
	setLogBytes(t, cluster, 0)
	cluster.Start("data-1")
	harness.WaitUntil(t, func() error {
		if paths, _ := filepath.Glob(filepath.Join(directory, "*.uploads")); len(paths) > 0 {
			return fmt.Errorf("the former log directory still has %q", paths)
		}
		return nil
	})
	cluster.WaitForReadiness("data-1")
	cluster.WaitUntilSettled()
	bucket.RequireObjects(expected)
}
