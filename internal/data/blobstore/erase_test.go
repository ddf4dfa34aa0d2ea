package blobstore

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// requireErased checks that no file holds the start, the middle or the end of a blob, or its label.
func requireErased(t *testing.T, store *Store, blobs ...Blob) {
	t.Helper()
	const pieceSize = 16
	names, err := store.directory.fs.List(store.directory.path)
	require.NoError(t, err)
	for _, name := range names {
		content, err := store.directory.readFile(name, nil)
		require.NoError(t, err)
		for _, blob := range blobs {
			size := len(blob.Data)
			pieces := [][]byte{
				blob.Data[:pieceSize], blob.Data[size/2:][:pieceSize], blob.Data[size-pieceSize:], []byte(blob.Key),
			}
			for index, piece := range append(pieces, blob.Descriptor) {
				require.False(t, len(piece) > 0 && bytes.Contains(content, piece),
					"%s holds piece %d of a blob of %d bytes", name, index, size)
			}
		}
	}
}

// putMixedBlobs stores blobs of several sizes, with too few in deletable to trigger any copying.
func putMixedBlobs(t *testing.T, store *Store) (kept, deletable []Blob) {
	t.Helper()
	generator := newBlobGenerator(1)
	for _, size := range []int{40, 5000, 30_000, minHoleBytes, 600_001} {
		blobs := putBlobs(t, store, generator, 8, size)
		kept, deletable = slices.Concat(kept, blobs[:3], blobs[5:]), append(deletable, blobs[3:5]...)
	}
	return kept, deletable
}

func deleteBlobs(t *testing.T, store *Store, blobs []Blob) {
	t.Helper()
	for _, blob := range blobs {
		require.NoError(t, store.Delete(blob.Ref.ID))
	}
}

func TestDeletedBlobsLeaveNoBytesInAnyFile(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		store := openStore(t, options)
		kept, deleted := putMixedBlobs(t, store)
		deleteBlobs(t, store, deleted)
		require.Zero(t, runUntilDone(t, store.reclaimStep), "nothing is copied")
		requireErased(t, store, deleted...)
		requireStored(t, store, append(kept, putBlobs(t, store, newBlobGenerator(2), 2, 100)...)...)
		require.NoError(t, store.Close())

		store = openStore(t, options)
		requireStored(t, store, kept...)
		require.False(t, store.catalog.Segments[1].NeedsErasure(), "a restart repeats no erasure")
	})
}

func TestErasureDuringACompactionTakesTheCopiedPartAsOneExtent(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		store := openStore(t, options)
		blobs := putBlobs(t, store, newBlobGenerator(1), 5000, 5000)
		kept := deleteAllButEvery(t, store, blobs, 2)
		for store.compaction == nil || len(store.compaction.remaining) > len(kept)-maxErasuresPerStep {
			_, err := store.CompactStep()
			require.NoError(t, err)
		}
		copiedCount := len(kept) - len(store.compaction.remaining)
		require.NoError(t, store.Sync())
		store.mergeCopiedErasures()
		require.Len(t, store.compaction.segment.PendingErasures, len(kept)-copiedCount+1)

		runUntilDone(t, store.EraseStep)
		requireErased(t, store, blobs[1], blobs[2*copiedCount-1], blobs[2*copiedCount+1])
		requireStored(t, store, kept...)
		require.NoError(t, store.Close())
		requireStored(t, openStore(t, options), kept...)
	})
}

func TestMergedErasureDoesNotCountEarlierHolesAsFreedAgain(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()}), newBlobGenerator(1)
	largeBlobs := putBlobs(t, store, generator, 4, 1<<20)
	smallBlobs := putBlobs(t, store, generator, 1000, 30_000)
	deleteBlobs(t, store, largeBlobs)
	runUntilDone(t, store.EraseStep)
	kept := deleteAllButEvery(t, store, smallBlobs, 2)
	for store.compaction == nil || len(store.compaction.remaining) == len(kept) {
		_, err := store.CompactStep()
		require.NoError(t, err)
	}
	runUntilDone(t, store.EraseStep)
	seg := store.compaction.segment
	info, err := store.directory.statSegment(seg.Number)
	require.NoError(t, err)
	require.Greater(t, seg.AllocatedBytes, getAllocatedBytes(info)-2*maxZeroFillBytes)
}

// This is also the state of a directory whose previous program erased nothing.
func TestRestartErasesTheEarlierDeletions(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		store := openStore(t, options)
		kept, deleted := putMixedBlobs(t, store)
		deleteBlobs(t, store, deleted)
		require.NoError(t, store.Close())

		store = openStore(t, options)
		require.Positive(t, store.CountUnerasedBytes())
		runUntilDone(t, store.EraseStep)
		require.Zero(t, store.CountUnerasedBytes())
		requireErased(t, store, deleted...)
		requireStored(t, store, kept...)
	})
}

func TestTornWriteIsErasedAfterTwoCrashes(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	store := openStore(t, Options{FS: fs})
	blobs := putBlobs(t, store, newBlobGenerator(3), 5, 5000)
	flipRecordByte(t, store, blobs[4].Ref.ID, segment.HeaderSize+100)
	for range 2 {
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newBlobGenerator(0).Rand})
		store = openStore(t, Options{FS: fs})
	}
	runUntilDone(t, store.EraseStep)
	requireErased(t, store, blobs[4])
	requireStored(t, store, blobs[:4]...)
}

func TestReplacedRecordOnABadSectorDoesNotFailTheDisk(t *testing.T) {
	t.Parallel()
	fs := badPageFS{FS: vfs.NewMem(), offset: 60_000}
	store := openStore(t, Options{FS: fs})
	blobs := putBlobs(t, store, newBlobGenerator(4), 10, 40_000)
	require.Error(t, store.Verify(blobs[1].Ref.ID))
	require.NoError(t, putBlob(store, blobs[1]))
	runUntilDone(t, store.EraseStep)
	require.NoError(t, store.GetUsage().Failure)
	requireStored(t, store, blobs...)
}

// A copy-on-write file system without free space refuses to overwrite a segment.
func TestCompactionProceedsWhenErasureHasNoSpace(t *testing.T) {
	t.Parallel()
	isOverwriteRefused := false
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isOverwriteRefused && op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path,
			"1"+segment.RecordSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	store := openStore(t, Options{FS: fs, ManualCommit: true})
	blobs := putBlobs(t, store, newBlobGenerator(5), 20, 30_000)
	isOverwriteRefused = true
	deleteBlobs(t, store, blobs[5:])
	runUntilDone(t, store.reclaimStep)
	requireErased(t, store, blobs[5:]...)
	requireStored(t, store, blobs[:5]...)
}

// partialWriteFS stores a write to a deletion file, and still fails it while isFailing is set.
type partialWriteFS struct {
	vfs.FS
	isFailing bool
}

type partialWriteFile struct{ vfs.File }

func (f *partialWriteFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err == nil && f.isFailing && strings.HasSuffix(name, segment.DeletionSuffix) {
		file = partialWriteFile{file}
	}
	return file, err
}

func (f partialWriteFile) WriteAt(content []byte, offset int64) (int, error) {
	count, _ := f.File.WriteAt(content[:segment.DeletionSize], offset)
	return count, syscall.ENOSPC
}

func TestMarkerDoesNotCoverAPartlyAppendedDeletion(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	fs := &partialWriteFS{FS: files}
	store := openStore(t, Options{FS: fs, ManualCommit: true})
	blobs := putBlobs(t, store, newBlobGenerator(6), 10, 5000)
	store.sealSegment(store.catalog.Segments[1])
	deleteBlobs(t, store, blobs[:1])
	require.NoError(t, store.Sync())
	deleteBlobs(t, store, blobs[2:4])
	fs.isFailing = true
	requireCode(t, model.CodeDiskFull, store.Sync())
	fs.isFailing = false
	_, err := store.EraseStep()
	require.NoError(t, err)

	files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newBlobGenerator(0).Rand})
	store = openStore(t, Options{FS: files})
	deleteBlobs(t, store, blobs[2:4])
	runUntilDone(t, store.EraseStep)
	requireErased(t, store, blobs[2:4]...)
}
