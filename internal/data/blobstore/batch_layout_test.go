package blobstore

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/catalog"
	"photostore/internal/data/segment"
)

func TestRenditionsAreErasedWithoutReadingOrWritingTheSegment(t *testing.T) {
	t.Parallel()
	var accessCount atomic.Int64
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isAccess := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileWriteAt
		if isAccess && strings.HasSuffix(op.Path, segment.RecordSuffix) {
			accessCount.Add(1)
		}
		return nil
	}))
	options, generator := Options{FS: fs, Directory: t.TempDir(), ManualCommit: true}, newBlobGenerator(1)
	store := openStore(t, options)
	var blobs []Blob
	for index := range 12 {
		blobs = append(blobs, generator.generateBlob([]int{14_000, 130_000, 350_000, 2_000_000}[index%4]))
		store.PutAsync(blobs[index], func(err error) { require.NoError(t, err) })
	}
	store.CommitQueuedWrites()
	if store.writer.directFile == nil {
		t.Skip("the file system has no direct I/O")
	}
	// The second round finds the isolated records in the index file.
	for _, deleted := range [][]Blob{{blobs[0], blobs[2], blobs[5], blobs[7]}, {blobs[4], blobs[9], blobs[11]}} {
		deleteBlobs(t, store, deleted)
		accessCount.Store(0)
		runUntilDone(t, store.EraseStep)
		require.Zero(t, accessCount.Load())
		requireErased(t, store, deleted...)
		require.NoError(t, store.Close())
		store = openStore(t, options)
	}
	requireStored(t, store, blobs[1], blobs[3], blobs[6], blobs[8], blobs[10])
}

func TestErasureKeepsTheNeighborsOfAPackedRecordAtAnAlignedOffset(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		store, generator := openStore(t, options), newBlobGenerator(2)
		first := generator.generateBlob(1)
		first.Data = make([]byte, pageSize-segment.HeaderSize-first.GetRecordSize()+1)
		first.Ref.Size, first.Ref.CRC = uint32(len(first.Data)), model.ComputeCRC(first.Data)
		require.Equal(t, pageSize, first.GetRecordSize()+segment.HeaderSize)
		require.NoError(t, putBlob(store, first))
		blobs := putBlobs(t, store, generator, 2, 100)
		deleteBlobs(t, store, blobs[:1])
		runUntilDone(t, store.EraseStep)
		requireErased(t, store, blobs[0])
		requireStored(t, store, first, blobs[1])
	})
}

// Release 0.2.0 aligned the data of a large record, and let its header and trailer share blocks.
func TestAlignedRecordThatSharesABlockIsNotIsolated(t *testing.T) {
	t.Parallel()
	const aligned = 2*pageSize - segment.HeaderSize
	areIsolated := func(offsets ...uint32) bool {
		var entries []segment.Entry
		for _, offset := range offsets {
			entries = append(entries, segment.NewEntry(model.BlobRef{Size: 100}, 0, segment.Address{Offset: offset}))
		}
		seg := catalog.Segment{RecordAlignment: pageSize}
		seg.AddPackedExtents(entries)
		padded := seg.GetPaddedExtent(entries[slices.Index(offsets, aligned)])
		for _, e := range entries {
			overlaps := int64(e.Offset) < padded.End && padded.Start < e.GetEndOffset()
			require.Equal(t, e.Offset == aligned, overlaps, "overlap of %v with the record at %d", padded, e.Offset)
		}
		return padded == segment.Extent{Start: pageSize, End: 3 * pageSize}
	}
	require.True(t, areIsolated(0, 200, aligned, 3*pageSize))
	require.False(t, areIsolated(pageSize-100, aligned))
	require.False(t, areIsolated(aligned, 3*pageSize-1))
}
