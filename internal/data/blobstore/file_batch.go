package blobstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/data/diskqueue"
)

// maxFilesPerBatch bounds the descriptors of one fileBatch.
const maxFilesPerBatch = 64

// fileBatch makes changes to several files durable with one flush of the disk and one commit of the file
// system's journal. The changes are first written back, one by one and in the disk's idle time. The first
// fsync then covers all of them, and the others find nothing to do.
type fileBatch struct {
	directory *directory
	job       *diskqueue.Job
	files     []vfs.File
}

func (d *directory) newFileBatch(class diskqueue.Class) *fileBatch {
	return &fileBatch{directory: d, job: d.queue.NewJob(class)}
}

// openFile opens or creates the named file, which stays open until close.
func (b *fileBatch) openFile(name string) (vfs.File, error) {
	d := b.directory
	file, err := d.fs.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err == nil {
		b.files = append(b.files, file)
	}
	return file, err
}

// syncFiles makes the files and their directory entries durable.
func (b *fileBatch) syncFiles() error {
	kind := diskqueue.Sync
	for _, file := range b.files {
		b.job.BeginOperation(kind, 0)
		if err := syncFile(file); err != nil {
			return err
		}
		kind = diskqueue.Other
	}
	b.job.BeginOperation(diskqueue.Other, 0)
	return b.directory.sync()
}

func (b *fileBatch) close() {
	b.job.Finish()
	b.closeFilesFrom(0)
}

// closeFilesFrom closes the files from firstIndex on, and removes them from the batch.
func (b *fileBatch) closeFilesFrom(firstIndex int) {
	for _, file := range b.files[firstIndex:] {
		_ = file.Close() // Only syncFiles makes a change count.
	}
	b.files = b.files[:firstIndex]
}
