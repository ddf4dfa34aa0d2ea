package dataclient

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
)

func TestServesWhileHalfOfTheNodesFailBeforeTheMapKnows(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *fakeCluster, model.NodeID){
		"killed": func(_ *testing.T, cluster *fakeCluster, id model.NodeID) { cluster.nodes[id].server.Close() },
		"frozen": func(t *testing.T, cluster *fakeCluster, id model.NodeID) { cluster.freezeNode(t, id) },
		"failing": func(_ *testing.T, cluster *fakeCluster, id model.NodeID) {
			cluster.nodes[id].failure.Store(model.Errorf(model.CodeUnavailable, "the disk has failed"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startFakeCluster(t, 6)
			client := cluster.newClient(0)
			var blobs []model.BlobRef
			for range 50 {
				blobs = append(blobs, cluster.writeText(t, client, "hello"))
			}
			injectFault(t, cluster, 1)
			injectFault(t, cluster, 2)
			for _, blob := range blobs {
				requireText(t, client, blob, 1, "ell")
			}
			injectFault(t, cluster, 3)
			for range 50 {
				requireText(t, client, cluster.writeText(t, client, "world"), 0, "world")
			}
		})
	}
}

func TestAvoidsAFrozenNodeUntilItAnswers(t *testing.T) {
	cluster := startFakeCluster(t, 6)
	client := cluster.newClient(0)
	resume := cluster.freezeNode(t, 1)
	for range 200 {
		cluster.writeText(t, client, "hello")
	}
	frozenCallCount := cluster.nodes[1].callCount.Load()
	assert.Less(t, frozenCallCount, int64(20), "half of all partitions include the node")
	resume()
	for deadline := time.Now().Add(time.Minute); cluster.nodes[1].callCount.Load() < frozenCallCount+50; {
		require.True(t, time.Now().Before(deadline), "the node is still avoided")
		cluster.writeText(t, client, "hello")
	}
}

func TestHedgesStayWithinTheirBudgetUnlessANodeIsHung(t *testing.T) {
	tracker := NewNodeSelector(newSystemRandomness(), nil, nil).writes
	class := tracker.getSizeClass(2 << 20)
	const writeCount = 1000
	hedgeCount := 0
	for range writeCount {
		if tracker.allowHedge(class, false) {
			hedgeCount++
		}
		class.hedgeBudget.RecordRequest()
	}
	assert.InDelta(t, 80, hedgeCount, 3)
	assert.True(t, tracker.allowHedge(class, true))
}

func TestReadsTheOnlyIntactReplicaAndReportsWhenThereIsNone(t *testing.T) {
	cluster := startFakeCluster(t, testReplicaCount)
	client := cluster.newClient(0)
	blob := cluster.writeText(t, client, "hello")
	cluster.nodes[1].blobs.Store(blob.ID, []byte("jello"))
	cluster.nodes[2].blobs.Delete(blob.ID)
	for range 10 {
		requireText(t, client, blob, 0, "hello")
	}
	cluster.nodes[3].blobs.Store(blob.ID, []byte("cello"))
	_, err := client.ReadBlob(t.Context(), blob, model.Seal{}, 0, 5, false)
	assert.Equal(t, model.CodeUnavailable, model.CodeOf(err))
}

func TestFindsABlobThatMovedSinceTheCachedMap(t *testing.T) {
	cluster := startFakeCluster(t, 2*testReplicaCount)
	client := cluster.newClient(0)
	blob := cluster.writeText(t, client, "hello")
	partition := cluster.GetMap().LocateBlob(blob.ID)
	var newOwners []model.NodeID
	for id, node := range cluster.nodes {
		node.blobs.Delete(blob.ID)
		if !slices.Contains(partition.ListHolders(), id) {
			newOwners = append(newOwners, id)
			node.blobs.Store(blob.ID, []byte("hello"))
		}
	}
	cluster.movePartition(t, partition, newOwners)
	requireText(t, client, blob, 0, "hello")
}

func TestWaitsForAWritablePartition(t *testing.T) {
	cluster := startFakeCluster(t, testReplicaCount)
	client := cluster.newClient(0)
	setFull := func(isFull bool) {
		cluster.applyChange(t, ring.Change{
			Health: []ring.HealthChange{{Node: 1, Incarnation: 1, Health: ring.Health{IsFull: isFull}}},
		})
	}
	setFull(true)
	cluster.cached.Store(cluster.current.Load())
	_, err := client.WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte("hello")))
	assert.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	assert.ErrorContains(t, err, "1 have a full disk")

	setFull(false)
	cluster.writeText(t, client, "hello")
}

func TestWriteFailsWithTheOverloadOfItsNodes(t *testing.T) {
	cluster := startFakeCluster(t, 12)
	for _, node := range cluster.nodes {
		node.failure.Store(model.Errorf(model.CodeOverloaded, "the queue is full"))
	}
	_, err := cluster.newClient(0).WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte("hello")))
	assert.Equal(t, model.CodeOverloaded, model.CodeOf(err))
}

func TestServesWholeBlobsAndRangesFromTheCache(t *testing.T) {
	cluster := startFakeCluster(t, testReplicaCount)
	client := cluster.newClient(1 << 20)
	blob := cluster.writeText(t, client, "hello")
	requireText(t, client, blob, 0, "hello")
	for _, node := range cluster.nodes {
		node.server.Close()
	}
	requireText(t, client, blob, 0, "hello")
	requireText(t, client, blob, 3, "lo")
}

func TestRefusesAWriteAfterOneRefreshWhenTheDisksAreFull(t *testing.T) {
	cluster := startFakeCluster(t, testReplicaCount)
	cluster.applyChange(t, ring.Change{
		Health: []ring.HealthChange{{Node: 1, Incarnation: 1, Health: ring.Health{IsFull: true}}},
	})
	cluster.cached.Store(cluster.current.Load())
	_, err := cluster.newClient(0).WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte("hello")))
	assert.ErrorContains(t, err, "1 have a full disk")
	assert.EqualValues(t, 1, cluster.refreshCount.Load())
}

func TestSendsABlobOfTheRecoveryLogToFullDisks(t *testing.T) {
	cluster := startFakeCluster(t, testReplicaCount)
	cluster.applyChange(t, ring.Change{
		Health: []ring.HealthChange{{Node: 1, Incarnation: 1, Health: ring.Health{IsFull: true}}},
	})
	cluster.cached.Store(cluster.current.Load())
	label := Label{Bucket: recoverylog.BlobBucket, Key: recoverylog.SegmentBlobKey}
	stored, err := cluster.newClient(0).WriteBlob(t.Context(), label, buffer.Wrap([]byte("hello")))
	require.NoError(t, err)
	assert.Len(t, stored.Placement.Acks, testReplicaCount)
}

// Each new client has to find the frozen nodes by itself, which can take it four attempts.
func TestFirstWriteOfAClientGetsPastThreeFrozenNodes(t *testing.T) {
	cluster := startFakeCluster(t, 6)
	for id := range model.NodeID(3) {
		cluster.freezeNode(t, id+1)
	}
	var writers errgroup.Group
	for range 40 {
		client := cluster.newClient(0)
		writers.Go(func() error {
			_, err := client.WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte("hello")))
			return err
		})
	}
	require.NoError(t, writers.Wait())
}

func TestWriteErrorDoesNotCountRetiredNodes(t *testing.T) {
	cluster := startFakeCluster(t, testReplicaCount)
	registration := cluster.current.Load().GetNode(1).Registration
	registration.Name, registration.Disk = "spare", 99
	cluster.applyChange(t, ring.Change{Register: []ring.Registration{registration}})
	spare := []model.NodeID{testReplicaCount + 1}
	cluster.applyChange(t, ring.Change{Retire: spare})
	cluster.applyChange(t, ring.Change{FinishRetirement: spare})
	cluster.applyChange(t, ring.Change{
		Health: []ring.HealthChange{{Node: 1, Incarnation: 1, Health: ring.Health{IsFull: true}}},
	})
	cluster.cached.Store(cluster.current.Load())
	_, err := cluster.newClient(0).WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte("hello")))
	assert.ErrorContains(t, err, "2 can store data")
}

func TestWriteGetsPastSixFrozenNodesOfNine(t *testing.T) {
	cluster := startFakeCluster(t, 9)
	liveNodes := []model.NodeID{1, 2, 3}
	// Many different sets of owners, so that an attempt often reveals only one frozen node.
	random := rand.New(rand.NewPCG(1, 2))
	for partition := range cluster.GetMap().Partitions() {
		owners := liveNodes
		if partition.ID%16 != 0 {
			order := random.Perm(9)
			owners = []model.NodeID{model.NodeID(order[0] + 1), model.NodeID(order[1] + 1), model.NodeID(order[2] + 1)}
		}
		cluster.movePartition(t, partition, owners)
	}
	cluster.cached.Store(cluster.current.Load())
	for id := range cluster.nodes {
		if !slices.Contains(liveNodes, id) {
			cluster.freezeNode(t, id)
		}
	}
	var writers errgroup.Group
	for range 20 {
		client := cluster.newClient(0)
		writers.Go(func() error {
			_, err := client.WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte("hello")))
			return err
		})
	}
	require.NoError(t, writers.Wait())
}
