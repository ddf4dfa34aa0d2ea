package objects

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/meta/index"
)

// testCluster is the real index on a file system in memory, and a map as its one data node.
type testCluster struct {
	index  *index.Index
	bucket *model.Bucket

	mutex sync.Mutex
	blobs map[model.BlobID][]byte
	// addedGenerations are reported on top of the index's generation. unobservedGenerations join them at the next
	// query, because a client learns the state only from responses.
	addedGenerations, unobservedGenerations model.Generation
	// staleCount is the number of further placements that are made invalid.
	staleCount int
	// appliedCommands are those that the index has accepted.
	appliedCommands []indexcmd.Command
}

func newTestStore(t *testing.T) (*Store, *testCluster) {
	opened, err := index.Open(index.Config{Directory: "/index", FS: vfs.NewMem(), CacheBytes: 8 << 20})
	require.NoError(t, err)
	cluster := &testCluster{index: opened, blobs: map[model.BlobID][]byte{}}
	store := NewStore(cluster, cluster, cluster, NewMemory(MinMemoryBytes, nil, nil))
	t.Cleanup(func() {
		store.Close()
		require.NoError(t, opened.Close())
	})
	cluster.requireCommit(t, indexcmd.Command{Initialize: &indexcmd.Initialize{
		Format: model.NewestFormat, PartitionCount: 1, ReplicaCount: 1, AccessKey: model.AccessKey{
			ID: "root", Secret: "secret",
		},
		Settings: model.Settings{GCGrace: time.Hour, UploadExpiry: time.Hour},
	}})
	node := ring.Registration{Disk: 1, StartID: 1, Name: "data-1", Address: "data-1:1", Weight: 1}
	cluster.requireCommit(t, indexcmd.Command{MapChange: &ring.Change{Register: []ring.Registration{node}}})
	for partition := range opened.GetMap().Partitions() {
		move := ring.Move{
			Partition: partition.ID, ChangedEpoch: partition.ChangedEpoch, Owners: []ring.Claim{{Node: 1}},
		}
		cluster.requireCommit(t, indexcmd.Command{MapChange: &ring.Change{Moves: []ring.Move{move}}})
	}
	cluster.requireCommit(t, indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: testKey}})
	cluster.requireCommit(t, indexcmd.Command{CreateBucket: &model.Bucket{Name: "photos"}})
	results, _, err := opened.Read([]indexquery.Query{
		{Resolve: &indexquery.ResolveQuery{Bucket: "photos", IncludeConfig: true}},
	})
	require.NoError(t, err)
	cluster.bucket = results[0].Bucket
	return store, cluster
}

func (c *testCluster) requireCommit(t *testing.T, command indexcmd.Command) indexcmd.CommandResult {
	result, err := c.CommitFor(t.Context(), metaclient.NoRequester, command)
	require.NoError(t, err)
	return result
}

func (c *testCluster) countCommands(matches func(indexcmd.Command) bool) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(slices.DeleteFunc(slices.Clone(c.appliedCommands), func(command indexcmd.Command) bool {
		return !matches(command)
	}))
}

func (c *testCluster) CommitFor(
	_ context.Context, _ metaclient.Requester, command indexcmd.Command,
) (indexcmd.CommandResult, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.index.GetState()
	proposal := model.Proposal{Index: c.index.GetPosition().Index + 1, Data: codec.Marshal(indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: 7, Lineage: state.Lineage, Generation: state.Generation,
		KnownIndex: state.Index, Time: time.Now().UnixMilli(), Commands: []indexcmd.Command{command},
	})}
	encoded, err := c.index.Apply([]model.Proposal{proposal}, model.AppliedPosition{Index: proposal.Index})
	var result indexcmd.BatchResult
	if err == nil {
		err = codec.Unmarshal(encoded[0], &result)
	}
	switch {
	case err != nil:
		return indexcmd.CommandResult{}, err
	case result.Error != nil:
		return indexcmd.CommandResult{}, result.Error
	case result.Results[0].Error != nil:
		return indexcmd.CommandResult{}, result.Results[0].Error
	}
	c.appliedCommands = append(c.appliedCommands, command)
	return result.Results[0], nil
}

func (c *testCluster) Query(
	_ context.Context, query indexquery.Query,
) (indexquery.QueryResult, indexquery.State, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addedGenerations, c.unobservedGenerations = c.addedGenerations+c.unobservedGenerations, 0
	results, _, err := c.index.Read([]indexquery.Query{query})
	if err != nil {
		return indexquery.QueryResult{}, indexquery.State{}, err
	}
	if results[0].Error != nil {
		err = results[0].Error
	}
	return results[0], c.index.GetState(), err
}

func (c *testCluster) GetState() indexquery.State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.index.GetState()
	state.Generation += c.addedGenerations
	return state
}

func (c *testCluster) WriteBlob(
	_ context.Context, label dataclient.Label, data *buffer.Buffer,
) (dataclient.StoredBlob, error) {
	if crc := model.ComputeCRC(data.Bytes); label.CRC != nil && *label.CRC != crc {
		return dataclient.StoredBlob{}, model.Errorf(model.CodeBlobCorrupt, "CRC %x, expected %x", *label.CRC, crc)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var entropy [12]byte
	rand.Read(entropy[:])
	state, ack := c.index.GetState(), model.Ack{Node: 1, Incarnation: c.index.GetMap().GetNode(1).Incarnation}
	if c.staleCount > 0 {
		c.staleCount--
		ack.Incarnation++
	}
	ref := model.BlobRef{ID: model.NewBlobID(state.Generation, 0, 1, entropy), Size: uint32(data.Len())}
	c.blobs[ref.ID] = slices.Clone(data.Bytes)
	return dataclient.StoredBlob{
		Ref: ref, Placement: indexcmd.PlacementProof{Epoch: state.Epoch, Acks: []model.Ack{ack}},
	}, nil
}

func (c *testCluster) ReadBlob(
	_ context.Context, blob model.BlobRef, blobSeal model.Seal, offset, length int, _ bool,
) (dataclient.Extent, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.blobs[blob.ID] == nil {
		return dataclient.Extent{}, model.Errorf(model.CodeUnavailable, "no replica is readable")
	}
	cipher := seal.NewCipher(&testKey, blobSeal, blobSeal.GetContentSize(blob))
	span := cipher.LocateRange(offset, length)
	content, err := cipher.Open(span, slices.Clone(c.blobs[blob.ID][span.Offset:][:span.Length]))
	if err != nil {
		return dataclient.Extent{}, err
	}
	return dataclient.Extent{Bytes: content[span.SkippedSize:][:length]}, nil
}

var testKey = model.GenerateDataKey()

func (c *testCluster) GetSealingKey(context.Context) (*model.DataKey, error) { return &testKey, nil }

func (c *testCluster) RefreshMap(context.Context) (*ring.Map, error) { return nil, nil }
