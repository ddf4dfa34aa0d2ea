package blobstore

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// openStoreWithPackedBlobs returns a store with count blobs of 1,200 bytes, in a segment like those of release 0.3.0.
func openStoreWithPackedBlobs(t *testing.T, options Options, count int) (*Store, []Blob) {
	store, generator := openStore(t, options), newBlobGenerator(1)
	blobs := make([]Blob, count)
	var content []byte
	for index := range blobs {
		blobs[index] = generator.generateBlob(1200)
		record := make([]byte, blobs[index].GetRecordSize())
		address := segment.Address{Disk: store.diskID, Segment: 1, Offset: uint32(len(content))}
		segment.EncodeRecord(record, &blobs[index], nil, address, 0)
		content = append(content, record...)
	}
	writeStoreFile(t, store, segment.Number(1).FormatFileName(segment.RecordSuffix), content)
	require.NoError(t, store.Close())
	return openStore(t, options), blobs
}

func TestCompactionShrinksAPackedSegmentWithinTheCapacity(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), CapacityBytes: 3 << 20}
	store, blobs := openStoreWithPackedBlobs(t, options, 2000)
	kept := deleteAllButEvery(t, store, blobs, 2)
	runUntilDone(t, func() (Progress, error) {
		require.Less(t, store.GetUsage().FileBytes, options.CapacityBytes)
		require.NoError(t, store.CheckDisk())
		return store.CompactStep()
	})
	require.NotContains(t, store.catalog.Segments, segment.Number(1))
	usage := store.GetUsage()
	require.Less(t, usage.FileBytes, usage.RecordBytes*104/100)
	require.Zero(t, usage.GarbageBytes)

	require.NoError(t, store.Close())
	store = openStore(t, options)
	require.Equal(t, usage.FileBytes, store.GetUsage().FileBytes)
	require.Zero(t, store.GetUsage().GarbageBytes)
	requireStored(t, store, kept...)
}

func TestCopiesSharePaddingAlthoughClientsCommitBetweenThem(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.NewMem()}), newBlobGenerator(2)
	const count = 300
	results := make(chan error, count)
	var copiedBytes int64
	for range count {
		blob := generator.generateBlob(1200)
		copiedBytes += int64(blob.GetRecordSize())
		store.PutWithOptions(blob, WriteOptions{IsBackground: true, IsDeferred: true},
			func(err error) { results <- err })
		require.NoError(t, putBlob(store, generator.generateBlob(100)))
	}
	store.EnsureCommit()
	for range count {
		require.NoError(t, <-results)
	}
	require.Less(t, store.GetUsage().FileBytes-count*pageSize, copiedBytes+2*pageSize)
}

func TestErasureKeepsTheNeighborsInBatchesOfPackedAndIsolatedRecords(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		options.ManualCommit = true
		store, generator := openStore(t, options), newBlobGenerator(3)
		blobs := make([]Blob, 90)
		for index := range blobs {
			blobs[index] = generator.generateBlob([]int{100, 100, 1200, 1200, 9000, minDirectBytes}[generator.IntN(6)])
			store.PutWithOptions(blobs[index], WriteOptions{IsBackground: generator.IntN(4) > 0},
				func(err error) { require.NoError(t, err) })
			if index%10 == 9 {
				store.CommitQueuedWrites()
			}
		}
		require.Zero(t, store.GetUsage().GarbageBytes)
		generator.Shuffle(len(blobs), func(i, j int) { blobs[i], blobs[j] = blobs[j], blobs[i] })
		// The first round erases in the active segment, and the second one after a restart.
		for ; len(blobs) > 30; blobs = blobs[30:] {
			deleteBlobs(t, store, blobs[:30])
			require.NoError(t, store.WaitUntilErased(t.Context()))
			requireErased(t, store, blobs[:30]...)
			require.NoError(t, store.Close())
			store = openStore(t, options)
			requireStored(t, store, blobs[30:]...)
		}
	})
}

// fullFS has no free space while isFull is set, apart from what the reserve file releases. It tracks the
// space of the reserve file, the double-write file and the segments after the first.
type fullFS struct {
	vfs.FS
	isFull    bool
	freeBytes int64
	fileSizes map[string]int64
}

type fullFile struct {
	vfs.File
	fs   *fullFS
	name string
}

func (f *fullFS) wrapFile(file vfs.File, name string) vfs.File {
	base := filepath.Base(name)
	isLaterSegment := filepath.Ext(base) == segment.RecordSuffix &&
		base != segment.Number(1).FormatFileName(segment.RecordSuffix)
	if file != nil && (isLaterSegment || base == reserveFileName || base == doubleWriteFileName) {
		return fullFile{file, f, name}
	}
	return file
}

func (f *fullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.wrapFile(file, name), err
}

func (f *fullFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(file, name), err
}

func (f *fullFS) Remove(name string) error {
	f.freeBytes += f.fileSizes[name]
	delete(f.fileSizes, name)
	return f.FS.Remove(name)
}

// Preallocate takes all free space if that is too little, as ext4 does.
func (f fullFile) Preallocate(offset, length int64) (err error) {
	addedBytes := max(0, segment.RoundUp(offset+length, pageSize)-f.fs.fileSizes[f.name])
	if f.fs.isFull && addedBytes > f.fs.freeBytes {
		addedBytes, err = f.fs.freeBytes, syscall.ENOSPC
	}
	f.fs.freeBytes -= addedBytes
	f.fs.fileSizes[f.name] += addedBytes
	return err
}

func (f fullFile) WriteAt(content []byte, offset int64) (int, error) {
	if err := f.Preallocate(offset, int64(len(content))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(content, offset)
}

func TestFileSystemWithoutFreeSpaceErasesPackedRecords(t *testing.T) {
	t.Parallel()
	disk := &fullFS{FS: vfs.NewMem(), fileSizes: map[string]int64{}}
	store, blobs := openStoreWithPackedBlobs(t, Options{FS: disk, ManualCommit: true}, 400)
	runUntilDone(t, store.reclaimStep)
	for range 3 {
		disk.isFull, disk.freeBytes = true, 0
		kept := deleteAllButEvery(t, store, blobs, 2)
		var err error
		for progress := (Progress{}); err == nil && !progress.Done; {
			progress, err = store.CompactStep()
		}
		requireCode(t, model.CodeDiskFull, err)
		require.NoError(t, store.WaitUntilErased(t.Context()))
		for pair := range slices.Chunk(blobs, 2) {
			requireErased(t, store, pair[1])
		}
		requireStored(t, store, kept...)
		blobs = kept
	}
}
