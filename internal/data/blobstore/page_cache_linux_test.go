package blobstore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/model"
)

func readFileRange(t *testing.T, pages FileRange, length int) []byte {
	t.Helper()
	content := make([]byte, length)
	count, err := unix.Pread(int(pages.Descriptor), content, pages.Offset)
	require.NoError(t, err)
	return content[:count]
}

func TestTryGetReturnsOnlyCachedAndVerifiedBytes(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()})
	blob := putBlobs(t, store, newBlobGenerator(1), 1, 200_000)[0]
	id, destination := blob.Ref.ID, make([]byte, 100)
	require.False(t, store.TryGet(id, 70_000, destination), "the segment is not open")

	pages, isLoaded := store.TryLoadRange(id, 0, len(blob.Data))
	require.True(t, isLoaded)
	defer pages.Release()
	if _, err := readCachedPages(pages.reader.File, destination, pages.Offset); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("the file system has no RWF_NOWAIT")
	}
	requireStored(t, store, blob)
	require.True(t, store.TryGet(id, 70_000, destination))
	require.Equal(t, blob.Data[70_000:][:100], destination)
	require.False(t, store.TryGet(id, len(blob.Data)-1, destination))

	flipRecordByte(t, store, id, headerSize+70_000)
	require.False(t, store.TryGet(id, 70_000, destination))
	require.Zero(t, store.GetUsage().CorruptBlobs)
}

func TestTryLoadRangeDeclinesWhatGetMustExplain(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()})
	generator := newBlobGenerator(1)
	blob := putBlobs(t, store, generator, 1, 200_000)[0]
	requireDeclined := func(id model.BlobID, offset, length int) {
		t.Helper()
		_, isLoaded := store.TryLoadRange(id, offset, length)
		require.False(t, isLoaded)
	}
	requireDeclined(generator.generateID(1), 0, 1)
	requireDeclined(blob.Ref.ID, 1, len(blob.Data))

	flipRecordByte(t, store, blob.Ref.ID, headerSize)
	_, err := readWholeBlob(store, blob)
	requireCode(t, model.CodeBlobCorrupt, err)
	requireDeclined(blob.Ref.ID, 0, len(blob.Data))

	truncated := putBlobs(t, store, generator, 1, 200_000)[0]
	e, err := store.findEntry(truncated.Ref.ID)
	require.NoError(t, err)
	require.NoError(t,
		unix.Truncate(store.directory.getPath(e.segment.formatFileName(segmentSuffix)), int64(e.offset)+199_999))
	requireDeclined(truncated.Ref.ID, 0, len(truncated.Data))
}

func TestFileRangeOutlivesACompaction(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir(), minSegmentBytes: 1 << 20})
	blobs := putBlobs(t, store, newBlobGenerator(1), 128, 70_000)
	pages, isLoaded := store.TryLoadRange(blobs[0].Ref.ID, 10, 69_000)
	require.True(t, isLoaded)
	defer pages.Release()
	before, err := store.findEntry(blobs[0].Ref.ID)
	require.NoError(t, err)

	deleteAllButEvery(t, store, blobs, 2)
	runUntilDone(t, store.CompactStep)
	_, err = store.directory.statSegment(before.segment)
	require.True(t, isNotExist(err), "the segment was removed")
	require.True(t, bytes.Equal(blobs[0].Data[10:][:69_000], readFileRange(t, pages, 69_000)))
}
