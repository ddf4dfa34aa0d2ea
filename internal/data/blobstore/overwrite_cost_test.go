package blobstore

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/diskmodel"
)

// checkOverwriteCost returns an error if the overwrites need more time than a hard disk has.
// The estimate charges a seek for each read and write, and the transfer of each copied byte in both directions.
// It assumes no page cache, and that flushes and the clients' bytes are free.
// It runs on virtual time, because the store's clock decides how many writes a commit takes.
func checkOverwriteCost(t *testing.T, options Options, overwritesPerSecond, seeksPerHole int) error {
	const blobBytes, liveCount, overwriteCount = 50_000, 1600, 1200
	seconds := overwriteCount / overwritesPerSecond
	var diskTime time.Duration
	disk := errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFileReadAt {
			diskTime += diskmodel.Simple.MinSeekTime
		}
		return nil
	}))
	store := openStore(t, Options{
		FS: disk, Directory: options.Directory,
		ManualCommit: true, CapacityBytes: liveCount * blobBytes * 100 / 79, minSegmentBytes: 4 << 20,
	})
	generator := newBlobGenerator(4)
	blobs := putBlobs(t, store, generator, liveCount, blobBytes)
	diskTime = 0
	for range seconds {
		generator.Shuffle(len(blobs), func(a, b int) { blobs[a], blobs[b] = blobs[b], blobs[a] })
		deleteBlobs(t, store, blobs[:overwritesPerSecond])
		copy(blobs, putBlobs(t, store, generator, overwritesPerSecond, blobBytes))
		copiedBytes := runUntilDone(t, store.reclaimStep)
		diskTime += time.Duration(2 * float64(copiedBytes) / diskmodel.Simple.BytesPerSecond * float64(time.Second))
		diskTime += time.Duration(overwritesPerSecond*seeksPerHole) * diskmodel.Simple.MinSeekTime
		require.NoError(t, store.CheckDisk())
	}
	if diskTime > time.Duration(seconds)*time.Second {
		return fmt.Errorf("%d s of overwrites need %s of the disk's time", seconds, diskTime)
	}
	return nil
}

// A hole is charged one seek, for the file system's metadata.
func TestHolesKeepUpWithOverwritesOfSmallBlobsOnAHardDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, checkOverwriteCost(t, Options{FS: vfs.Default, Directory: t.TempDir()}, 80, 1))
	})
}

// docs/limits.md states this rate.
func TestOverwritesOfSmallBlobsOnAHardDiskWithoutHoles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { require.NoError(t, checkOverwriteCost(t, Options{FS: vfs.NewMem()}, 20, 0)) })
}
