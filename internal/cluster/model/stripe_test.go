package model_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestFragmentsLieInTheSlotsOfTheirGroup(t *testing.T) {
	const generation, group = 7, model.GroupID(model.MaxGroupCount - 1)
	firstSlots := map[int]bool{}
	for random := range byte(12) {
		stripe := model.Stripe{
			ID:         model.NewStripeID(generation, group, [8]byte{7: random}),
			Code:       model.StripeCode{DataCount: 7, ParityCount: 5},
			Members:    []model.BlobRef{{ID: model.BlobID{1}, Size: 5, CRC: 1}, {ID: model.BlobID{2}, Size: 9, CRC: 2}},
			ParityCRCs: make([]uint32, 5),
		}
		require.NoError(t, stripe.Validate())
		require.Len(t, slices.Collect(stripe.Fragments()), 7)
		require.InDelta(t, 1-14.0/63, stripe.GetPaddingFraction(), 1e-9)
		for slot := range 12 {
			shard := stripe.GetShard(slot)
			fragment := stripe.GetFragment(shard)
			require.Equal(t, group.GetSlotPartition(slot), fragment.ID.Partition(64))
			require.Equal(t, stripe.ID, fragment.ID.GetStripeID())
			require.EqualValues(t, []int{5, 9, 0, 0, 0, 0, 0, 9, 9, 9, 9, 9}[shard], fragment.Size)
			require.EqualValues(t, generation, fragment.ID.GetGeneration())
			require.Positive(t, fragment.ID.Compare(model.FirstBlobID(generation)))
			require.Negative(t, fragment.ID.Compare(model.FirstBlobID(generation+1)))
			require.Negative(t, fragment.ID.Compare(model.FirstBlobID(math.MaxUint32)))
			firstSlots[slot] = firstSlots[slot] || shard == 0
		}
	}
	require.NotContains(t, slices.Collect(maps.Values(firstSlots)), false)
}
