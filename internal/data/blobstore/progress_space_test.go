package blobstore

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// saveFirstProgressOnFullDisk fills the file system of a store with blobCount blobs, until its reserve file is removed.
func saveFirstProgressOnFullDisk(t *testing.T, blobCount int) error {
	t.Parallel()
	var isFull atomic.Bool
	disk := vfs.NewMem()
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && op.Path == "/data/"+reserveFileName {
			if _, err := disk.Stat(op.Path); err == nil {
				isFull.Store(false)
			}
		}
		if op.Kind == errorfs.OpFileWriteAt && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	store := openStore(t, Options{FS: fs, Directory: "/data"})
	putBlobs(t, store, newBlobGenerator(5), blobCount, 100_000)
	runUntilDone(t, store.reclaimStep)
	isFull.Store(true)
	return store.SaveProgress(store.GetIdentity())
}

func TestFirstProgressOnAFullDiskUsesTheReserve(t *testing.T) {
	require.NoError(t, saveFirstProgressOnFullDisk(t, 100))
}

func TestFirstProgressOfASmallStoreOnAFullDiskUsesTheReserve(t *testing.T) {
	require.NoError(t, saveFirstProgressOnFullDisk(t, 1))
}

func TestFirstProgressOfAnEmptyStoreOnAFullDiskUsesTheReserve(t *testing.T) {
	require.NoError(t, saveFirstProgressOnFullDisk(t, 0))
}
