package disks_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/test/harness"
)

// The peers ask for 4 GiB and stop reading, while others send writes as fast as they can.
func TestDataNodeKeepsItsMemoryBudgetWithSlowPeers(t *testing.T) {
	const budgetBytes, slowPeerCount, readsPerPeer, writerCount, writesPerWriter = 256 << 20, 16, 32, 4, 16
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 32,
		Arguments: map[string][]string{"data": {"--memory", "256MiB"}},
	})
	cluster.LimitMemory("data-1", budgetBytes)
	credentials, err := rpc.LoadCredentials(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	identity, err := blobstore.ReadIdentity(vfs.Default, cluster.Dev.GetNodeDirectory("data-1"))
	require.NoError(t, err)
	_, state, err := cluster.ConnectMetadata().Query(t.Context(), indexquery.Query{Settings: true})
	require.NoError(t, err)
	address, data := cluster.GetNode("data-1").Address, buffer.Wrap(make([]byte, model.MaxBlobSize))
	put := &wire.PutBlobRequest{
		DiskID: identity.DiskID, ID: model.FirstBlobID(state.Generation),
		CRC: model.ComputeCRC(data.Bytes), Bucket: "photos", Key: "key",
	}
	get := &wire.GetBlobRequest{DiskID: put.DiskID, ID: put.ID, CRC: put.CRC, Length: model.MaxBlobSize}
	healthyPeer := rpctest.NewClient(t, credentials)
	_, _, err = wire.MethodPutBlob.CallWithPayload(t.Context(), healthyPeer, address, put, data)
	require.NoError(t, err)

	resumed := make(chan struct{})
	defer close(resumed)
	for range slowPeerCount {
		peer := rpctest.NewClient(t, credentials)
		for range readsPerPeer {
			wire.MethodGetBlob.WithLane(rpc.LaneBulk).Start(t.Context(), peer, address, get, nil,
				func(*rpc.Empty, *buffer.Buffer, error) {
					<-resumed // This blocks the goroutine that reads the connection.
				})
		}
	}
	var writes sync.WaitGroup
	var storedCount atomic.Int32
	for range writerCount {
		peer := rpctest.NewClient(t, credentials)
		for range writesPerWriter {
			writes.Go(func() {
				if _, _, err := wire.MethodPutBlob.WithLane(rpc.LaneBulk).
					CallWithPayload(t.Context(), peer, address, put, data); err == nil {
					storedCount.Add(1)
				}
			})
		}
	}
	writes.Wait()
	require.Positive(t, storedCount.Load())
	harness.WaitUntil(t, func() error {
		// The node drops the waiting reads of a peer whose connection it has closed.
		answeredCount := cluster.ReadMetric("data-1", "photostore_data_request_bytes_total")/model.MaxBlobSize +
			cluster.ReadMetric("data-1", "photostore_data_request_errors_total")
		if answeredCount < 1+slowPeerCount*readsPerPeer+writerCount*writesPerWriter {
			return fmt.Errorf("the node has answered %.0f requests", answeredCount)
		}
		return nil
	})
	get.Length = 4096
	_, _, err = wire.MethodGetBlob.CallWithPayload(t.Context(), healthyPeer, address, get, nil)
	require.NoError(t, err)
	cluster.RequirePeakMemory("data-1", budgetBytes)
}
