package reconcile

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

const (
	testPartitionCount = 4
	testReplicaCount   = 2
	testGrace          = 8 * time.Second
)

// fixture is a cluster on one goroutine with a simulated clock: real reconcilers, stores and
// placement map, and an index that is a few Go maps.
type fixture struct {
	t      require.TestingT
	now    time.Time
	source *rand.ChaCha8
	random *rand.Rand
	nodes  []*testNode

	state        indexquery.State
	settings     model.Settings
	placementMap *ring.Map
	blobs        map[model.BlobID]model.BlobRef
	deletionLog  map[model.Generation][]model.BlobID
	// stripe, unless nil, is that of every fragment in blobs.
	stripe *model.Stripe
	// queuedBlobs collects indexcmd.Maintenance.QueueBlobs.
	queuedBlobs []model.BlobRef
	// expiredBelow is the first generation whose deletion log is kept.
	expiredBelow model.Generation
	// editAnswer, if set, changes each answer of the index before it is returned.
	editAnswer func(results []indexquery.QueryResult, state *indexquery.State) error

	readCount, rowCount, confirmCount int
}

type testNode struct {
	id                    model.NodeID
	fs                    *vfs.MemFS
	store                 *blobstore.Store
	reconciler            *Reconciler
	epoch                 model.Epoch
	isUnreachable, isBusy bool
	areKeysErased         bool
	capacityBytes         int64
	// injectError, if set, fails operations of fs from the next start on.
	injectError errorfs.InjectorFunc
	// editPayload, if set, changes the bytes that the node sends to a peer.
	editPayload func([]byte)
}

// newFixture returns a cluster in which nodes 1 and 2 own every partition.
func newFixture(t require.TestingT, nodeCount int) *fixture {
	placementMap, err := ring.NewMap(testPartitionCount, testReplicaCount)
	require.NoError(t, err)
	f := &fixture{
		t: t, now: time.Unix(1e9, 0), source: rand.NewChaCha8([32]byte{}), placementMap: placementMap,
		state:    indexquery.State{Cluster: 7, Lineage: 1, Generation: 20, Floor: 20 - model.GenerationsPerGrace},
		settings: model.Settings{GCGrace: testGrace, CollectionEnabled: true},
		blobs:    map[model.BlobID]model.BlobRef{}, deletionLog: map[model.Generation][]model.BlobID{},
	}
	f.random = rand.New(f.source)
	for index := range nodeCount {
		f.nodes = append(f.nodes, &testNode{id: model.NodeID(index + 1), fs: vfs.NewCrashableMem()})
		f.startNode(f.nodes[index])
	}
	f.moveAll(1, 2)
	f.runFor(time.Second)
	return f
}

func (f *fixture) getNode(id model.NodeID) *testNode { return f.nodes[id-1] }

func (f *fixture) startNode(node *testNode) {
	var fs vfs.FS = node.fs
	if node.injectError != nil {
		fs = errorfs.Wrap(fs, node.injectError)
	}
	store, err := blobstore.Open(blobstore.Options{
		FS: fs, Directory: "data", ManualCommit: true, Random: f.source, CapacityBytes: node.capacityBytes,
		OnCorrupt: func(id model.BlobID) { node.reconciler.ReportCorruption(id) },
	})
	require.NoError(f.t, err)
	identity := store.GetIdentity()
	name := fmt.Sprint(node.id)
	f.changeMap(ring.Change{
		Register: []ring.Registration{
			{Disk: identity.DiskID, StartID: f.random.Uint64() | 1, Name: name, Address: name, Weight: 1},
		},
	})
	node.store, node.epoch = store, 0
	node.reconciler, err = New(Config{
		Store: store, Index: f, Peers: f, Keys: node,
		Clock: func() time.Time { return f.now }, Random: f.random, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	require.NoError(f.t, node.reconciler.JoinCluster(f.state, testPartitionCount))
}

// copyDisk returns what the node's disk would hold after a power loss now.
func (f *fixture) copyDisk(id model.NodeID) *vfs.MemFS {
	return f.getNode(id).fs.CrashClone(vfs.CrashCloneCfg{})
}

func (f *fixture) restartNode(id model.NodeID, disk *vfs.MemFS) {
	f.getNode(id).fs = disk
	f.startNode(f.getNode(id))
}

func (f *fixture) changeMap(change ring.Change) {
	_, err := f.Commit(context.Background(), indexcmd.Command{MapChange: &change})
	require.NoError(f.t, err)
}

func (f *fixture) move(partition model.PartitionID, owners ...model.NodeID) {
	move := ring.Move{Partition: partition, ChangedEpoch: f.placementMap.GetPartition(partition).ChangedEpoch}
	for _, owner := range owners {
		move.Owners = append(move.Owners, ring.Claim{Node: owner})
	}
	f.changeMap(ring.Change{Moves: []ring.Move{move}})
}

func (f *fixture) moveAll(owners ...model.NodeID) {
	for partition := range model.PartitionID(testPartitionCount) {
		f.move(partition, owners...)
	}
}

// writeOrphan stores a new blob on its owners and does not commit it.
func (f *fixture) writeOrphan(size int) model.BlobRef {
	var entropy [12]byte
	data := make([]byte, size)
	_, _ = f.source.Read(entropy[:])
	_, _ = f.source.Read(data)
	partition := model.PartitionID(f.random.IntN(testPartitionCount))
	ref := model.BlobRef{
		ID:   model.NewBlobID(f.state.Generation, partition, testPartitionCount, entropy),
		Size: uint32(size), CRC: model.ComputeCRC(data),
	}
	for _, owner := range f.placementMap.GetPartition(partition).Owners {
		f.storeBlob(owner.Node, blobstore.Blob{
			Ref: ref, Bucket: "photos", Key: ref.ID.String(), Descriptor: ref.ID[8:], Data: data,
		})
	}
	return ref
}

func (f *fixture) writeBlobs(count, size int) []model.BlobRef {
	refs := make([]model.BlobRef, count)
	for index := range refs {
		refs[index] = f.writeOrphan(size)
		f.blobs[refs[index].ID] = refs[index]
		f.state.Index++
	}
	return refs
}

func (f *fixture) purgeBlobs(refs ...model.BlobRef) {
	for _, ref := range refs {
		require.Less(f.t, ref.ID.GetGeneration(), f.state.Floor)
		delete(f.blobs, ref.ID)
		f.deletionLog[f.state.Generation] = append(f.deletionLog[f.state.Generation], ref.ID)
		f.state.Index++
	}
}

// corruptBlob flips a bit of the blob in the node's segment files.
func (f *fixture) corruptBlob(id model.NodeID, ref model.BlobRef) {
	node, data := f.getNode(id), make([]byte, ref.Size)
	require.NoError(f.t, node.store.Get(ref.ID, 0, data))
	f.corruptBytes(id, data)
}

// corruptBytes flips a bit of the first occurrence of data in each file of a node.
func (f *fixture) corruptBytes(id model.NodeID, data []byte) {
	node := f.getNode(id)
	names, err := node.fs.List("data")
	require.NoError(f.t, err)
	for _, name := range names {
		content, _ := node.fs.UnsafeGetFileDataBuffer("data/" + name)
		if offset := strings.Index(string(content), string(data)); offset >= 0 {
			content[offset] ^= 1
		}
	}
}

func (f *fixture) advanceGeneration() {
	f.state.Generation, f.state.Floor, f.state.Index = f.state.Generation+1, f.state.Floor+1, f.state.Index+1
}

// passGenerations advances the generation at the pace that testGrace implies.
func (f *fixture) passGenerations(count int) {
	for range count {
		f.advanceGeneration()
		f.runFor(testGrace / model.GenerationsPerGrace)
	}
}

func (f *fixture) passGrace() { f.passGenerations(model.GenerationsPerGrace + 2) }

func (f *fixture) sendHeartbeat(node *testNode) {
	reply := &wire.HeartbeatReply{State: f.state, Settings: f.settings}
	if node.epoch != f.placementMap.GetEpoch() {
		node.epoch = f.placementMap.GetEpoch()
		reply.Assignment = f.placementMap.BuildAssignment(f.placementMap.GetNode(node.id),
			f.placementMap.PartitionsAndSlots())
	}
	node.reconciler.ObserveHeartbeat(reply)
}

// runFor steps the reachable nodes, with a heartbeat before each step, while the clock advances.
func (f *fixture) runFor(duration time.Duration) {
	const maxStepsAtOneTime = 1000
	for end, stepCount := f.now.Add(duration), 0; f.now.Before(end); stepCount++ {
		delay := min(end.Sub(f.now), max(duration/64, 250*time.Millisecond))
		for _, node := range f.nodes {
			if !node.isUnreachable {
				f.sendHeartbeat(node)
				delay = min(delay, node.reconciler.Step(context.Background()))
			}
		}
		f.now = f.now.Add(delay)
		if delay > 0 {
			stepCount = 0
		}
		require.Less(f.t, stepCount, maxStepsAtOneTime, "a reconciler never rests")
	}
}

func (f *fixture) listIndexed(partition model.PartitionID) []model.BlobRef {
	var refs []model.BlobRef
	for _, id := range slices.SortedFunc(maps.Keys(f.blobs), model.BlobID.Compare) {
		if id.Partition(testPartitionCount) == partition {
			refs = append(refs, f.blobs[id])
		}
	}
	return refs
}

func (f *fixture) hasBlob(id model.NodeID, ref model.BlobRef) bool {
	_, err := f.getNode(id).store.Stat(ref.ID)
	return err == nil
}

// requireConverged checks that every owner is confirmed and that the disks hold exactly the
// indexed blobs of their partitions, intact and with their names.
func (f *fixture) requireConverged() {
	for partition := range f.placementMap.Partitions() {
		require.Equal(f.t, testReplicaCount, f.placementMap.CountConfirmedOwners(partition), "partition %+v", partition)
		require.Empty(f.t, partition.FormerOwners)
		for _, node := range f.nodes {
			var expected, stored []model.BlobRef
			if partition.IsHolder(node.id) {
				expected = f.listIndexed(partition.ID)
			}
			for _, entry := range node.store.List(partition.ID, model.BlobID{}, len(f.blobs)+1) {
				require.NoError(f.t, node.store.Verify(entry.Ref.ID))
				label, err := node.store.GetLabel(entry.Ref.ID)
				require.NoError(f.t, err)
				require.Equal(f.t, entry.Ref.ID.String(), label.Key)
				require.Equal(f.t, entry.Ref.ID[8:], label.Descriptor)
				stored = append(stored, entry.Ref)
			}
			require.Equal(f.t, expected, stored, "node %d, partition %d", node.id, partition.ID)
			require.Zero(f.t, node.reconciler.GetProgress().BacklogCount)
		}
	}
}

func (f *fixture) Commit(_ context.Context, command indexcmd.Command) (indexcmd.CommandResult, error) {
	if command.Maintenance != nil {
		f.queuedBlobs = append(f.queuedBlobs, command.Maintenance.QueueBlobs...)
		return indexcmd.CommandResult{}, nil
	}
	if command.MapChange.Confirm != nil {
		f.confirmCount++
	}
	var err error
	f.placementMap, err = f.placementMap.Apply(command.MapChange, ring.Environment{
		Format:           model.NewestFormat,
		IsPartitionEmpty: func(id model.PartitionID) bool { return len(f.listIndexed(id)) == 0 },
	})
	f.state.Epoch, f.state.Index = f.placementMap.GetEpoch(), f.state.Index+1
	return indexcmd.CommandResult{}, err
}

func (f *fixture) QueryAll(
	_ context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	f.readCount++
	results, state := make([]indexquery.QueryResult, len(queries)), f.state
	for index, query := range queries {
		switch {
		case query.Settings:
			results[index].Settings = new(f.settings)
		case query.MapSince != nil:
			results[index].Map = f.placementMap.DeltaSince(*query.MapSince)
		case query.DataKeys:
		case len(query.Stripes) > 0:
			results[index].Stripes = slices.Repeat([]*model.Stripe{f.stripe}, len(query.Stripes))
		case query.Partition != nil:
			results[index].Partition = f.readPartition(query.Partition)
		default:
			results[index].Deletions = f.readDeletions(query.Deletions)
		}
	}
	if f.editAnswer != nil {
		if err := f.editAnswer(results, &state); err != nil {
			return nil, indexquery.State{}, err
		}
	}
	return results, state, nil
}

func (f *fixture) readPartition(query *indexquery.PartitionQuery) *indexquery.PartitionPage {
	record := f.placementMap.GetPartition(query.Partition)
	page := &indexquery.PartitionPage{Record: *record}
	page.Holders, _ = f.placementMap.AppendReadOrder(nil, record)
	if query.IncludeOtherNodes {
		page.OtherNodes = f.placementMap.ListOtherNodes(record)
	}
	for _, ref := range f.listIndexed(query.Partition) {
		switch {
		case ref.ID.Compare(query.From) < 0:
			page.DigestBefore.Add(ref.ID, ref.Size)
		case len(page.Blobs) < query.Limit:
			page.Blobs = append(page.Blobs, ref)
		case page.Next == nil:
			page.Next = &ref.ID
		}
	}
	f.rowCount += len(page.Blobs)
	return page
}

// readDeletions returns short pages, so that every test covers paging.
func (f *fixture) readDeletions(query *indexquery.DeletionsQuery) *indexquery.DeletionPage {
	const pageSize = 16
	if query.Generation < f.expiredBelow {
		return &indexquery.DeletionPage{IsExpired: true}
	}
	ids := slices.DeleteFunc(slices.Clone(f.deletionLog[query.Generation]), func(id model.BlobID) bool {
		return !slices.Contains(query.Partitions, id.Partition(testPartitionCount)) ||
			(query.After != nil && id.Compare(*query.After) <= 0)
	})
	slices.SortFunc(ids, model.BlobID.Compare)
	return &indexquery.DeletionPage{Blobs: ids[:min(len(ids), pageSize)], IsTruncated: len(ids) > pageSize}
}

func (f *fixture) FetchAll(_ context.Context, startFetch func() *Fetch, deliver func(FetchOutcome)) {
	var fetches []*Fetch
	for fetch := startFetch(); fetch != nil; fetch = startFetch() {
		fetches = append(fetches, fetch)
	}
	for _, index := range f.random.Perm(len(fetches)) {
		request := fetches[index].Request
		node := f.getNode(f.placementMap.FindNodeByDisk(request.DiskID).ID)
		if node.isUnreachable {
			deliver(FetchOutcome{Fetch: fetches[index], Err: model.Errorf(model.CodeUnavailable, "connection refused")})
			continue
		}
		if node.isBusy {
			deliver(FetchOutcome{Fetch: fetches[index], Err: model.Errorf(model.CodeOverloaded, "busy")})
			continue
		}
		response, payload, err := ServeFetch(context.Background(), node.store, &request)
		if node.editPayload != nil {
			node.editPayload(payload.Bytes)
		}
		deliver(FetchOutcome{Fetch: fetches[index], Response: response, Payload: payload, Err: err})
	}
}

// storeBlob writes blob durably to the store of one node.
func (f *fixture) storeBlob(id model.NodeID, blob blobstore.Blob) {
	store, result := f.getNode(id).store, make(chan error, 1)
	store.PutAsync(blob, func(err error) { result <- err })
	store.CommitQueuedWrites()
	require.NoError(f.t, <-result)
}
