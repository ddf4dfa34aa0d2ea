package simulation

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/data/blobstore"
)

type blobSet map[model.BlobID]bool

// dataDisk is the disk of a data node, and the oracle's record of its content.
type dataDisk struct {
	files *vfs.MemFS
	// oldFiles is the copy to which a rollback returns.
	oldFiles *vfs.MemFS
	// blobs is what the store listed after its last step.
	blobs blobSet
	// flipped holds the blobs in whose record a bit was flipped, and lost those that a rollback
	// has taken. The oracle does not blame the product for either.
	flipped, lost blobSet
	// isRolledBack is set between a rollback and the next start.
	isRolledBack bool
	// wasRolledBack stays set, because the tail file has forgotten frames under its ID.
	wasRolledBack bool
	// tail identifies the tail file, once a process has opened it.
	tail recoverylog.TailID
	// isSSDFailed fails every request to logDirectory.
	isSSDFailed bool
}

func newDataDisk() *dataDisk {
	return &dataDisk{files: vfs.NewCrashableMem(), blobs: blobSet{}, flipped: blobSet{}, lost: blobSet{}}
}

// faultInjector stands between a data process and its disk.
type faultInjector struct {
	// isDetached fails every operation, because the process has ended.
	isDetached bool
	// writesUntilCrash, unless zero, counts down to the operation before which the power fails.
	writesUntilCrash  int
	isNextSyncFailing bool
}

// MaybeError implements errorfs.Injector.
func (f *faultInjector) MaybeError(operation errorfs.Op) error {
	if f.writesUntilCrash > 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		f.writesUntilCrash--
		f.isDetached = f.isDetached || f.writesUntilCrash == 0
	}
	if f.isNextSyncFailing && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
		f.isNextSyncFailing = false
		return errorfs.ErrInjected
	}
	if f.isDetached {
		return errorfs.ErrInjected
	}
	return nil
}

func (f *faultInjector) String() string { return "simulated faults" }

// listPaths returns the files and then their directory, or nothing for a blank disk.
func (d *dataDisk) listPaths() []string {
	names, err := d.files.List(dataDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	requireSuccess(err, "list a data directory")
	slices.Sort(names)
	for index, name := range names {
		names[index] = d.files.PathJoin(dataDirectory, name)
	}
	return append(names, dataDirectory)
}

// cutPower keeps or drops the unsynced writes of each file, and of the directory, independently.
// CrashClone's own sampling follows the iteration order of a map, and so cannot be replayed.
func (d *dataDisk) cutPower(s *scheduler) {
	for _, path := range d.listPaths() {
		if s.drawChance(0.3) {
			file, err := d.files.Open(path)
			requireSuccess(err, "open "+path)
			requireSuccess(errors.Join(file.Sync(), file.Close()), "sync "+path)
		}
	}
	d.files = cloneSyncedData(d.files)
}

// flipBit flips a bit in the header or the content of a blob's last record in each segment.
func (d *dataDisk) flipBit(s *scheduler, id model.BlobID, content []byte) {
	const headerBytes = 40
	d.flipped[id] = true
	for _, path := range d.listPaths() {
		if !strings.HasSuffix(path, ".segment") {
			continue
		}
		file, err := d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		requireSuccess(err, "open "+path)
		data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		if idOffset := bytes.LastIndex(data, id[:]); idOffset >= 0 &&
			bytes.Contains(data[idOffset:min(len(data), idOffset+headerBytes+len(content))], content) {
			offset := idOffset + bytes.Index(data[idOffset:], content) - headerBytes +
				s.random.IntN(headerBytes+len(content))
			_, err = file.WriteAt([]byte{data[offset] ^ 1<<s.random.IntN(8)}, int64(offset))
		}
		requireSuccess(errors.Join(err, file.Sync(), file.Close()), "flip a bit in "+path)
	}
}

// verifyBlobs reads blobs from a copy of the disk, so that the running store learns nothing from it.
func (d *dataDisk) verifyBlobs(ids []model.BlobID) error {
	if len(ids) == 0 {
		return nil
	}
	store, err := blobstore.Open(blobstore.Options{
		FS: cloneSyncedData(d.files), Directory: dataDirectory, ManualCommit: true,
	})
	requireSuccess(err, "open a copy of a disk")
	for _, id := range ids {
		err = errors.Join(err, store.Verify(id))
	}
	return err
}
