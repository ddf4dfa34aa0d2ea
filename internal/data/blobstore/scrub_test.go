package blobstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestScrubOfASmallStoreEndsDespiteRestarts(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.NewMem()}
	store := openStore(t, options)
	blobs := putBlobs(t, store, newBlobGenerator(1), 40, 5000)
	flipRecordByte(t, store, blobs[len(blobs)-1].Ref.ID, 1000)
	for range blobs {
		// The first step of a pass only finds the first segment.
		for range 2 {
			_, err := store.ScrubStep()
			require.NoError(t, err)
		}
		require.NoError(t, store.Close())
		store = openStore(t, options)
	}
	require.EqualValues(t, 1, store.GetUsage().CorruptBlobs)
}

func TestScrubPassEndsWhileWritesOutrunIt(t *testing.T) {
	t.Parallel()
	options, generator := Options{FS: vfs.NewMem(), minSegmentBytes: 64 << 10}, newBlobGenerator(1)
	store := openStore(t, options)
	const oldBlobCount = 40
	oldBlobs := putBlobs(t, store, generator, oldBlobCount, 5000)
	flipRecordByte(t, store, oldBlobs[oldBlobCount-1].Ref.ID, 1000)
	for stepCount := 0; ; stepCount++ {
		require.Less(t, stepCount, 2*oldBlobCount, "the pass follows the writer")
		progress, err := store.ScrubStep()
		require.NoError(t, err)
		if progress.Done {
			break
		}
		putBlobs(t, store, generator, 32, 5000)
		if stepCount%2 == 1 {
			require.NoError(t, store.Close())
			store = openStore(t, options)
		}
	}
	require.EqualValues(t, 1, store.GetUsage().CorruptBlobs)
}
