package dataclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestReadJoinsTheShortestQueueUnlessThePreferredReaderHasCachedTheBlob(t *testing.T) {
	placementMap := startFakeCluster(t, testReplicaCount).GetMap()
	rapid.Check(t, func(t *rapid.T) {
		selector := NewNodeSelector(newSystemRandomness(), func(string) { t.Fatal("a redirect is no failure") }, nil)
		id := model.NewBlobID(1, 0, 1, [12]byte(rapid.SliceOfN(rapid.Byte(), 12, 12).Draw(t, "entropy")))
		queueMilliseconds := rapid.SliceOfN(rapid.IntRange(0, 100), 3, 3).Draw(t, "queue times")
		isCached := rapid.Bool().Draw(t, "is cached")
		getQueueTime := func(node model.NodeID) time.Duration {
			return time.Duration(queueMilliseconds[node-1]) * time.Millisecond
		}

		var order readOrder
		order.listHolders(selector, placementMap, id, 0)
		node, maxQueueTime := order.takeNext(0)
		require.Equal(t, placementMap.GetPreferredReader(id), node.ID)
		for !isCached && maxQueueTime != 0 && getQueueTime(node.ID) > maxQueueTime {
			call := nodeCall{queueTime: getQueueTime(node.ID)}
			selector.reads.beginCall(&call, node, 1, 0)
			selector.reads.endCall(&call, 0, model.Errorf(model.CodeOverloaded, "the queue is too long"))
			order.recordRedirect(&call, 0)
			node, maxQueueTime = order.takeNext(0)
		}
		require.Equal(t, node.ID != placementMap.GetPreferredReader(id), order.isRedirectTarget(node))
		if !isCached {
			require.Equal(t, min(getQueueTime(1), getQueueTime(2), getQueueTime(3)), getQueueTime(node.ID))
		}
		require.Len(t, order.unasked, testReplicaCount-1, "every other holder remains for a hedge")
	})
}

func TestPreferredReaderIsAvoidedOnlyAfterARunOfLateCalls(t *testing.T) {
	placementMap, id := startFakeCluster(t, testReplicaCount).GetMap(), model.BlobID{15: 1}
	selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
	startRead := func() *nodeCall {
		var order readOrder
		order.listHolders(selector, placementMap, id, 0)
		node, _ := order.takeNext(0)
		call := &nodeCall{}
		selector.reads.beginCall(call, node, 1, 0)
		return call
	}
	for index := range 10 + maxLateRunLength {
		miss := startRead()
		require.Equal(t, placementMap.GetPreferredReader(id), miss.node.ID)
		selector.reads.markLate(miss)
		if index < 10 {
			selector.reads.endCall(startRead(), 0, nil)
			selector.reads.endCall(miss, time.Second, nil)
		}
	}
	require.NotEqual(t, placementMap.GetPreferredReader(id), startRead().node.ID)
}

func TestOwnersArePreferredForEqualSharesOfTheBlobs(t *testing.T) {
	const blobCount = 30_000
	placementMap, counts := startFakeCluster(t, testReplicaCount).GetMap(), map[model.NodeID]int{}
	for range blobCount {
		var id model.BlobID
		newSystemRandomness().FillBytes(id[4:])
		counts[placementMap.GetPreferredReader(id)]++
	}
	require.Len(t, counts, testReplicaCount)
	for _, count := range counts {
		assert.InEpsilon(t, blobCount/testReplicaCount, count, 0.06)
	}
}

func TestOnlyTheBlobsOfAnOwnerThatIsDownGetAnotherPreferredReader(t *testing.T) {
	before := startFakeCluster(t, testReplicaCount).GetMap()
	after := ringtest.ApplyChange(t, before,
		ring.Change{Health: []ring.HealthChange{{Node: 1, Incarnation: 1, Health: ring.Health{IsDown: true}}}})
	for range 100 {
		var id model.BlobID
		newSystemRandomness().FillBytes(id[4:])
		if preferred := before.GetPreferredReader(id); preferred == 1 {
			require.Contains(t, []model.NodeID{2, 3}, after.GetPreferredReader(id))
		} else {
			require.Equal(t, preferred, after.GetPreferredReader(id))
		}
	}
}

func TestReadIsRefusedAsOverloadIfTheOnlyLiveHolderIsBusy(t *testing.T) {
	cluster := startFakeCluster(t, testReplicaCount)
	client := cluster.newClient(0)
	blob := cluster.writeText(t, client, "hello")
	cluster.nodes[1].failure.Store(model.Errorf(model.CodeOverloaded, "the queue is too long"))
	cluster.nodes[2].server.Close()
	cluster.nodes[3].server.Close()
	for range 10 {
		_, err := client.ReadBlob(t.Context(), blob, model.Seal{}, 0, 5, false)
		require.Equal(t, model.CodeOverloaded, model.CodeOf(err))
	}
}

func TestMissOfTheFlashIsNotLateWhileItsDiskReportsAShortQueue(t *testing.T) {
	const millisecond = time.Millisecond
	selector, node := NewNodeSelector(newSystemRandomness(), func(string) {}, nil), &ring.Node{ID: 1}
	var call nodeCall
	selector.reads.beginCall(&call, node, 1, 0)
	call.health.disk.recordReport(20*millisecond, 20*millisecond)
	require.False(t, call.isInShortDiskQueue(30*millisecond), "without flash, the usual latency is that of the disk")
	node.HasFlash = true
	require.True(t, call.isInShortDiskQueue(30*millisecond))
	require.False(t, call.isInShortDiskQueue(40*millisecond), "the node has stopped answering")
	call.lateDelay = minLateDelay
	call.health.succeededAt.Store(int64(35 * millisecond))
	require.True(t, call.isInShortDiskQueue(40*millisecond), "the read is about to end")
	require.False(t, call.isInShortDiskQueue(45*millisecond), "the node has stopped answering")
	call.health.disk.recordReport(50*millisecond, 50*millisecond)
	require.False(t, call.isInShortDiskQueue(50*millisecond), "the disk has stalled")
}
