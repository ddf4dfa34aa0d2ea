package metagroup

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// The peers ask for 1.6 GB of listings at once and stop reading, while another peer lists too.
func TestMetadataNodeKeepsItsMemoryBudgetWithSlowPeers(t *testing.T) {
	const budgetBytes, slowPeerCount, listingsPerPeer, keyCount = 512 << 20, 16, 256, 400
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 32,
		Arguments: map[string][]string{"meta": {"--memory", "512MiB"}},
	})
	cluster.LimitMemory("meta-1", budgetBytes)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects(strings.Repeat("k", 1000), keyCount, 0)
	buckets, _, err := cluster.ConnectMetadata().Query(t.Context(), indexquery.Query{ListBuckets: true})
	require.NoError(t, err)
	credentials, err := rpc.LoadCredentials(cluster.Dev.GetSecretPath())
	require.NoError(t, err)
	address := cluster.GetNode("meta-1").Address
	listing := &wire.ReadRequest{Queries: []indexquery.Query{{
		ListObjects: &indexquery.ListObjectsQuery{
			Range: indexquery.ListRange{Bucket: buckets.Buckets[0].ID, Limit: keyCount},
		},
	}}}

	resumed := make(chan struct{})
	resumePeers := sync.OnceFunc(func() { close(resumed) })
	defer resumePeers()
	var answers sync.WaitGroup
	answers.Add(slowPeerCount * listingsPerPeer)
	for range slowPeerCount {
		peer := rpctest.NewClient(t, credentials)
		for range listingsPerPeer {
			wire.MethodRead.Start(t.Context(), peer, address, listing, nil,
				func(*wire.ReadResponse, *buffer.Buffer, error) {
					<-resumed // This blocks the goroutine that reads the connection.
					answers.Done()
				})
		}
	}
	healthyPeer := rpctest.NewClient(t, credentials)
	for range 100 {
		harness.WaitUntil(t, func() error {
			_, err := wire.MethodRead.Call(t.Context(), healthyPeer, address, listing)
			return err
		})
	}
	bucket.RequireObjects(objects)
	resumePeers()
	answers.Wait()
	cluster.RequirePeakMemory("meta-1", budgetBytes)
}

// The kernel would refill the pages that the runtime has released within a huge page.
func TestMetadataNodeGetsNoHugePages(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 32,
	})
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.GetNode("meta-1").PID))
	require.NoError(t, err)
	require.NotContains(t, string(status), "THP_enabled:\t1")
}
