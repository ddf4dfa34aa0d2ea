package blobstore

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

func TestReplacedSegmentFileCountsOnlyTheRecordsThatItHolds(t *testing.T) {
	t.Parallel()
	for name, isSealed := range map[string]bool{"active": false, "sealed": true} {
		t.Run(name, func(t *testing.T) {
			options, generator := Options{Directory: t.TempDir()}, newBlobGenerator(1)
			store := openStore(t, options)
			path := store.directory.getPath(segment.Number(1).FormatFileName(segment.RecordSuffix))
			kept := putBlobs(t, store, generator, 3, 100)
			require.NoError(t, vfs.Copy(vfs.Default, path, path+".copy"))
			lost := putBlobs(t, store, generator, 2, 100)
			requireStored(t, store, lost...)
			if isSealed {
				store.sealSegment(store.catalog.ActiveSegment)
			}
			require.NoError(t, os.Rename(path+".copy", path))

			require.NoError(t, store.CheckDisk())
			require.EqualValues(t, len(lost), store.GetUsage().CorruptBlobs)
			kept = append(kept, putBlobs(t, store, generator, 3, 100)...)
			require.NoError(t, store.Close())
			store = openStore(t, options)
			requireStored(t, store, kept...)
			require.EqualValues(t, len(kept), store.GetUsage().Blobs-store.GetUsage().CorruptBlobs)
		})
	}
}

func TestRemovedOrTruncatedSealedSegmentIsReported(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(string) error{
		"removed": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, Options{Directory: t.TempDir()})
			requireStored(t, store, putBlobs(t, store, newBlobGenerator(2), 3, 100)...)
			store.sealSegment(store.catalog.ActiveSegment)
			path := store.directory.getPath(segment.Number(1).FormatFileName(segment.RecordSuffix))
			require.NoError(t, damageFile(path))
			require.NoError(t, store.CheckDisk())
			require.EqualValues(t, 3, store.GetUsage().CorruptBlobs)
		})
	}
}

func TestUnreadableDeletionFileListsNoErasedRecord(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := openStore(t, Options{FS: disk})
	kept, deleted := putMixedBlobs(t, store)
	deleteBlobs(t, store, deleted)
	runUntilDone(t, store.EraseStep)
	require.NoError(t, store.Close())

	failingDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, segment.DeletionSuffix) {
			return syscall.EIO
		}
		return nil
	}))
	for _, fs := range []vfs.FS{failingDisk, disk} {
		store = openStore(t, Options{FS: fs})
		require.EqualValues(t, len(kept), store.GetUsage().Blobs)
		runUntilDone(t, store.EraseStep)
		requireStored(t, store, kept...)
		require.NoError(t, store.Close())
	}
}

// storingWriteFS stores each write to a segment, and still fails it while isFailing is set.
type storingWriteFS struct {
	vfs.FS
	isFailing bool
}

type storingWriteFile struct {
	vfs.File
	fs *storingWriteFS
}

func (f *storingWriteFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err == nil && strings.HasSuffix(name, segment.RecordSuffix) {
		file = storingWriteFile{file, f}
	}
	return file, err
}

func (f storingWriteFile) WriteAt(content []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(content, offset)
	if f.fs.isFailing {
		return count - 1, syscall.ENOSPC
	}
	return count, err
}

func TestRecordOfAFailedWriteDoesNotRestoreADeletedBlob(t *testing.T) {
	t.Parallel()
	disk, generator := vfs.NewCrashableMem(), newBlobGenerator(3)
	fs := &storingWriteFS{FS: disk}
	store := openStore(t, Options{FS: fs, ManualCommit: true})
	kept, deleted := putBlobs(t, store, generator, 1, 100), generator.generateBlob(100)
	fs.isFailing = true
	requireCode(t, model.CodeDiskFull, putBlob(store, deleted))
	fs.isFailing = false
	require.NoError(t, store.CheckDisk())
	require.NoError(t, putBlob(store, deleted))
	require.NoError(t, store.Delete(deleted.Ref.ID))
	require.NoError(t, store.Sync())

	disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: generator.Rand})
	store = openStore(t, Options{FS: disk})
	requireCode(t, model.CodeBlobMissing, store.Verify(deleted.Ref.ID))
	requireStored(t, store, kept...)
}

func TestUnreadablePageDoesNotCountAsErased(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			disk, isFailing := vfs.NewMem(), false
			store := openStore(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFailing && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, segment.RecordSuffix) {
					return syscall.EIO
				}
				return nil
			})), ManualCommit: true})
			blobs := putBlobs(t, store, newBlobGenerator(4), 20, 5000)
			deleteBlobs(t, store, blobs[:1])
			isFailing = true
			require.ErrorContains(t, store.WaitUntilErased(t.Context()), "unreadable pages")
			require.Positive(t, store.CountUnerasedBytes())
			isFailing = false
			if isRestarted {
				require.NoError(t, store.Close())
				store = openStore(t, Options{FS: disk})
			}
			runUntilDone(t, store.reclaimStep)
			require.NoError(t, store.WaitUntilErased(t.Context()))
			requireErased(t, store, blobs[0])
			requireStored(t, store, blobs[1:]...)
		})
	}
}

func TestAppendDoesNotHideTheTruncationOfTheActiveSegment(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"buffered": 100, "direct": minDirectBytes} {
		t.Run(name, func(t *testing.T) {
			store, generator := openStore(t, Options{Directory: t.TempDir()}), newBlobGenerator(5)
			kept := putBlobs(t, store, generator, 1, size)
			keptEnd := store.writer.offset
			lost := putBlobs(t, store, generator, 3, size)
			path := store.directory.getPath(segment.Number(1).FormatFileName(segment.RecordSuffix))
			require.NoError(t, os.Truncate(path, keptEnd))

			requireCode(t, model.CodeUnavailable, putBlob(store, generator.generateBlob(size)))
			kept = append(kept, putBlobs(t, store, generator, 2, size)...)
			require.NoError(t, store.CheckDisk())
			require.EqualValues(t, len(lost), store.GetUsage().CorruptBlobs)
			requireStored(t, store, kept...)
		})
	}
}

// The directory can be replaced between the two checks of CheckDisk.
func TestSegmentOfAReplacedDirectoryIsNotRepaired(t *testing.T) {
	t.Parallel()
	directory, copyDirectory, generator := t.TempDir(), t.TempDir()+"/copy", newBlobGenerator(3)
	store := openStore(t, Options{Directory: directory})
	putBlobs(t, store, generator, 3, 100)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	putBlobs(t, store, generator, 2, 100)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(copyDirectory, directory))

	store.checkSegmentFiles()
	require.Zero(t, store.GetUsage().CorruptBlobs)
	require.ErrorContains(t, store.CheckDisk(), "replaced the directory")
}
