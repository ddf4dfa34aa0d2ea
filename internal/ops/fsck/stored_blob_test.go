package fsck

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// addLargeObjects commits objects with one replicated blob each that may enter a stripe.
func (c *fakeCluster) addLargeObjects(keys ...string) (blobs []model.BlobRef) {
	for _, key := range keys {
		c.addObject(key, 1)
		blob := &c.manifests[len(c.manifests)-1].Blobs[0]
		blob.Size = model.MinCodedSize
		blobs = append(blobs, *blob)
	}
	return blobs
}

// addStripe moves members from their replicas into a new stripe.
func (c *fakeCluster) addStripe(members []model.BlobRef) *model.Stripe {
	c.blobCount++
	stripe := &model.Stripe{
		ID:   model.NewStripeID(oldGeneration, 0, [8]byte{7: byte(c.blobCount)}),
		Code: testCode, Members: members, ParityCRCs: make([]uint32, testCode.ParityCount),
	}
	for _, member := range members {
		c.stripes[member.ID] = stripe
		delete(c.rows, member.ID)
		c.removeCopies(member.ID, 1, 2, 3)
	}
	for shard := range testCode.GetSlotCount() {
		if fragment := stripe.GetFragment(shard); fragment.Size > 0 {
			c.rows[fragment.ID] = true
			c.setFragmentState(stripe, shard, wire.CopyPresent)
		}
	}
	return stripe
}

func (c *fakeCluster) setFragmentState(stripe *model.Stripe, shard int, state wire.CopyState) {
	id := stripe.GetFragment(shard).ID
	owner := c.placementMap.LocateBlob(id).Owners[0].Node
	if c.copies[owner][id] = state; state == wire.CopyMissing {
		c.removeCopies(id, owner)
	}
}

func TestCodedBlobsAreClassifiedByTheirStripe(t *testing.T) {
	c := startFakeCluster(t)
	stripe := c.addStripe(c.addLargeObjects("first", "second"))
	requireCounts(t, c, 10, counts{objects: 2})

	c.setFragmentState(stripe, 3, wire.CopyCorrupt)
	requireCounts(t, c, 10, counts{objects: 2, underReplicated: 2, corrupt: 1})
	c.setFragmentState(stripe, 0, wire.CopyMissing)
	requireCounts(t, c, 10, counts{objects: 2, underReplicated: 2, corrupt: 1})

	// The second blob still has its own fragment.
	c.setFragmentState(stripe, 2, wire.CopyMissing)
	requireCounts(t, c, 10, counts{objects: 2, dangling: 1, underReplicated: 1, corrupt: 1})
	listLostKeys := func() (keys []string) {
		require.NoError(t, WalkLosses(t.Context(), c, func(int64) {}, func(losses Losses) error {
			for _, version := range losses.Versions {
				keys = append(keys, version.Object.Key)
			}
			return nil
		}))
		return keys
	}
	require.Equal(t, []string{"first"}, listLostKeys())

	// After a restore, a node that is no holder may have the parity.
	parity := stripe.GetFragment(2).ID
	c.copies[c.placementMap.LocateBlob(parity).Owners[0].Node%4+1][parity] = wire.CopyPresent
	require.Empty(t, listLostKeys())
}

func TestStripeWithFewMembersNeedsFewFragments(t *testing.T) {
	c := startFakeCluster(t)
	stripe := c.addStripe(c.addLargeObjects("only"))
	c.setFragmentState(stripe, 0, wire.CopyMissing)
	c.setFragmentState(stripe, 2, wire.CopyMissing)
	requireCounts(t, c, 10, counts{objects: 1, underReplicated: 1})
}

func TestDeepAuditReadsEachFragmentOnce(t *testing.T) {
	c := startFakeCluster(t)
	c.addStripe(c.addLargeObjects("first", "second"))
	damaged := c.addStripe(c.addLargeObjects("deleted", "survivor"))
	delete(c.stripes, damaged.Members[0].ID)
	c.manifests = slices.Delete(c.manifests, 2, 3)

	report, err := Run(t.Context(), c, Options{Deep: true})
	require.NoError(t, err)
	require.True(t, report.IsClean())
	require.EqualValues(t, 1, report.Pending, "the fragment of the deleted blob")
	require.Equal(t, slices.Repeat([]int{1}, 7), slices.Collect(maps.Values(c.deepCheckCounts)))
}

func TestBlobThatIsCodedDuringTheAuditIsNoFinding(t *testing.T) {
	c := startFakeCluster(t)
	blobs := c.addLargeObjects("first", "second")
	c.beforeCheck = func() { c.addStripe(blobs) }
	requireCounts(t, c, 10, counts{objects: 2})
}

func TestFragmentsThatTheIndexLacksAreOrphans(t *testing.T) {
	c := startFakeCluster(t)
	for group := range model.GroupID(2) { // The map lacks the second group.
		c.copies[1][model.NewStripeID(oldGeneration, group, [8]byte{})] = wire.CopyPresent
	}
	requireCounts(t, c, 10, counts{orphans: 2})
}
