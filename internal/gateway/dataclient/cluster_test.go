package dataclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
)

const testReplicaCount = 3

var testLabel = Label{Bucket: "photos", Key: "key"}

// fakeNode is a data node in memory behind a real RPC server.
type fakeNode struct {
	server *rpc.Server
	// running is held for writing while the node is frozen.
	running   sync.RWMutex
	blobs     sync.Map
	failure   atomic.Pointer[model.Error]
	callCount atomic.Int64
	// hasFaultyLink changes every payload that may travel outside TLS.
	hasFaultyLink     atomic.Bool
	verifiedReadCount atomic.Int64
}

// answerCall runs serve once the node is not frozen.
func (n *fakeNode) answerCall(serve func(failure error)) {
	n.callCount.Add(1)
	go func() {
		n.running.RLock()
		defer n.running.RUnlock()
		if failure := n.failure.Load(); failure != nil {
			serve(failure)
		} else {
			serve(nil)
		}
	}()
}

func (n *fakeNode) registerHandlers(server *rpc.Server, id model.NodeID) {
	wire.MethodPutBlob.HandleInline(server,
		func(request *wire.PutBlobRequest, payload *buffer.Buffer, responder rpc.Responder[wire.PutBlobResponse]) {
			blobID := request.ID
			n.answerCall(func(failure error) {
				if failure == nil {
					n.blobs.Store(blobID, slices.Clone(payload.Bytes))
				}
				responder.Respond(&wire.PutBlobResponse{Ack: model.Ack{Node: id, Incarnation: 1}}, nil, failure)
			})
		})
	n.registerRead(server, wire.MethodGetBlob, func(stored []byte) []byte {
		n.verifiedReadCount.Add(1)
		return stored
	})
	n.registerRead(server, wire.MethodGetSealedBlob, func(stored []byte) []byte {
		if n.hasFaultyLink.Load() {
			return make([]byte, len(stored))
		}
		return stored
	})
}

// registerRead serves a method with the bytes that transform returns for the stored ones.
func (n *fakeNode) registerRead(
	server *rpc.Server, method rpc.Method[wire.GetBlobRequest, rpc.Empty], transform func([]byte) []byte,
) {
	method.HandleInline(server,
		func(request *wire.GetBlobRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
			n.answerCall(func(failure error) {
				if data, isStored := n.blobs.Load(request.ID); isStored {
					content := buffer.Wrap(transform(data.([]byte)[request.Offset:][:request.Length]))
					responder.Respond(nil, &rpc.Payload{Buffer: content}, failure)
				} else {
					responder.Respond(nil, nil, model.Errorf(model.CodeBlobMissing, "the blob is missing"))
				}
			})
		})
}

// fakeCluster is a MapSource whose cached map changes only through RefreshMap.
type fakeCluster struct {
	refreshCount    atomic.Int32
	nodes           map[model.NodeID]*fakeNode
	cached, current atomic.Pointer[ring.Map]
	transport       *rpc.Client
}

func startFakeCluster(t *testing.T, nodeCount int) *fakeCluster {
	return startLabelledCluster(t, nodeCount, func(model.NodeID) string { return "" })
}

func startLabelledCluster(t *testing.T, nodeCount int, getZone func(model.NodeID) string) *fakeCluster {
	credentials := rpctest.NewCredentials(t)
	cluster := &fakeCluster{nodes: map[model.NodeID]*fakeNode{}, transport: rpctest.NewClient(t, credentials)}
	placementMap, err := ring.NewMap(256, testReplicaCount)
	require.NoError(t, err)
	cluster.current.Store(placementMap)
	for id := model.NodeID(1); int(id) <= nodeCount; id++ {
		node, name := &fakeNode{}, fmt.Sprintf("data-%d", id)
		var address string
		node.server, address = rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			node.registerHandlers(server, id)
		})
		cluster.nodes[id] = node
		cluster.applyChange(t, ring.Change{
			Register: []ring.Registration{{
				Disk: model.DiskID(id), StartID: 1, Name: name, Address: address, Host: name, Weight: 1,
				Zone: getZone(id),
			}},
		})
	}
	plan := planner.ComputePlan(cluster.current.Load(), nil)
	for partition := range cluster.current.Load().Partitions() {
		cluster.movePartition(t, partition, plan.GetOwners(partition.ID))
	}
	cluster.cached.Store(cluster.current.Load())
	return cluster
}

func (c *fakeCluster) applyChange(t *testing.T, change ring.Change) {
	next, err := c.current.Load().Apply(&change, ringtest.NewEnvironment(true))
	require.NoError(t, err)
	c.current.Store(next)
}

func (c *fakeCluster) movePartition(t *testing.T, partition *ring.Partition, owners []model.NodeID) {
	move := ring.Move{Partition: partition.ID, ChangedEpoch: partition.ChangedEpoch}
	for _, owner := range owners {
		move.Owners = append(move.Owners, ring.Claim{Node: owner})
	}
	c.applyChange(t, ring.Change{Moves: []ring.Move{move}})
}

func (c *fakeCluster) GetMap() *ring.Map { return c.cached.Load() }
func (c *fakeCluster) GetState() indexquery.State {
	return indexquery.State{Generation: 1, Format: model.NewestFormat}
}

func (c *fakeCluster) RefreshMap(context.Context) (*ring.Map, error) {
	c.refreshCount.Add(1)
	c.cached.Store(c.current.Load())
	return c.cached.Load(), nil
}

func (c *fakeCluster) newClient(cacheBytes int64) *Client {
	return New(Config{Maps: c, Transport: c.transport, CacheBytes: cacheBytes})
}

// freezeNode makes a node hold its answers until the returned function or the end of the test.
func (c *fakeCluster) freezeNode(t *testing.T, id model.NodeID) (resume func()) {
	c.nodes[id].running.Lock()
	resume = sync.OnceFunc(c.nodes[id].running.Unlock)
	t.Cleanup(resume)
	return resume
}

// writeText requires that the acknowledgements satisfy invariant I1 and that the owners hold the blob.
func (c *fakeCluster) writeText(t *testing.T, client *Client, text string) model.BlobRef {
	stored, err := client.WriteBlob(t.Context(), testLabel, buffer.Wrap([]byte(text)))
	require.NoError(t, err)
	require.NoError(t, c.current.Load().CheckAcks(stored.Ref.ID, stored.Placement.Acks, stored.Placement.Epoch))
	for _, ack := range stored.Placement.Acks {
		data, _ := c.nodes[ack.Node].blobs.Load(stored.Ref.ID)
		require.Equal(t, []byte(text), data)
	}
	return stored.Ref
}

func requireText(t *testing.T, client *Client, blob model.BlobRef, offset int, expected string) {
	extent, err := client.ReadBlob(t.Context(), blob, model.Seal{}, offset, len(expected), false)
	require.NoError(t, err)
	defer extent.Release()
	require.Equal(t, expected, string(extent.Bytes))
}
