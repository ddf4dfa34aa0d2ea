package rebalance_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// waitForCopyCount waits until the disks hold exactly copyCount copies of every blob.
func waitForCopyCount(t *testing.T, inspector *harness.Inspector, copyCount int) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		blobs, err := inspector.LocateBlobs()
		for _, blob := range blobs {
			if err == nil && len(blob.Holders) != copyCount {
				err = fmt.Errorf("%s has %d copies, expected %d", blob.Key, len(blob.Holders), copyCount)
			}
		}
		return err
	})
}

func TestReplicaCountChangesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 5, ReplicaCount: 2,
		Arguments: map[string][]string{"data": {harness.FixedCapacityFlag}},
	})
	bucket, inspector := cluster.CreateBucket("photos"), cluster.NewInspector()
	objects := putObjects(bucket)
	load := cluster.StartLoad(harness.LoadOptions{})
	require.Contains(t, cluster.TryRun("replicas", "6").Stderr, "the cluster has 5")
	var preview statusapi.Preview
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("replicas", "4", "--dry-run", "--json")), &preview))
	require.GreaterOrEqual(t, preview.MovedVnodes, preview.TotalVnodes/2)
	require.Nil(t, cluster.GetStatus().ReplicaChange)

	cluster.Run("background", "pause")
	require.Contains(t, cluster.Run("replicas", "4"), "2, rising to 4")
	require.Contains(t, cluster.Run("status"), "2, rising to 4")
	inspector.WaitUntilSafe()
	cluster.Run("background", "resume")
	require.Equal(t, "Replicas: 4\n", cluster.Run("replicas", "4", "--wait"))
	requireAllCopies(t, cluster)
	inspector.WaitUntilSafe()

	require.Equal(t, "Replicas: 3\n", cluster.Run("replicas", "3", "--wait"))
	load.WaitForRequests(200)
	load.StopAndVerify()
	require.Equal(t, 3, requireBalanced(t, cluster).LogNodes.QuorumSize)
	waitForCopyCount(t, inspector, 3)
	cluster.Kill("data-1", "data-2")
	bucket.RequireObjects(objects)
}
