package blobstore

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

func readFileRange(t *testing.T, pages FileRange, length int) []byte {
	t.Helper()
	content := make([]byte, length)
	count, err := unix.Pread(int(pages.Descriptor), content, pages.Offset)
	require.NoError(t, err)
	return content[:count]
}

func findRange(store *Store, id model.BlobID, offset, length int) Range {
	found, _ := store.FindRange(id, offset, length)
	return found
}

func openCachedRange(t *testing.T, store *Store, blob Blob, offset, length int) (pages FileRange) {
	t.Helper()
	require.Eventually(t, func() (isCached bool) {
		requireStored(t, store, blob)
		pages, isCached = findRange(store, blob.Ref.ID, offset, length).TryOpenCached()
		return isCached
	}, time.Minute, time.Millisecond)
	return pages
}

func isRangeCached(store *Store, id model.BlobID, offset, length int) bool {
	pages, isCached := findRange(store, id, offset, length).TryOpenCached()
	if isCached {
		pages.Release()
	}
	return isCached
}

// evictBlobPages evicts the page with a blob's byte at offset, and the others of its 2 MiB of the file.
func evictBlobPages(t *testing.T, store *Store, id model.BlobID, offset int) {
	t.Helper()
	found := findRange(store, id, offset, 1)
	number, pages := found.entry.Segment, found.getExtent()
	reader, err := store.readers.acquire(number)
	require.NoError(t, err)
	defer reader.release()
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Fstatfs(int(reader.Fd()), &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs cannot evict pages")
	}
	require.Eventually(t, func() bool {
		uncached.EvictPages(reader.File, pages.Start, pages.End)
		return !isResident(reader.File, pages)
	}, time.Minute, time.Millisecond)
}

func TestRangeWithAnEvictedPageIsNeitherOpenedNorLoaded(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()})
	blob := putBlobs(t, store, newBlobGenerator(1), 1, 7<<20)[0]
	openCachedRange(t, store, blob, 0, len(blob.Data)).Release()

	evictBlobPages(t, store, blob.Ref.ID, 3<<20)
	require.False(t, isRangeCached(store, blob.Ref.ID, 0, len(blob.Data)))
	require.False(t, isRangeCached(store, blob.Ref.ID, 3<<20, 1))
}

func TestOnlyARepeatedMissFillsThePageCache(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()})
	blob := putBlobs(t, store, newBlobGenerator(1), 1, 200_000)[0]
	requireRead := func(offset, length int) {
		t.Helper()
		data := findRange(store, blob.Ref.ID, offset, length).TryReadUnverified()
		require.NotNil(t, data)
		defer data.Release()
		require.True(t, bytes.Equal(blob.Data[offset:][:length], data.Bytes), "%d bytes from %d", length, offset)
	}
	for _, offset := range []int{0, 1, 65_536, 199_999} {
		length := len(blob.Data) - offset
		evictBlobPages(t, store, blob.Ref.ID, offset)
		requireRead(offset, length)
		require.False(t, isRangeCached(store, blob.Ref.ID, offset, length), "after the first miss")
		requireRead(offset, length)
		require.True(t, isRangeCached(store, blob.Ref.ID, offset, length), "after the second miss")
	}
}

func TestUnverifiedReadNeedsNoDirectIO(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem(), Directory: "store"})
	blob := putBlobs(t, store, newBlobGenerator(1), 1, 200_000)[0]
	require.False(t, isRangeCached(store, blob.Ref.ID, 0, len(blob.Data)))
	require.True(t, bytes.Equal(blob.Data[7:], findRange(store, blob.Ref.ID, 7,
		len(blob.Data)-7).TryReadUnverified().Bytes))
}

func TestTryGetReturnsOnlyCachedAndVerifiedBytes(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()})
	blob := putBlobs(t, store, newBlobGenerator(1), 1, 200_000)[0]
	id, destination := blob.Ref.ID, make([]byte, 100)
	require.False(t, findRange(store, id, 70_000, 100).TryReadCached(destination), "the segment is not open")

	pages := openCachedRange(t, store, blob, 0, len(blob.Data))
	defer pages.Release()
	if _, err := readCachedPages(pages.reader.File, destination, pages.Offset); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("the file system has no RWF_NOWAIT")
	}
	requireStored(t, store, blob)
	require.True(t, findRange(store, id, 70_000, 100).TryReadCached(destination))
	require.Equal(t, blob.Data[70_000:][:100], destination)
	require.False(t, findRange(store, id, len(blob.Data)-1, 100).TryReadCached(destination))

	flipRecordByte(t, store, id, segment.HeaderSize+70_000)
	require.False(t, findRange(store, id, 70_000, 100).TryReadCached(destination))
	require.Zero(t, store.GetUsage().CorruptBlobs)
}

func TestUnverifiedReadsDeclineWhatGetMustExplain(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()})
	generator := newBlobGenerator(1)
	blob := putBlobs(t, store, generator, 1, 200_000)[0]
	requireDeclined := func(id model.BlobID, offset, length int) {
		t.Helper()
		require.False(t, isRangeCached(store, id, offset, length))
		require.Nil(t, findRange(store, id, offset, length).TryReadUnverified(), "first miss")
		require.Nil(t, findRange(store, id, offset, length).TryReadUnverified(), "repeated miss")
	}
	_, err := store.FindRange(generator.generateID(1), 0, 1)
	requireCode(t, model.CodeBlobMissing, err)
	_, err = store.FindRange(blob.Ref.ID, 1, len(blob.Data))
	requireCode(t, model.CodeInvalidArgument, err)

	flipRecordByte(t, store, blob.Ref.ID, segment.HeaderSize)
	_, err = readWholeBlob(store, blob)
	requireCode(t, model.CodeBlobCorrupt, err)
	requireDeclined(blob.Ref.ID, 0, len(blob.Data))

	truncated := putBlobs(t, store, generator, 1, 200_000)[0]
	e, err := store.findEntry(truncated.Ref.ID)
	require.NoError(t, err)
	require.NoError(t,
		unix.Truncate(store.directory.getPath(e.Segment.FormatFileName(segment.RecordSuffix)), int64(e.Offset)+100_000))
	requireDeclined(truncated.Ref.ID, 0, len(truncated.Data))
}

func TestFileRangeOutlivesACompaction(t *testing.T) {
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir(), minSegmentBytes: 1 << 20})
	store.directory.holesKeepSpace = true // Otherwise the erasure leaves no garbage to compact.
	blobs := putBlobs(t, store, newBlobGenerator(1), 128, 70_000)
	pages := openCachedRange(t, store, blobs[0], 10, 69_000)
	defer pages.Release()
	before, err := store.findEntry(blobs[0].Ref.ID)
	require.NoError(t, err)

	deleteAllButEvery(t, store, blobs, 2)
	runUntilDone(t, store.reclaimStep)
	_, err = store.directory.statSegment(before.Segment)
	require.True(t, isNotExist(err), "the segment was removed")
	require.True(t, bytes.Equal(blobs[0].Data[10:][:69_000], readFileRange(t, pages, 69_000)))
}
