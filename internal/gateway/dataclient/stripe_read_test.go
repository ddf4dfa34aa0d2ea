package dataclient

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/stripecode"
)

var testCode = model.StripeCode{DataCount: 7, ParityCount: 5}

// codedCluster is a StripeSource. Node s + 1 owns slot s of its only group.
type codedCluster struct {
	*fakeCluster
	key model.DataKey
	// stripe is the answer of FindStripe, and likelyStripe that of FindLikelyStripe.
	stripe, likelyStripe           atomic.Pointer[model.Stripe]
	lookupCount, likelyLookupCount atomic.Int32
	members                        []codedBlob
}

type codedBlob struct {
	ref             model.BlobRef
	seal            model.Seal
	content, sealed []byte
}

func (c *codedCluster) GetKey(context.Context, model.DataKeyID) (*model.DataKey, error) {
	return &c.key, nil
}

func (c *codedCluster) FindStripe(context.Context, model.BlobID) (*model.Stripe, error) {
	c.lookupCount.Add(1)
	return c.stripe.Load(), nil
}

func (c *codedCluster) FindLikelyStripe(context.Context, model.BlobID) (*model.Stripe, error) {
	c.likelyLookupCount.Add(1)
	return c.likelyStripe.Load(), nil
}

// startCodedCluster stores one stripe of memberCount blobs with different sizes, and no replica.
func startCodedCluster(t *testing.T, memberCount int) *codedCluster {
	c := &codedCluster{fakeCluster: startFakeCluster(t, testCode.GetSlotCount()+1), key: model.GenerateDataKey()}
	c.current.Store(ringtest.AddGroups(t, c.current.Load(), testCode, 1))
	for slot, partition := range c.current.Load().GetGroup(0).Slots {
		c.movePartition(t, partition, []model.NodeID{model.NodeID(slot + 1)})
	}
	c.cached.Store(c.current.Load())
	random := rand.NewChaCha8([32]byte{})
	for index := range memberCount {
		blob := codedBlob{content: make([]byte, model.MinCodedSize+index*30_001)}
		_, _ = random.Read(blob.content)
		cipher := seal.GenerateCipher(&c.key, len(blob.content))
		blob.seal = cipher.GetSeal()
		blob.sealed = cipher.Seal(append(make([]byte, 0, model.ComputeSealedSize(len(blob.content))), blob.content...))
		blob.ref = model.BlobRef{
			ID:   model.NewBlobID(1, 0, 256, [12]byte{11: byte(index)}),
			Size: uint32(len(blob.sealed)), CRC: model.ComputeCRC(blob.sealed),
		}
		c.members = append(c.members, blob)
	}
	c.likelyStripe.Store(c.storeStripe(t, 1))
	return c
}

// storeStripe encodes the members, stores the fragments, and makes the stripe the answer of FindStripe.
func (c *codedCluster) storeStripe(t *testing.T, number byte) *model.Stripe {
	var refs []model.BlobRef
	var contents [][]byte
	for _, blob := range c.members {
		refs, contents = append(refs, blob.ref), append(contents, blob.sealed)
	}
	stripe, shards, err := stripecode.Encode(model.NewStripeID(1, 0, [8]byte{7: number}), testCode, refs, contents)
	require.NoError(t, err)
	c.stripe.Store(stripe)
	for shard, content := range shards {
		if len(content) > 0 {
			c.getOwner(shard).blobs.Store(stripe.GetFragment(shard).ID, content)
		}
	}
	return stripe
}

func (c *codedCluster) getOwnerID(shard int) model.NodeID {
	return c.current.Load().LocateBlob(c.stripe.Load().GetFragment(shard).ID).Owners[0].Node
}

func (c *codedCluster) getOwner(shard int) *fakeNode { return c.nodes[c.getOwnerID(shard)] }

func (c *codedCluster) removeFragment(shard int) {
	c.getOwner(shard).blobs.Delete(c.stripe.Load().GetFragment(shard).ID)
}

func (c *codedCluster) newCodedClient() *Client {
	// One reconstruction takes all memory.
	return New(Config{Maps: c, Transport: c.transport, Keys: c, Stripes: c, ReconstructionBytes: 1 << 10})
}

func (c *codedCluster) countCalls() (callCount int64) {
	for _, node := range c.nodes {
		callCount += node.callCount.Load()
	}
	return callCount
}

func (b codedBlob) requireRange(t *testing.T, client *Client, offset, length int, mayBeCoded bool) {
	extent, err := client.ReadBlob(t.Context(), b.ref, b.seal, offset, length, mayBeCoded)
	require.NoError(t, err)
	defer extent.Release()
	require.True(t, bytes.Equal(b.content[offset:][:length], extent.Bytes), "%d bytes from %d", length, offset)
}

func (c *codedCluster) requireAllRanges(t *testing.T, client *Client) {
	for _, blob := range c.members {
		size := len(blob.content)
		for _, selected := range [][2]int{{0, size}, {0, 1}, {size - 1, 1}, {model.BlockContentSize - 1, 100_000}} {
			blob.requireRange(t, client, selected[0], selected[1], true)
		}
	}
}

// disableHedges keeps a slow machine from causing further calls.
func disableHedges(client *Client) {
	for index := range client.reads.sizeClasses {
		for range 100 {
			client.reads.sizeClasses[index].latency.AddSample(maxLateDelay)
		}
	}
	for client.stripes.hedgeBudget.AllowsHedge() {
		client.stripes.hedgeBudget.RecordHedge()
	}
	client.stripes.hedgeBudget.RecordHedge()
}

func TestHealthyCodedReadIsOneCall(t *testing.T) {
	cluster := startCodedCluster(t, 7)
	for _, blob := range cluster.members {
		client, callCount := cluster.newCodedClient(), cluster.countCalls()
		disableHedges(client)
		blob.requireRange(t, client, 0, len(blob.content), true)
		require.Equal(t, callCount+1, cluster.countCalls())
	}
	cluster.requireAllRanges(t, cluster.newCodedClient())
	require.Zero(t, cluster.lookupCount.Load(), "a healthy read needs no leader")
}

func TestCodedReadSurvivesAsManyLossesAsParityFragments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, memberCount := range []int{1, 3, 7} {
		cluster := startCodedCluster(t, memberCount)
		for number := range byte(6) {
			stripe := cluster.storeStripe(t, number)
			cluster.likelyStripe.Store(stripe)
			shards := slices.DeleteFunc(random.Perm(testCode.GetSlotCount()),
				func(shard int) bool { return stripe.GetFragment(shard).Size == 0 })
			for _, shard := range shards[:testCode.ParityCount] {
				cluster.removeFragment(shard)
			}
			client := cluster.newCodedClient()
			cluster.requireAllRanges(t, client)

			cluster.removeFragment(shards[testCode.ParityCount])
			lost := cluster.members[slices.Min(shards[:testCode.ParityCount+1])]
			_, err := client.ReadBlob(t.Context(), lost.ref, lost.seal, 0, 1, true)
			require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
		}
	}
}

func TestDegradedReadAsksOnlyAsManyFragmentsAsTheCodeHasData(t *testing.T) {
	cluster := startCodedCluster(t, 7)
	client := cluster.newCodedClient()
	disableHedges(client)
	cluster.removeFragment(2)
	cluster.members[2].requireRange(t, client, 0, 1000, true)
	require.EqualValues(t, 1+testCode.DataCount, cluster.countCalls())
	require.EqualValues(t, 1, testutil.ToFloat64(client.stripes.decodedReads))
}

func TestCodedReadsContinueAroundFrozenAndFailingNodes(t *testing.T) {
	cluster := startCodedCluster(t, 7)
	for _, shard := range []int{0, 3, 8} {
		cluster.freezeNode(t, cluster.getOwnerID(shard))
	}
	for _, shard := range []int{1, 11} {
		cluster.getOwner(shard).failure.Store(model.ClassifyError(model.Errorf(model.CodeUnavailable, "disk error")))
	}
	client := cluster.newCodedClient()
	cluster.requireAllRanges(t, client)
	require.True(t, client.stripes.memory.TryAcquire(client.stripes.memoryBytes), "every read has released its memory")
}

// The fake nodes check no CRC, so only the tags can reveal the damage.
func TestDamagedFragmentsNeverReachTheCaller(t *testing.T) {
	cluster := startCodedCluster(t, 7)
	client, stripe, blob := cluster.newCodedClient(), cluster.stripe.Load(), cluster.members[0]
	damage := func(shard int) {
		fragment := stripe.GetFragment(shard)
		cluster.getOwner(shard).blobs.Store(fragment.ID, make([]byte, fragment.Size))
	}
	damage(0)
	blob.requireRange(t, client, 0, 10, true)
	for shard := range 6 {
		damage(shard + 1)
	}
	_, err := client.ReadBlob(t.Context(), blob.ref, blob.seal, 0, 10, true)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
}

func TestReadFollowsABlobIntoItsCurrentStripe(t *testing.T) {
	cluster := startCodedCluster(t, 3)
	blob, client := cluster.members[1], cluster.newCodedClient()
	// The manifest was read before the transition.
	blob.requireRange(t, client, 0, 10, false)
	require.Zero(t, cluster.likelyLookupCount.Load())

	for shard := range testCode.GetSlotCount() {
		cluster.removeFragment(shard)
	}
	cluster.storeStripe(t, 2)
	blob.requireRange(t, client, 0, 10, true)
	cluster.likelyStripe.Store(nil)
	blob.requireRange(t, client, 0, 10, true)
	require.EqualValues(t, 3, testutil.ToFloat64(client.stripes.relocations))
}

func TestCodedReadFollowsASlotToItsNewOwner(t *testing.T) {
	cluster := startCodedCluster(t, 1)
	stripe, newOwner := cluster.stripe.Load(), model.NodeID(testCode.GetSlotCount()+1)
	for shard := range testCode.GetSlotCount() {
		cluster.removeFragment(shard)
	}
	cluster.movePartition(t, cluster.current.Load().LocateBlob(stripe.GetFragment(0).ID), []model.NodeID{newOwner})
	cluster.nodes[newOwner].blobs.Store(stripe.GetFragment(0).ID, cluster.members[0].sealed)
	cluster.requireAllRanges(t, cluster.newCodedClient())
}

func (c *codedCluster) reportLongQueues(client *Client, shards ...int) {
	for _, shard := range shards {
		client.reads.getHealth(c.getOwnerID(shard)).disk.recordReport(client.getTime(), time.Hour)
	}
}

func TestIdleDisksDecodeForAnOverloadedOneWithoutABudget(t *testing.T) {
	cluster := startCodedCluster(t, 7)
	client := cluster.newCodedClient()
	disableHedges(client)
	cluster.reportLongQueues(client, 1, 2, 3, 4)
	cluster.getOwner(0).failure.Store(model.ClassifyError(model.Errorf(model.CodeOverloaded, "the queue is full")))
	for range 20 {
		cluster.members[0].requireRange(t, client, 0, 10, true)
	}
}

func TestOverloadedDiskDoesNotPassItsLoadToBusyOnes(t *testing.T) {
	cluster := startCodedCluster(t, 7)
	client, blob := cluster.newCodedClient(), cluster.members[0]
	cluster.getOwner(0).failure.Store(model.ClassifyError(model.Errorf(model.CodeOverloaded, "the queue is full")))
	blob.requireRange(t, client, 0, 10, true)

	// Of the eleven other disks, six are too few for a reconstruction.
	client = cluster.newCodedClient()
	disableHedges(client)
	cluster.reportLongQueues(client, 1, 2, 3, 4, 5)
	_, err := client.ReadBlob(t.Context(), blob.ref, blob.seal, 0, 10, true)
	require.Equal(t, model.CodeOverloaded, model.CodeOf(err))
	require.Zero(t, testutil.ToFloat64(client.stripes.decodedReads))
}

func TestClusterWithoutGroupsAsksForNoStripe(t *testing.T) {
	cluster := startFakeCluster(t, 3)
	client := cluster.newClient(0) // Its nil StripeSource would panic.
	blob := cluster.writeText(t, client, string(make([]byte, model.MinCodedSize)))
	extent, err := client.ReadBlob(t.Context(), blob, model.Seal{}, 0, 10, true)
	require.NoError(t, err)
	extent.Release()
}
