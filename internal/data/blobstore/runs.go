package blobstore

// Background work reads neighbouring records in one run, with one seek.

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// beginCachedRead begins the operation of a read through the page cache. A hit must not teach the
// queue that the disk is fast.
func beginCachedRead(job *diskqueue.Job, file io.ReaderAt, pages segment.Extent) {
	if segmentFile, isOnDisk := file.(vfs.File); !isOnDisk || (job != nil && isResident(segmentFile, pages)) {
		job.Finish()
	} else {
		job.BeginOperation(diskqueue.Read, pages.GetSize())
	}
}

// selectRun returns the first of entries, and those after it that end within limitBytes of its start.
// entries are in the order of the disk.
func selectRun(entries []segment.Entry, limitBytes int64) []segment.Entry {
	for index, e := range entries {
		if first := entries[0]; index > 0 && (e.Segment != first.Segment ||
			e.GetEndOffset()-int64(first.Offset) > limitBytes) {
			return entries[:index]
		}
	}
	return entries
}

// readRun reads a run from the medium, and calls visit for each of its records. A valid blob refers to
// the returned buffer, which the caller releases. For an invalid one, a read of that blob finds the cause.
func (s *Store) readRun(
	class diskqueue.Class, run []segment.Entry, visit func(index int, blob Blob, isValid bool),
) (content *buffer.Buffer) {
	if len(run) == 0 {
		return nil
	}
	start := int64(run[0].Offset)
	size := run[len(run)-1].GetEndOffset() - start
	err := s.directory.readMedium(run[0].Segment, func(medium *uncached.Reader) error {
		return s.options.Queue.RunOperation(class, diskqueue.Read, size, func() (err error) {
			content, err = medium.ReadBuffer(start, int(size))
			return err
		})
	})
	for index, e := range run {
		var blob Blob
		isValid := err == nil && e.GetEndOffset() <= start+size
		if isValid {
			blob, isValid = segment.DecodeRecord(content.Bytes[int64(e.Offset)-start:][:e.GetRecordSize()],
				s.getAddress(e))
		}
		visit(index, blob, isValid && blob.Ref == e.GetRef())
	}
	return content
}
