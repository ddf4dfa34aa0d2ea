package objects

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// repeatBlob returns a newly decoded manifest that has the one blob of source count times.
func repeatBlob(source *model.Object, count int) *model.Object {
	return &model.Object{
		Size: source.Size * int64(count), Blobs: slices.Repeat(source.Blobs, count),
		Seals: slices.Repeat(source.Seals, count), Parts: make([]model.PartSummary, count),
	}
}

func TestReadersOfOneObjectShareItsManifest(t *testing.T) {
	store, _ := newTestStore(t)
	source, manifests := putBytes(t, store, []byte("part")), &store.memory.manifests
	var readers []*Reader
	for _, count := range []int{3000, 3000, 3001} {
		reader, err := store.OpenReader(t.Context(), repeatBlob(source, count), 0, 1)
		require.NoError(t, err)
		require.Len(t, reader.GetObject().Blobs, count)
		require.Nil(t, reader.GetObject().Parts)
		readers = append(readers, reader)
	}
	require.Same(t, &readers[0].GetObject().Blobs[0], &readers[1].GetObject().Blobs[0])
	usedBytes := manifests.gate.GetUtilization() * float64(manifests.gate.GetCapacity())
	require.InDelta(t, 6001*manifestBytesPerBlob, usedBytes, 1)
	for _, reader := range readers {
		require.NoError(t, reader.Close())
		require.NoError(t, reader.Close())
	}
	require.Zero(t, manifests.gate.GetUtilization())
	require.Empty(t, manifests.manifests)
}

func TestReaderOfAFurtherManifestNeedsMemory(t *testing.T) {
	store, _ := newTestStore(t)
	source, gate := putBytes(t, store, []byte("part")), store.memory.manifests.gate
	first, err := store.OpenReader(t.Context(), repeatBlob(source, model.MaxBlobsPerObject), 0, 1)
	require.NoError(t, err)
	defer first.Close()
	gate.SetCapacity(model.MaxBlobsPerObject * manifestBytesPerBlob)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = store.memory.manifests.acquire(canceled, repeatBlob(source, 3000))
	require.Error(t, err)
	requireRange(t, store, repeatBlob(source, model.MaxBlobsPerObject), 0, []byte("partpart"))
	requireRange(t, store, repeatBlob(source, maxUnmeteredBlobCount), 0, []byte("partpart"))
}
