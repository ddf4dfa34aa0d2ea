package reconcile

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

// newStripeFixture returns six nodes and one stripe of the code 3+2, whose slot s is on node s+1. Its members differ
// in size, and fragments is indexed by slot.
func newStripeFixture(t *testing.T) (f *fixture, fragments []model.BlobRef) {
	f, code := newFixture(t, 6), model.StripeCode{DataCount: 3, ParityCount: 2}
	f.changeMap(ring.Change{AddGroups: &ring.AddGroups{Count: 1, Code: code}})
	var members []model.BlobRef
	var contents [][]byte
	for _, size := range []int{300, 100, 200} {
		content := make([]byte, size)
		_, _ = f.source.Read(content)
		members = append(members, model.BlobRef{
			ID: model.BlobID{15: byte(size)}, Size: uint32(size), CRC: model.ComputeCRC(content),
		})
		contents = append(contents, content)
	}
	id := model.NewStripeID(f.state.Generation, 0, [8]byte{})
	stripe, shards, err := stripecode.Encode(id, code, members, contents)
	require.NoError(t, err)
	for slot, fragment := range slices.Collect(stripe.Fragments()) {
		owner, label := model.NodeID(slot+1), stripecode.EncodeLabel(stripe, stripecode.Label{Bucket: "photos"})
		f.move(fragment.ID.Partition(1), owner)
		f.storeBlob(owner,
			blobstore.Blob{Ref: fragment, Bucket: label.Bucket, Descriptor: label.Descriptor, Data: shards[slot]})
		f.blobs[fragment.ID], fragments = fragment, append(fragments, fragment)
	}
	f.stripe = stripe
	f.runFor(time.Second)
	return f, fragments
}

func (f *fixture) isSlotConfirmed(fragment model.BlobRef) bool {
	return f.placementMap.CountConfirmedOwners(f.placementMap.LocateBlob(fragment.ID)) == 1
}

func (f *fixture) deleteFragment(id model.NodeID, fragment model.BlobRef) {
	require.NoError(f.t, f.getNode(id).store.Delete(fragment.ID))
	f.getNode(id).reconciler.ReportCorruption(fragment.ID)
}

func TestFragmentIsDecodedWithoutAPeerThatSendsWrongBytes(t *testing.T) {
	for slot := range 5 {
		f, fragments := newStripeFixture(t)
		f.getNode(model.NodeID(slot + 1)).isUnreachable = true
		f.getNode(model.NodeID((slot+1)%5 + 1)).editPayload = func(payload []byte) { payload[0]++ }
		f.move(fragments[slot].ID.Partition(1), 6)
		f.runFor(5 * time.Second)
		require.True(t, f.isSlotConfirmed(fragments[slot]), "slot %d", slot)
		label, err := f.getNode(6).store.GetLabel(fragments[slot].ID)
		require.NoError(t, err)
		stripe, _, err := stripecode.DecodeLabel(stripecode.Label{Descriptor: label.Descriptor})
		require.NoError(t, err)
		require.Equal(t, f.stripe, stripe)
	}
}

func TestScrubbedFragmentIsDecodedAndKeepsItsLabel(t *testing.T) {
	f, fragments := newStripeFixture(t)
	f.corruptBlob(2, fragments[1])
	store := f.getNode(2).store
	for isDone := false; !isDone; {
		progress, err := store.ScrubStep()
		require.NoError(t, err)
		isDone = progress.Done
	}
	f.runFor(5 * time.Second)
	require.NoError(t, store.Verify(fragments[1].ID))
	require.True(t, f.isSlotConfirmed(fragments[1]))
	label, err := store.GetLabel(fragments[1].ID)
	require.NoError(t, err)
	require.Equal(t, "photos", label.Bucket)
}

func TestFragmentIsLostOnlyIfTooFewOthersExist(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		f, fragments := newStripeFixture(t)
		f.deleteFragment(1, fragments[0])
		f.deleteFragment(2, fragments[1])
		if f.getNode(3).isUnreachable = !isLost; isLost {
			f.deleteFragment(3, fragments[2])
		} else {
			f.changeMap(ring.Change{
				Health: []ring.HealthChange{{Node: 3, Incarnation: 1, Health: ring.Health{IsDown: true}}},
			})
		}
		f.runFor(time.Minute)
		require.False(t, f.isSlotConfirmed(fragments[0]))
		require.Equal(t, isLost, testutil.ToFloat64(f.getNode(1).reconciler.metrics.lostBlobs) > 0)

		f.getNode(3).isUnreachable = false
		f.runFor(time.Minute)
		require.Equal(t, !isLost, f.isSlotConfirmed(fragments[0]) && f.isSlotConfirmed(fragments[1]))
	}
}

func TestUndecodableStripeIsQueuedForARewrite(t *testing.T) {
	stopNode := func(health ring.Health) func(*fixture, model.BlobRef) {
		return func(f *fixture, _ model.BlobRef) {
			f.getNode(3).isUnreachable = true
			f.changeMap(ring.Change{Health: []ring.HealthChange{{Node: 3, Incarnation: 1, Health: health}}})
		}
	}
	for name, testCase := range map[string]struct {
		failThirdSlot func(*fixture, model.BlobRef)
		isQueued      bool
	}{
		"intact":      {func(*fixture, model.BlobRef) {}, false},
		"unreachable": {stopNode(ring.Health{}), false},
		"down":        {stopNode(ring.Health{IsDown: true}), false},
		"dead":        {stopNode(ring.Health{IsDown: true, IsDead: true}), true},
		"missing":     {func(f *fixture, fragment model.BlobRef) { f.deleteFragment(3, fragment) }, true},
	} {
		f, fragments := newStripeFixture(t)
		f.deleteFragment(1, fragments[0])
		f.deleteFragment(2, fragments[1])
		testCase.failThirdSlot(f, fragments[2])
		f.runFor(time.Minute)
		require.Equal(t, testCase.isQueued, slices.Contains(f.queuedBlobs, fragments[0]), name)
	}
}

func TestOnlyARewriteContinuesWithoutAnUnreadableMember(t *testing.T) {
	for _, isRewrite := range []bool{false, true} {
		f, _ := newStripeFixture(t)
		reconciler, code := f.getNode(6).reconciler, f.stripe.Code
		pages, _, err := reconciler.readPartitions(t.Context(), listSlots(0, code), false)
		require.NoError(t, err)
		next := &newStripe{
			members: slices.Clone(f.stripe.Members), formerStripes: slices.Repeat([]*model.Stripe{f.stripe}, 3),
		}
		for _, shard := range []int{0, 3, 4} {
			f.deleteFragment(model.NodeID(shard+1), f.stripe.GetFragment(shard))
		}
		reconciler.readMembers(t.Context(), []*newStripe{next}, pages)
		if !isRewrite {
			clear(next.formerStripes)
		}
		require.Error(t, reconciler.removeUnreadableMembers(next))
		require.Equal(t, []model.BlobID{f.stripe.Members[0].ID}, reconciler.encoding.unreadableBlobs)
		if !isRewrite {
			require.Empty(t, next.members)
			continue
		}
		require.NoError(t, next.encodeFragments(model.NewStripeID(f.state.Generation, 0, [8]byte{1}), code, pages))
		require.Equal(t, f.stripe.Members[1:], next.stripe.Members)
		require.Len(t, next.writes, 4)
	}
}

func TestStripeWithOneMemberAvoidsSlotsOfTheSameNode(t *testing.T) {
	f, fragments := newStripeFixture(t)
	f.move(fragments[1].ID.Partition(1), 1)
	f.move(fragments[2].ID.Partition(1), 1)
	reconciler, stripe := f.getNode(6).reconciler, *f.stripe
	pages, _, err := reconciler.readPartitions(t.Context(), listSlots(0, stripe.Code), false)
	require.NoError(t, err)
	stripe.Members = stripe.Members[:1]
	for range 20 {
		stripe.ID = reconciler.drawStripeID(1, &wire.StripeClaim{Code: stripe.Code}, stripe.Members, pages)
		var owners []model.NodeID
		for fragment := range stripe.Fragments() {
			owners = append(owners, f.placementMap.LocateBlob(fragment.ID).Owners[0].Node)
		}
		require.ElementsMatch(t, []model.NodeID{1, 4, 5}, owners)
	}
}
