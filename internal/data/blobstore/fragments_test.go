package blobstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestFragmentsAreListedInTheirSlotByGeneration(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		const group = 1000
		store, generator, slot := openStore(t, options), newBlobGenerator(1), model.GroupID(group).GetSlotPartition(0)
		var fragments []Blob
		for generation := range model.Generation(3) {
			fragment := generator.generateBlob(100)
			fragment.Ref.ID = model.NewStripeID(generation, group, [8]byte(fragment.Ref.ID[8:]))
			require.NoError(t, putBlob(store, fragment))
			fragments = append(fragments, fragment)
		}
		require.NoError(t, store.Close())

		store = openStore(t, options)
		requireStored(t, store, fragments...)
		require.Equal(t, []model.PartitionID{slot}, store.ListPartitions())
		require.Len(t, store.List(slot, model.FirstBlobID(1), 10), 2)
		require.EqualValues(t, 1, store.ComputeDigestBelow(slot, 1).Count)
	})
}
