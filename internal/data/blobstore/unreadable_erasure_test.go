package blobstore

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/data/segment"
)

// isAllocated reports whether the file at path has a block at offset.
func isAllocated(path string, offset int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	dataOffset, err := file.Seek(offset, unix.SEEK_DATA)
	return err == nil && dataOffset == offset
}

func TestUnreadablePageWithinADeletedRecordIsDeallocated(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.Default, Directory: t.TempDir()}
	store := openStore(t, options)
	blobs := putBlobs(t, store, newBlobGenerator(3), 3, 50_000)
	deleted, err := store.findEntry(blobs[1].Ref.ID)
	require.NoError(t, err)
	require.NoError(t, store.Close())

	// Like a bad sector, the page is unreadable for as long as the file has a block for it.
	badOffset := int64(deleted.Offset) + 25_000
	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mayCoverPage := op.Offset >= int64(deleted.Offset) && op.Offset <= badOffset
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, segment.RecordSuffix) && mayCoverPage &&
			isAllocated(filepath.Join(options.Directory, filepath.Base(op.Path)), badOffset) {
			return syscall.EIO
		}
		return nil
	}))
	store = openStore(t, options)
	deleteBlobs(t, store, blobs[1:2])
	require.NoError(t, store.WaitUntilErased(t.Context()))
	requireErased(t, store, blobs[1])
	requireStored(t, store, blobs[0], blobs[2])
}

// The file system has no holes, so only the removal of the segment erases the page.
func TestSegmentWithAnUnreadablePageWithinARecordIsErased(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	store := openStore(t, Options{FS: disk})
	blobs := putBlobs(t, store, newBlobGenerator(3), 3, 50_000)
	store = openStore(t, Options{FS: badPageFS{disk.CrashClone(vfs.CrashCloneCfg{}), 75_000}})
	deleteBlobs(t, store, blobs)
	runUntilDone(t, store.reclaimStep)
	require.NoError(t, store.WaitUntilErased(t.Context()))
	require.Empty(t, store.catalog.Segments)
}
