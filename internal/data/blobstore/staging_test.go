package blobstore

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

func TestReusedStagingBufferHoldsTheLargestRecordAndLeaksNoBytes(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{Directory: t.TempDir()}), newBlobGenerator(0)
	largest := generator.generateBlob(model.MaxBlobSize)
	largest.Descriptor = bytes.Repeat([]byte{1}, model.MaxDescriptorSize)
	require.NoError(t, putBlob(store, largest))
	smaller := putBlobs(t, store, generator, 1, minDirectBytes)[0]
	requireStored(t, store, largest, smaller)

	last, _ := store.catalog.FindEntry(smaller.Ref.ID)
	content, err := os.ReadFile(store.directory.getPath(last.Segment.FormatFileName(segment.RecordSuffix)))
	require.NoError(t, err)
	require.Empty(t, bytes.Trim(content[last.GetEndOffset():], "\x00"), "the padding has bytes of an earlier write")
}

func TestBatchOfBorrowedAndCopiedBlobsSurvivesAScan(t *testing.T) {
	t.Parallel()
	options, generator := Options{Directory: t.TempDir(), ManualCommit: true}, newBlobGenerator(1)
	store := openStore(t, options)
	// This leaves bytes other than zero in the whole staging buffer.
	blobs := []Blob{moveBlobData(store, generator.generateBlob(model.MaxBlobSize), 1)}
	// The last 32 are the batch with the most padding.
	sizes := []int{minDirectBytes, 1, minDirectBytes + 1, 2 << 20, 5000, minDirectBytes + pageSize - segment.HeaderSize}
	for index, size := range slices.Concat(sizes, sizes, slices.Repeat([]int{minDirectBytes + pageSize}, 32)) {
		misalignment := 0
		if index%4 == 3 && index < 2*len(sizes) {
			misalignment = 8
		}
		blobs = append(blobs, moveBlobData(store, generator.generateBlob(size), misalignment))
	}
	for _, blob := range blobs {
		store.PutAsync(blob, func(err error) { require.NoError(t, err) })
	}
	store.CommitQueuedWrites()
	if store.writer.directFile == nil {
		t.Skip("the file system has no direct I/O")
	}
	borrowed, _ := store.catalog.FindEntry(blobs[1].Ref.ID)
	require.Zero(t, (borrowed.Offset+segment.HeaderSize)%pageSize, "the data does not start a page")
	entries := store.collectEntries(borrowed.Segment)
	require.Len(t, entries, len(blobs))
	content, err := os.ReadFile(store.directory.getPath(borrowed.Segment.FormatFileName(segment.RecordSuffix)))
	require.NoError(t, err)
	for _, gap := range segment.ListGaps(entries, int64(len(content))) {
		require.Empty(t, bytes.Trim(content[gap.Start:gap.End], "\x00"), "the padding has bytes of an earlier write")
	}

	require.NoError(t, store.Close())
	require.NoError(t, os.Remove(store.directory.getPath(borrowed.Segment.FormatFileName(segment.IndexSuffix))))
	requireStored(t, openStore(t, options), blobs...)
}

// moveBlobData returns blob with its data at misalignment bytes after an address that suits direct I/O.
func moveBlobData(store *Store, blob Blob, misalignment int) Blob {
	memory := store.directory.geometry.GetAlignedBuffer(int64(misalignment + len(blob.Data))).Bytes
	blob.Data = append(memory[misalignment:misalignment], blob.Data...)
	return blob
}
