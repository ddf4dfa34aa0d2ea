package blobstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/data/segment"
)

func TestDeletedSpaceReturnsToTheFileSystem(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]struct{ count, size int }{
		"small": {3000, 4096}, "one page": {3000, 3900}, "large": {32, 512 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachFileSystem(t, func(t *testing.T, options Options) {
				// Batch boundaries decide where segments end, and so how much garbage stays below garbagePercent.
				options.minSegmentBytes, options.ManualCommit = 4<<20, true
				store := openStore(t, options)
				emptyBytes := measureDirectory(t, options)
				blobs := deleteAllButEvery(t, store,
					putBlobs(t, store, newBlobGenerator(1), shape.count, shape.size), 4)
				runUntilDone(t, store.reclaimStep)
				paddedBytes := int64(len(blobs) * segment.RoundUp(blobs[0].GetRecordSize(), pageSize))
				if name != "one page" {
					require.Less(t, measureDirectory(t, options), paddedBytes*5/4)
				}
				if name != "small" { // Its padding alone exceeds this limit.
					require.Less(t, measureDirectory(t, options), store.GetUsage().Bytes*3/2)
				}
				require.NoError(t, store.Close())

				store = openStore(t, options)
				requireStored(t, store, blobs...)
				require.EqualValues(t, len(blobs), store.GetUsage().Blobs)
				require.Zero(t, runUntilDone(t, store.reclaimStep), "a restart creates no work")
				for _, blob := range blobs {
					require.NoError(t, store.Delete(blob.Ref.ID))
				}
				runUntilDone(t, store.reclaimStep)
				require.Equal(t, emptyBytes, measureDirectory(t, options))
				require.Zero(t, store.GetUsage().FileBytes)
			})
		})
	}
}

// The commit goroutine forms the batches, so segments end anywhere. garbagePercent bounds every such layout.
func TestDeletedSpaceReturnsWithAnyBatchBoundaries(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		options.minSegmentBytes = 4 << 20
		store := openStore(t, options)
		blobs := deleteAllButEvery(t, store, putBlobs(t, store, newBlobGenerator(1), 32, 512<<10), 4)
		runUntilDone(t, store.reclaimStep)
		require.Less(t, measureDirectory(t, options), store.GetUsage().Bytes*3/2)
		requireStored(t, store, blobs...)
	})
}

func TestCompactionKeepsCorruptCopyUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		// The store ends up full, so compaction also deallocates the prefix that it has copied.
		options.CapacityBytes = 2 << 20
		store := openStore(t, options)
		store.directory.holesKeepSpace = true // Otherwise the erasure leaves no garbage to compact.
		blobs := deleteAllButEvery(t, store, fillStore(t, store, newBlobGenerator(2)), 2)
		corrupt := blobs[5]
		flipRecordByte(t, store, corrupt.Ref.ID, segment.HeaderSize)
		runUntilDone(t, store.reclaimStep)
		require.EqualValues(t, 1, store.GetUsage().CorruptBlobs)
		flipRecordByte(t, store, corrupt.Ref.ID, segment.HeaderSize)
		requireStored(t, store, blobs...)

		require.NoError(t, store.Delete(corrupt.Ref.ID))
		runUntilDone(t, store.reclaimStep)
		require.NotContains(t, store.catalog.Segments, segment.Number(1))
	})
}

// fillStore stores blobs until the store is full.
func fillStore(t *testing.T, store *Store, generator blobGenerator) (blobs []Blob) {
	t.Helper()
	for {
		blob := generator.generateBlob(30_000)
		if err := putBlob(store, blob); err != nil {
			requireCode(t, model.CodeDiskFull, err)
			require.True(t, store.GetUsage().Full)
			return blobs
		}
		blobs = append(blobs, blob)
	}
}

func TestFullDiskServesReadsAndDeletesAndRecovers(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		options.CapacityBytes = 4 << 20
		store, generator := openStore(t, options), newBlobGenerator(3)
		blobs := fillStore(t, store, generator)
		require.NoError(t, store.Close())
		store = openStore(t, options)
		require.True(t, store.GetUsage().Full)
		requireStored(t, store, blobs...)

		// A fifth is less garbage than a disk with free space would compact.
		deletedCount := len(blobs) / 5
		for _, blob := range blobs[:deletedCount] {
			require.NoError(t, store.Delete(blob.Ref.ID))
		}
		runUntilDone(t, store.reclaimStep)
		require.NoError(t, store.CheckDisk())
		requireStored(t, store, append(blobs[deletedCount:], putBlobs(t, store, generator, 1, 100)...)...)
	})
}

func TestFullDiskKeepsAReserveForTheRecoveryLog(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		const headroomBytes, blobBytes = 4 << 20, 100_000
		options.CapacityBytes = 1 << 20
		store, generator := openStore(t, options), newBlobGenerator(3)
		fillStore(t, store, generator)
		store.mutex.Lock()
		store.space.headroomBytes = headroomBytes
		store.mutex.Unlock()
		fillReserve := func(key string) (excessBytes int64) {
			for {
				blob := generator.generateBlob(blobBytes)
				blob.Bucket, blob.Key = recoverylog.BlobBucket, key
				if err := putBlob(store, blob); err != nil {
					requireCode(t, model.CodeDiskFull, err)
					return store.GetUsage().FileBytes - options.CapacityBytes
				}
				requireStored(t, store, blob)
			}
		}
		require.InDelta(t, headroomBytes/4, fillReserve(recoverylog.CheckpointBlobKey), 2*blobBytes)
		require.InDelta(t, headroomBytes/2, fillReserve(recoverylog.SegmentBlobKey), 2*blobBytes)
	})
}

func TestCompactionOfAFullDiskUsesTheHeadroom(t *testing.T) {
	t.Parallel()
	const runBytes = 1 << 20
	fs := vfs.NewMem()
	store := openStore(t, Options{FS: fs})
	for freeBytes, expectedBytes := range map[uint64]int64{1 << 30: lowSpaceRunCount * runBytes, 1: minStepBytes} {
		fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: freeBytes})
		require.NoError(t, store.CheckDisk())
		require.True(t, store.GetUsage().Full)
		require.Equal(t, expectedBytes, store.getCompactionStepBytes(runBytes))
	}
}

func TestWritesStopAtTheFileSystemHeadroom(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	store, generator := openStore(t, Options{FS: fs}), newBlobGenerator(4)
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: 6 << 20})
	require.NoError(t, store.CheckDisk())
	require.InDelta(t, 1<<20/segment.RoundUp(30_000, pageSize), len(fillStore(t, store, generator)), 1)
}

// After another program has filled the file system, only the reserve file can make room.
func TestENOSPCReleasesTheReserveForCompaction(t *testing.T) {
	t.Parallel()
	var outOfSpace atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && op.Path == "/data/"+reserveFileName {
			outOfSpace.Store(false)
		}
		if op.Kind == errorfs.OpFileWriteAt && outOfSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, generator := openStore(t, Options{FS: fs, Directory: "/data"}), newBlobGenerator(5)
	blobs := putBlobs(t, store, generator, 100, 100_000)
	runUntilDone(t, store.reclaimStep)
	require.Positive(t, store.reserveFileBytes)

	outOfSpace.Store(true)
	requireCode(t, model.CodeDiskFull, putBlob(store, generator.generateBlob(100)))
	requireStored(t, store, blobs...)
	blobs = deleteAllButEvery(t, store, blobs, 2)
	runUntilDone(t, store.reclaimStep)
	require.LessOrEqual(t, int(store.GetUsage().GarbageBytes), len(blobs), "over one byte of padding for a record")
	require.NoError(t, store.CheckDisk())
	requireStored(t, store, append(blobs, putBlobs(t, store, generator, 1, 100)...)...)
}

func TestSyncErrorFailsTheDiskPermanently(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		var failNextSync atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && failNextSync.Swap(false) {
				return cause
			}
			return nil
		}))
		store, generator := openStore(t, Options{FS: fs}), newBlobGenerator(6)
		blobs := putBlobs(t, store, generator, 3, 100)
		failNextSync.Store(true)
		for range 2 {
			requireCode(t, model.CodeUnavailable, putBlob(store, generator.generateBlob(100)))
			require.ErrorContains(t, store.CheckDisk(), cause.Error())
		}
		require.EqualValues(t, 3, store.GetUsage().Blobs)
		requireStored(t, store, blobs...)
	}
}

func TestNoRecordFollowsAFailedWriteInItsSegment(t *testing.T) {
	t.Parallel()
	var failNextWrite atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, segment.RecordSuffix) &&
			failNextWrite.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, generator := openStore(t, Options{FS: fs}), newBlobGenerator(7)
	blobs := putBlobs(t, store, generator, 1, 100)
	failNextWrite.Store(true)
	requireCode(t, model.CodeDiskFull, putBlob(store, generator.generateBlob(100)))
	require.NoError(t, store.CheckDisk())
	requireStored(t, store, append(blobs, putBlobs(t, store, generator, 1, 100)...)...)
	require.Len(t, store.catalog.Segments, 2)
}

func TestLargeWritesWaitForErasureOnlyOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	for capacityBytes, isWaitExpected := range map[int64]bool{10 << 20: true, 1 << 30: false} {
		store := openStore(t, Options{FS: vfs.NewMem(), ManualCommit: true, CapacityBytes: capacityBytes})
		generator := newBlobGenerator(0)
		deleteAllButEvery(t, store, putBlobs(t, store, generator, 8, 1<<20), 8)
		require.NoError(t, store.Sync())
		store.PutAsync(generator.generateBlob(1000), func(error) {})
		require.False(t, store.isErasureBehind())
		store.PutAsync(generator.generateBlob(minDirectBytes), func(error) {})
		require.Equal(t, isWaitExpected, store.isErasureBehind())
		// The wait ends although nothing erases.
		store.waitForErasure()
		runUntilDone(t, store.EraseStep)
		require.False(t, store.isErasureBehind())
	}
}

func TestOverwritesOfSmallBlobsNeverFillADiskWith80PercentLiveData(t *testing.T) {
	t.Parallel()
	const capacityBytes, blobBytes = 32 << 20, 20_000
	options := Options{FS: vfs.NewMem(), ManualCommit: true, CapacityBytes: capacityBytes, minSegmentBytes: 1 << 20}
	store, generator := openStore(t, options), newBlobGenerator(8)
	blobs := putBlobs(t, store, generator, capacityBytes*8/10/blobBytes, blobBytes)
	for range 100 {
		for _, blob := range putBlobs(t, store, generator, 20, blobBytes) {
			index := generator.IntN(len(blobs))
			require.NoError(t, store.Delete(blobs[index].Ref.ID))
			blobs[index] = blob
		}
		require.NoError(t, store.CheckDisk())
		require.False(t, store.GetUsage().Full)
		runUntilDone(t, store.reclaimStep)
	}
	requireStored(t, store, blobs...)
}

func TestSegmentOfMostlyHolesIsCompacted(t *testing.T) {
	t.Parallel()
	store := openStore(t, Options{FS: vfs.Default, Directory: t.TempDir()})
	kept := deleteAllButEvery(t, store, putBlobs(t, store, newBlobGenerator(9), 2000, 100), 1000)
	runUntilDone(t, store.reclaimStep)
	require.NotContains(t, store.catalog.Segments, segment.Number(1))
	requireStored(t, store, kept...)
}
