package blobstore

import (
	"io"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// Range is a part of a stored blob, with shortcuts for reading it. None reports an error or flags a copy:
// when one declines, the caller uses Store.Get, which finds the cause.
type Range struct {
	store          *Store
	entry          segment.Entry
	offset, length int
}

// FindRange returns length bytes of a blob from offset, or CodeBlobMissing or CodeInvalidArgument. It performs no I/O.
func (s *Store) FindRange(id model.BlobID, offset, length int) (Range, error) {
	e, err := s.findEntry(id)
	if err == nil {
		err = checkRange(e, offset, length)
	}
	return Range{store: s, entry: e, offset: offset, length: length}, err
}

// GetRef describes the whole blob.
func (r Range) GetRef() model.BlobRef { return r.entry.GetRef() }

func (r Range) getExtent() segment.Extent {
	start := int64(r.entry.Offset) + segment.HeaderSize + int64(r.offset)
	return segment.Extent{Start: start, End: start + int64(r.length)}
}

// TryReadCached is Store.Get for a goroutine that must not wait for the disk. It reports whether the
// range was in the page cache and has verified.
func (r Range) TryReadCached(destination []byte) bool {
	reader, _ := r.store.readers.acquireOpenReader(r.entry.Segment)
	if reader == nil {
		return false
	}
	defer reader.releaseWithoutBlocking()
	// On some kernels a miss submits the read to the disk, past the queue.
	if !r.store.options.Queue.IsMissHarmless() && !isResident(reader.File, r.getExtent()) {
		return false
	}
	return r.store.readContent((*nonblockingReader)(reader), r.entry, r.offset, destination) == nil
}

// nonblockingReader reads from the page cache only.
type nonblockingReader segmentReader

func (r *nonblockingReader) ReadAt(destination []byte, offset int64) (int, error) {
	return readCachedPages(r.File, destination, offset)
}

// FileRange is the position of a blob's bytes in an open segment file. Nothing has verified them,
// and they turn into zeros if the blob is erased. A compaction leaves them as they are.
type FileRange struct {
	// Descriptor is valid until Release.
	Descriptor uintptr
	Offset     int64
	reader     *segmentReader
}

// Release ends the use of Descriptor. It does not block.
func (r FileRange) Release() { r.reader.releaseWithoutBlocking() }

// TryOpenCached returns the range if the page cache holds all of it, so that a sendfile does not wait for
// the disk. It declines a copy that is flagged corrupt.
//
// It loads no page. Under memory pressure the kernel evicts pages that were loaded but not yet sent, and
// sendfile then reads them again, 64 KiB at a time (journal/cold-reads.md).
func (r Range) TryOpenCached() (_ FileRange, isCached bool) {
	reader, err := r.store.readers.acquire(r.entry.Segment)
	if err != nil {
		return FileRange{}, false
	}
	if r.entry.IsCorrupt() || !isResident(reader.File, r.getExtent()) {
		reader.release()
		return FileRange{}, false
	}
	return FileRange{Descriptor: reader.Fd(), Offset: r.getExtent().Start, reader: reader}, true
}

// TryReadUnverified returns the range, or nil. Nothing has verified it. It reads past the page cache
// unless cacheAdmission admits the blob.
func (r Range) TryReadUnverified() *buffer.Buffer {
	s := r.store
	// The record may have been moved and erased while the read waited for the disk.
	if current, _ := s.findEntry(r.entry.ID); current != r.entry || current.IsCorrupt() {
		return nil
	}
	var data *buffer.Buffer
	if !s.admission.tryBeginFill(r.entry.ID) {
		_ = s.directory.readMedium(r.entry.Segment, func(medium *uncached.Reader) (err error) {
			data, err = medium.ReadBufferWithoutEviction(r.getExtent().Start, r.length)
			return err
		})
		return data
	}
	defer s.admission.endFill()
	data = buffer.Get(r.length)
	err := s.readSegment(r.entry.Segment, fromCache, func(file io.ReaderAt) error {
		return readFull(file, r.getExtent().Start, data.Bytes)
	})
	if err != nil {
		data.Release()
		return nil
	}
	return data
}
