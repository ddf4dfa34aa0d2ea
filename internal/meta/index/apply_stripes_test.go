package index

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/meta/index/indextest"
)

const testGroupCount = 2

var testCode = model.StripeCode{DataCount: 3, ParityCount: 2}

// stripeFixture has testGroupCount groups, whose slot i is on node i + 1.
type stripeFixture struct {
	*fixture
	bucket model.BucketID
}

func newStripeFixture(t *testing.T, seed uint64) *stripeFixture {
	f := &stripeFixture{fixture: newFixture(t, seed)}
	f.bucket = f.createBucket(model.Bucket{Name: "photos"})
	f.changeMap(ring.Change{Register: ringtest.NewRegistrations(2, testCode.GetSlotCount())})
	f.changeMap(ring.Change{AddGroups: &ring.AddGroups{Count: testGroupCount, Code: testCode}})
	for group := range f.GetMap().Groups() {
		for position, slot := range group.Slots {
			f.moveSlot(slot.ID, model.NodeID(position+1))
		}
	}
	return f
}

func (f *stripeFixture) changeMap(change ring.Change) {
	f.requireCommit(indexcmd.Command{MapChange: &change})
}

func (f *stripeFixture) moveSlot(slot model.PartitionID, owner model.NodeID) {
	f.changeMap(ring.Change{Moves: []ring.Move{ringtest.NewMove(f.GetMap(), slot, owner)}})
}

func (f *stripeFixture) buildLargePut(key string, size int) indexcmd.Command {
	command := f.buildPut(f.bucket, key)
	command.PutObject.Object.Size, command.PutObject.Object.Blobs[0].Size = int64(size), uint32(size)
	return command
}

func (f *stripeFixture) queueBlobs(blobs ...model.BlobRef) {
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{QueueBlobs: blobs}})
}

// putQueuedBlobs stores the keys "0" and so on, and queues their blobs.
func (f *stripeFixture) putQueuedBlobs(count int) (blobs []model.BlobRef) {
	for number := range count {
		command := f.buildLargePut(fmt.Sprint(number), model.MinCodedSize+number)
		f.requireCommit(command)
		blobs = append(blobs, command.PutObject.Object.Blobs[0])
	}
	f.queueBlobs(blobs...)
	return blobs
}

func (f *stripeFixture) buildStripe(members ...model.BlobRef) indexcmd.Command {
	random := [8]byte(binary.BigEndian.AppendUint64(nil, f.random.Uint64()))
	added := &indexcmd.AddStripe{Placement: indexcmd.PlacementProof{Epoch: f.GetState().Epoch}, Stripe: model.Stripe{
		ID:   model.NewStripeID(f.GetState().Generation, model.GroupID(f.random.IntN(testGroupCount)), random),
		Code: testCode, Members: slices.Clone(members), ParityCRCs: []uint32{f.random.Uint32(), f.random.Uint32()},
	}}
	for fragment := range added.Stripe.Fragments() {
		node := f.GetMap().GetNode(f.GetMap().LocateBlob(fragment.ID).Owners[0].Node)
		added.Placement.Acks = append(added.Placement.Acks, model.Ack{Node: node.ID, Incarnation: node.Incarnation})
	}
	return indexcmd.Command{AddStripe: added}
}

func (f *stripeFixture) readQueue() (all indexquery.CodingPage) {
	for from := new(model.BlobRef); from != nil; {
		page := f.query(indexquery.Query{Coding: &indexquery.CodingQuery{From: *from, Limit: 2}}).Coding
		all.Blobs, all.Counts, all.OldestDamage = append(all.Blobs, page.Blobs...), page.Counts, page.OldestDamage
		all.OldestDamageAge = page.OldestDamageAge
		from = page.Next
	}
	return all
}

func (f *stripeFixture) findStripe(id model.BlobID) *model.Stripe {
	return f.query(indexquery.Query{Stripes: []model.BlobID{id}}).Stripes[0]
}

// listFragments reads every slot in small pages, and checks the digest before each.
func (f *stripeFixture) listFragments() (fragments []model.BlobRef) {
	for group := range f.GetMap().Groups() {
		for _, slot := range group.Slots {
			var digest model.Digest
			for from := new(model.BlobID); from != nil; {
				page := f.query(indexquery.Query{Partition: &indexquery.PartitionQuery{
					Partition: slot.ID, From: *from, Limit: 2, IncludeDigest: true,
				}}).Partition
				require.Equal(f, digest, page.DigestBefore)
				for _, fragment := range page.Blobs {
					require.Equal(f, slot.ID, fragment.ID.Partition(testPartitionCount))
					digest.Add(fragment.ID, fragment.Size)
				}
				fragments, from = append(fragments, page.Blobs...), page.Next
			}
		}
	}
	return fragments
}

// readDeletionLog reads one generation in small pages.
func (f *stripeFixture) readDeletionLog(generation model.Generation) (ids []model.BlobID) {
	query := indexquery.DeletionsQuery{Generation: generation, Limit: 3}
	for partition := range f.GetMap().PartitionsAndSlots() {
		query.Partitions = append(query.Partitions, partition.ID)
	}
	for {
		page := f.query(indexquery.Query{Deletions: &query}).Deletions
		if ids = append(ids, page.Blobs...); !page.IsTruncated {
			return ids
		}
		query.After = &ids[len(ids)-1]
	}
}

func TestStripeReplacesTheReplicasOfItsMembers(t *testing.T) {
	f := newStripeFixture(t, 1)
	blobs := f.putQueuedBlobs(3)
	require.Nil(t, f.findStripe(blobs[0].ID))
	command := f.buildStripe(blobs...)
	f.requireCommit(command)
	stripe := &command.AddStripe.Stripe
	require.Equal(t, stripe, f.findStripe(blobs[2].ID))
	require.Equal(t, stripe, f.findStripe(stripe.GetFragment(4).ID))
	require.Empty(t, f.listBlobs())
	require.ElementsMatch(t, slices.Collect(stripe.Fragments()), f.listFragments())
	require.ElementsMatch(t, []model.BlobID{blobs[0].ID, blobs[1].ID, blobs[2].ID}, f.readDeletionLog(0))
	require.Equal(t, indexquery.CodingPage{Counts: indexquery.CodingCounts{Stripes: 1}}, f.readQueue())
	require.EqualValues(t, 1, f.ListGroupDigests()[stripe.ID.GetGroup()].Count)
	require.Equal(t, blobs[:1], f.resolveObject("photos", "0", model.LatestVersion).Blobs)
	require.NoError(t, indextest.Audit(f.Index))

	// The data nodes delete the replicas of a coded blob, so its ID must not return (invariant I2).
	repeated := f.buildLargePut("other", int(blobs[0].Size))
	repeated.PutObject.Object.Blobs[0] = blobs[0]
	f.requireRejection(model.CodeInvalidRequest, repeated)
	repeated.PutObject.Object.Blobs[0].ID = stripe.ID
	f.requireRejection(model.CodeStalePlacement, repeated)
	f.requireRejection(model.CodeInvalidRequest, command)
	f.requireRejection(model.CodePreconditionFailed, f.buildStripe(blobs...))
}

func TestStripeIsRefusedUnlessEveryFragmentIsSafe(t *testing.T) {
	slot := func(added *indexcmd.AddStripe, shard int) model.PartitionID {
		return added.Stripe.GetFragment(shard).ID.Partition(testPartitionCount)
	}
	for name, testCase := range map[string]struct {
		spoil    func(f *stripeFixture, added *indexcmd.AddStripe)
		expected string
	}{
		"missing acknowledgement": {func(_ *stripeFixture, added *indexcmd.AddStripe) {
			added.Placement.Acks = added.Placement.Acks[:4]
		}, "4 acknowledgements for 5 fragments"},
		"exchanged owners": {func(_ *stripeFixture, added *indexcmd.AddStripe) {
			slices.Reverse(added.Placement.Acks)
		}, "no acknowledgement from"},
		"restarted owner": {func(f *stripeFixture, _ *indexcmd.AddStripe) {
			restarted := ringtest.NewRegistration(2)
			restarted.StartID++
			f.changeMap(ring.Change{Register: []ring.Registration{restarted}})
		}, "no acknowledgement from incarnation 2"},
		"reported loss": {func(f *stripeFixture, added *indexcmd.AddStripe) {
			loss := &ring.Loss{Node: added.Placement.Acks[4].Node, Partitions: []model.PartitionID{slot(added, 4)}}
			f.changeMap(ring.Change{Loss: loss})
		}, "accepts epochs"},
		"less safe than the replicas": {func(f *stripeFixture, added *indexcmd.AddStripe) {
			f.changeMap(ring.Change{SetReplicaCount: new(3)})
			added.Placement.Acks[4] = added.Placement.Acks[3]
			f.moveSlot(slot(added, 4), added.Placement.Acks[3].Node)
			added.Placement.Epoch = f.GetState().Epoch
		}, "would not survive the loss of 2"},
		"below the floor": {func(f *stripeFixture, _ *indexcmd.AddStripe) { f.passGracePeriod() }, "has generation 0"},
		"unknown group": {func(_ *stripeFixture, added *indexcmd.AddStripe) {
			added.Stripe.ID = model.NewStripeID(0, testGroupCount, [8]byte{})
		}, "no stripe group 2"},
		"other code": {func(_ *stripeFixture, added *indexcmd.AddStripe) { added.Stripe.Code.DataCount++ }, "code 4+2"},
		"other content": {func(_ *stripeFixture, added *indexcmd.AddStripe) {
			added.Stripe.Members[1].CRC++
		}, "not in the coding queue"},
		"repeated member": {func(_ *stripeFixture, added *indexcmd.AddStripe) {
			added.Stripe.Members[1] = added.Stripe.Members[0]
		}, "is repeated"},
	} {
		f := newStripeFixture(t, 1)
		blobs := f.putQueuedBlobs(3)
		command := f.buildStripe(blobs...)
		testCase.spoil(f, command.AddStripe)
		require.ErrorContains(t, f.commit(command).Error, testCase.expected, name)
		require.ElementsMatch(t, blobs, f.listBlobs(), name)
		require.NoError(t, indextest.Audit(f.Index), name)
	}
	older := newFixtureWithFormat(t, 1, model.Format5)
	older.requireRejection(model.CodeInvalidRequest, indexcmd.Command{AddStripe: &indexcmd.AddStripe{}})
}

func TestDeletedMemberKeepsItsFragmentUntilTheOthersHaveLeft(t *testing.T) {
	f := newStripeFixture(t, 1)
	blobs := f.putQueuedBlobs(3)
	first := f.buildStripe(blobs...)
	f.requireCommit(first)
	stripeQuery := indexquery.Query{Stripes: []model.BlobID{blobs[2].ID}}
	require.Equal(t, []uint8{0}, f.query(stripeQuery).FirstLiveShards)
	f.requireCommit(buildDelete(f.bucket, "0", model.LatestVersion))
	require.Nil(t, f.readQueue().OldestDamage)
	f.passGracePeriod()
	f.passGracePeriod()
	require.Nil(t, f.findStripe(blobs[0].ID))
	require.Equal(t, []uint8{1}, f.query(stripeQuery).FirstLiveShards)
	require.Len(t, f.listFragments(), 5)
	require.NotNil(t, f.readQueue().OldestDamage)
	age := f.readQueue().OldestDamageAge
	f.passGracePeriod()
	require.InDelta(t, age+testGrace+3*time.Second, f.readQueue().OldestDamageAge, float64(time.Second))
	require.Equal(t, indexquery.CodingCounts{QueuedBlobs: 2, Stripes: 1, DamagedStripes: 1}, f.readQueue().Counts)
	f.requireRejection(model.CodePreconditionFailed, f.buildStripe(blobs...))

	second := f.buildStripe(blobs[1:]...)
	f.requireCommit(second)
	require.Len(t, f.listFragments(), 5+4)
	f.passGracePeriod()
	require.ElementsMatch(t, slices.Collect(second.AddStripe.Stripe.Fragments()), f.listFragments())
	require.Nil(t, f.readQueue().OldestDamage)
	require.Equal(t, indexquery.ReasonPadding, f.readQueue().Blobs[0].Reason)
	require.NoError(t, indextest.Audit(f.Index))
}

// The model is a disk that stores what each command acknowledges, and deletes what the deletion log names.
func TestStripesKeepLiveBlobsAndLoseDeletedOnes(t *testing.T) {
	for seed := range uint64(12) {
		f := newStripeFixture(t, seed)
		live, disk, stripes := map[string]model.BlobRef{}, map[model.BlobID]bool{}, map[model.BlobID]model.Stripe{}
		var delayed []indexcmd.Command
		commitStripe := func(command indexcmd.Command) {
			if stripe := command.AddStripe.Stripe; f.commit(command).Error == nil {
				require.NotContains(t, stripes, stripe.ID)
				stripes[stripe.ID] = stripe
				for fragment := range stripe.Fragments() {
					disk[fragment.ID] = true
				}
			}
		}
		planStripe := func(queue []indexquery.QueuedBlob) indexcmd.Command {
			var members []model.BlobRef
			for _, queued := range queue[:min(len(queue), int(testCode.DataCount))] {
				members = append(members, queued.Blob)
			}
			return f.buildStripe(members...)
		}
		var nextGeneration model.Generation
		collectAndCheck := func() {
			for ; nextGeneration < f.GetState().Generation; nextGeneration++ {
				for _, id := range f.readDeletionLog(nextGeneration) {
					delete(disk, id)
				}
			}
			for key, blob := range live {
				needed := []model.BlobRef{blob}
				if stripe := f.findStripe(blob.ID); stripe != nil {
					needed = slices.Collect(stripe.Fragments())
				}
				require.False(t, slices.ContainsFunc(needed, func(ref model.BlobRef) bool { return !disk[ref.ID] }),
					"seed %d: the disk lacks a part of key %s", seed, key)
			}
			require.NoError(t, indextest.Audit(f.Index), "seed %d", seed)
		}
		for step := range 250 {
			key, queue := fmt.Sprint(f.random.IntN(20)), f.readQueue().Blobs
			switch choice := f.random.IntN(10); {
			case choice < 3:
				command := f.buildLargePut(key, model.MinCodedSize*(9+f.random.IntN(4))/10)
				f.requireCommit(command)
				live[key] = command.PutObject.Object.Blobs[0]
				disk[live[key].ID] = true
				f.queueBlobs(live[key], live[fmt.Sprint(step%40)])
			case choice < 4:
				f.requireCommit(buildDelete(f.bucket, key, model.LatestVersion))
				delete(live, key)
			case choice < 7 && len(queue) > 0:
				delayed = append(delayed, planStripe(queue[f.random.IntN(len(queue)):]))
				commitStripe(delayed[max(0, len(delayed)-1-f.random.IntN(2))])
			case choice < 8 && len(delayed) > 0:
				commitStripe(delayed[f.random.IntN(len(delayed))])
			default:
				f.advanceTime(time.Second, time.Second)
				collectAndCheck()
			}
		}
		f.passGracePeriod()
		for queue := f.readQueue().Blobs; len(queue) > 0; queue = queue[min(len(queue), int(testCode.DataCount)):] {
			commitStripe(planStripe(queue))
		}
		f.passGracePeriod()
		f.passGracePeriod()
		collectAndCheck()
		require.Nil(t, f.readQueue().OldestDamage)
		liveBlobs, fragments := slices.Collect(maps.Values(live)), f.listFragments()
		require.Len(t, disk, len(f.listBlobs())+len(fragments))
		require.NotEmpty(t, fragments)
		for _, fragment := range fragments {
			require.Subset(t, liveBlobs, stripes[fragment.ID.GetStripeID()].Members)
		}
		f.replayWithFaults(replayVariant{})
	}
}

func TestStripesSurviveARestart(t *testing.T) {
	f := newStripeFixture(t, 1)
	blobs := f.putQueuedBlobs(4)
	f.requireCommit(f.buildStripe(blobs[:3]...))
	digests, fragments := f.ListGroupDigests(), f.listFragments()
	f.restart()
	require.Equal(t, digests, f.ListGroupDigests())
	require.Equal(t, fragments, f.listFragments())
	require.Len(t, f.readQueue().Blobs, 1)
	repeated := f.buildLargePut("other", int(blobs[0].Size))
	repeated.PutObject.Object.Blobs[0] = blobs[0]
	f.requireRejection(model.CodeInvalidRequest, repeated)

	unknown := f.query(indexquery.Query{Partition: &indexquery.PartitionQuery{
		Partition: model.GroupID(testGroupCount).GetSlotPartition(0), From: model.FirstBlobID(math.MaxUint32), Limit: 1,
	}})
	require.Nil(t, unknown.Error)
	require.Empty(t, unknown.Partition.Record.Owners)
}

func TestStripesAreListedByDamageAndByGroup(t *testing.T) {
	f := newStripeFixture(t, 1)
	blobs := f.putQueuedBlobs(6)
	intact, damaged := f.buildStripe(blobs[:3]...), f.buildStripe(blobs[3:]...)
	f.requireCommit(intact)
	f.requireCommit(damaged)
	f.queueBlobs(blobs[3])
	f.requireCommit(f.buildStripe(blobs[3]))
	id := damaged.AddStripe.Stripe.ID
	expected := indexquery.ListedStripe{ID: id, LiveMembers: blobs[4:], DamagedIn: new(f.GetState().Generation)}

	position := indexquery.DamagePosition{Generation: *expected.DamagedIn, Stripe: id}
	query := &indexquery.CodingQuery{DamagedFrom: &position, GroupFrom: &id}
	page := f.query(indexquery.Query{Coding: query}).Coding
	require.Equal(t, []indexquery.ListedStripe{expected}, page.DamagedStripes)
	require.Equal(t, expected, page.GroupStripes[0])

	position.Generation++
	var listed []indexquery.ListedStripe
	for group := range model.GroupID(testGroupCount) {
		query.GroupFrom = new(model.NewStripeID(0, group, [8]byte{}))
		page = f.query(indexquery.Query{Coding: query}).Coding
		require.Empty(t, page.DamagedStripes)
		listed = append(listed, page.GroupStripes...)
	}
	require.Len(t, listed, 3)
	require.Contains(t, listed, indexquery.ListedStripe{ID: intact.AddStripe.Stripe.ID, LiveMembers: blobs[:3]})
}

func TestQueuedFragmentRewritesOnlyItsOwnStripe(t *testing.T) {
	f := newStripeFixture(t, 1)
	blobs := f.putQueuedBlobs(3)
	first := f.buildStripe(blobs...)
	f.requireCommit(first)
	parity := first.AddStripe.Stripe.GetFragment(4)
	f.queueBlobs(parity)
	require.Equal(t, indexquery.CodingCounts{QueuedBlobs: 3, Stripes: 1, DamagedStripes: 1}, f.readQueue().Counts)

	f.requireCommit(f.buildStripe(blobs...))
	f.queueBlobs(parity)
	require.Equal(t, indexquery.CodingCounts{Stripes: 2, DamagedStripes: 1}, f.readQueue().Counts)
	f.passGracePeriod()
	f.queueBlobs(parity)
	require.Equal(t, indexquery.CodingCounts{Stripes: 1}, f.readQueue().Counts)
	require.NoError(t, indextest.Audit(f.Index))
}
