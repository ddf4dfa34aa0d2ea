package rebalance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// requireEvenDisks checks the shares as soon as the cluster is settled with objectCount objects, and the
// disks after collection. It derives the shares from the weights, not from the status.
func requireEvenDisks(t *testing.T, cluster *harness.Cluster, objectCount int64) {
	t.Helper()
	status := cluster.WaitForStatus(func(status *statusapi.Status) error {
		var blobCount int64
		for _, node := range status.DataNodes {
			blobCount += node.BlobCount
		}
		if status.IsSettled {
			require.Equal(t, statusapi.CorrectionUnneeded, status.Spread.Correction, "%+v", status.Spread)
		}
		if !status.IsSettled || blobCount != 3*objectCount {
			return fmt.Errorf("settled is %t with %d blobs, expected %d", status.IsSettled, blobCount, 3*objectCount)
		}
		return nil
	})
	var totalBytes, totalWeight float64
	for _, node := range status.DataNodes {
		totalBytes, totalWeight = totalBytes+float64(node.BlobBytes), totalWeight+float64(node.Weight)
	}
	for _, node := range status.DataNodes {
		require.InEpsilon(t, totalBytes*float64(node.Weight)/totalWeight, node.BlobBytes, 0.02, node.Name)
	}
	requireAllCopies(t, cluster)
}

func TestBytesFollowTheWeightsAfterAnOutageAndMassDeletes(t *testing.T) {
	t.Parallel()
	arguments := map[string][]string{}
	for index, weight := range []int{1, 2, 3, 4, 5, 3} {
		arguments[fmt.Sprint("data-", index+1)] = []string{fmt.Sprint("--weight=", weight)}
	}
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, GatewayCount: 1, PartitionCount: 1024, GCGrace: 5 * time.Second, Arguments: arguments,
	})
	bucket := cluster.CreateBucket("photos")
	early := bucket.PutRandomObjects("early-", 600, 1024)
	cluster.Kill("data-4")
	late := bucket.PutRandomObjects("late-", 1200, 1024)
	cluster.Start("data-4")
	requireEvenDisks(t, cluster, 1800)

	for key := range early {
		require.NoError(t, bucket.DeleteObject(t.Context(), key))
	}
	requireEvenDisks(t, cluster, 1200)
	bucket.RequireObjects(late)
}
