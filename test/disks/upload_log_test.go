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
	status := cluster.WaitUntilSettled()
	require.Contains(t, status.DataNodes[1].UploadLog.Error, "owner")
	bucket.RequireObjects(expected)
	cluster.WaitForCleanFsck("--deep")
}
