package blobstore

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/data/segment"
	"photostore/test/knownbug"
)

// tearingFS models a power loss that destroys the first sector of a write to a segment, while isTearing is set.
type tearingFS struct {
	vfs.FS
	isTearing bool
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
	_, err := f.File.WriteAt(make([]byte, pageSize), offset-offset%pageSize)
	return 0, errors.Join(err, io.ErrShortWrite)
}

// openTearingStore returns a store with two acknowledged blobs in one sector, whose next write is torn.
func openTearingStore(t *testing.T) (*Store, []Blob) {
	disk := &tearingFS{FS: vfs.NewMem()}
	store := openStore(t, Options{FS: disk, ManualCommit: true})
	blobs := putBlobs(t, store, newBlobGenerator(1), 2, 100)
	disk.isTearing = true
	return store, blobs
}

func TestKnownBugTornAppendDamagesAnAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	store, blobs := openTearingStore(t)
	require.Error(t, putBlob(store, newBlobGenerator(2).generateBlob(100)))
	knownbug.ExpectFailure(t, store.Verify(blobs[0].Ref.ID))
}

func TestKnownBugTornErasureDamagesAnAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	store, blobs := openTearingStore(t)
	deleteBlobs(t, store, blobs[1:])
	require.ErrorContains(t, store.WaitUntilErased(t.Context()), io.ErrShortWrite.Error())
	knownbug.ExpectFailure(t, store.Verify(blobs[0].Ref.ID))
}
