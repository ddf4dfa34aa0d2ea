package blobstore

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/data/segment"
)

// tearingFS models a power loss that destroys the first sector of a write to a segment, while isTearing is set.
type tearingFS struct {
	vfs.FS
	isTearing bool
	// intactWriteCount writes succeed before the torn one.
	intactWriteCount int
}

type tearingFile struct {
	vfs.File
	fs *tearingFS
}

func (f *tearingFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err == nil && strings.HasSuffix(name, segment.RecordSuffix) {
		file = tearingFile{file, f}
	}
	return file, err
}

func (f tearingFile) WriteAt(content []byte, offset int64) (int, error) {
	if !f.fs.isTearing {
		return f.File.WriteAt(content, offset)
	}
	if f.fs.intactWriteCount--; f.fs.intactWriteCount >= 0 {
		return f.File.WriteAt(content, offset)
	}
	_, err := f.File.WriteAt(make([]byte, pageSize), offset-offset%pageSize)
	return 0, errors.Join(err, io.ErrShortWrite)
}

// openTearingStore returns a store with two small blobs of one commit, whose next write is torn.
func openTearingStore(t *testing.T) (*Store, []Blob) {
	disk := &tearingFS{FS: vfs.NewMem()}
	store := openStore(t, Options{FS: disk, ManualCommit: true})
	blobs := putBlobs(t, store, newBlobGenerator(1), 2, 100)
	disk.isTearing = true
	return store, blobs
}

func TestTornAppendDamagesNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	store, blobs := openTearingStore(t)
	require.Error(t, putBlob(store, newBlobGenerator(2).generateBlob(100)))
	for _, blob := range blobs {
		require.NoError(t, store.Verify(blob.Ref.ID))
	}
}

func TestTornErasureDamagesNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	store, blobs := openTearingStore(t)
	deleteBlobs(t, store, blobs[1:])
	require.ErrorContains(t, store.WaitUntilErased(t.Context()), io.ErrShortWrite.Error())
	require.NoError(t, store.Verify(blobs[0].Ref.ID))
}

// openPackedStore returns a store whose first segment has no padding, like those of releases up to 0.3.0.
func openPackedStore(t *testing.T, options Options) (_ *Store, kept, deletable []Blob) {
	store, generator := openStore(t, options), newBlobGenerator(1)
	var content []byte
	for index, size := range []int{100, 100, 100, 100, 5000, 20_000, 100, 3000, 9000, 100, 100} {
		blob := generator.generateBlob(size)
		record := make([]byte, blob.GetRecordSize())
		address := segment.Address{Disk: store.diskID, Segment: 1, Offset: uint32(len(content))}
		segment.EncodeRecord(record, &blob, nil, address, 0)
		if content = append(content, record...); index%2 == 0 {
			kept = append(kept, blob)
		} else {
			deletable = append(deletable, blob)
		}
	}
	writeStoreFile(t, store, segment.Number(1).FormatFileName(segment.RecordSuffix), content)
	require.NoError(t, store.Close())
	return openStore(t, options), kept, deletable
}

func writeStoreFile(t *testing.T, store *Store, name string, content []byte) {
	file, err := store.directory.openForWriting(name)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestStartRestoresTheTornBlockOfAPackedSegment(t *testing.T) {
	t.Parallel()
	damagedRunCount := 0
	for run := 0; ; run++ {
		files := vfs.NewCrashableMem()
		disk := &tearingFS{FS: files, intactWriteCount: run / 2}
		store, kept, deleted := openPackedStore(t, Options{FS: disk})
		deleteBlobs(t, store, deleted)
		disk.isTearing = true
		if store.WaitUntilErased(t.Context()) == nil {
			break
		}
		if slices.ContainsFunc(kept, func(blob Blob) bool { return store.Verify(blob.Ref.ID) != nil }) {
			damagedRunCount++
		}
		// The damage is durable. Every second run loses all unsynced data, and with it the index file.
		require.NoError(t, store.directory.syncAndEvictSegment(1, 0))
		crash := vfs.CrashCloneCfg{UnsyncedDataPercent: run % 2 * 100, RNG: newBlobGenerator(0).Rand}
		store = openStore(t, Options{FS: files.CrashClone(crash)})
		requireStored(t, store, kept...)
		deleteBlobs(t, store, kept[1:])
		require.NoError(t, store.WaitUntilErased(t.Context()))
		requireErased(t, store, slices.Concat(deleted, kept[1:])...)
		requireStored(t, store, kept[0])
	}
	require.Positive(t, damagedRunCount)
}

// A release without double writes leaves the file in place, and may erase the records in it.
func TestOutdatedDoubleWriteFileRestoresNoErasedBytes(t *testing.T) {
	t.Parallel()
	var store *Store
	var outdated []byte
	options := Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, doubleWriteFileName) && outdated == nil {
			outdated, err = store.directory.readFile(doubleWriteFileName, nil)
		}
		return err
	}))}
	store, kept, deleted := openPackedStore(t, options)
	for _, blobs := range [][]Blob{deleted, kept[1:]} {
		deleteBlobs(t, store, blobs)
		require.NoError(t, store.WaitUntilErased(t.Context()))
	}
	require.NotEmpty(t, outdated)
	writeStoreFile(t, store, doubleWriteFileName, outdated)
	require.NoError(t, store.Close())
	requireErased(t, openStore(t, options), kept[1:]...)
}

func TestPackedBlockIsNotWrittenWithoutSpaceForItsDoubleWrite(t *testing.T) {
	t.Parallel()
	disk := &tearingFS{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, doubleWriteFileName) {
			return syscall.ENOSPC
		}
		return nil
	}))}
	store, kept, deleted := openPackedStore(t, Options{FS: disk})
	deleteBlobs(t, store, deleted[:1])
	disk.isTearing = true
	require.ErrorContains(t, store.WaitUntilErased(t.Context()), "is full")
	require.NoError(t, store.GetUsage().Failure)
	requireStored(t, store, kept...)
}

func TestErasureOfPackedRecordsKeepsTheirNeighbors(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		store, kept, deleted := openPackedStore(t, options)
		deleteBlobs(t, store, deleted)
		require.NoError(t, store.WaitUntilErased(t.Context()))
		requireErased(t, store, deleted...)
		requireStored(t, store, kept...)
	})
}
