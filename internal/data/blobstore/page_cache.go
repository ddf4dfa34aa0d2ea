package blobstore

// Two shortcuts for reads through the page cache. Neither reports an error or flags a copy: when
// one declines, the caller uses Get, which finds the cause.

import (
	"photostore/internal/cluster/model"
)

// TryGet is Get for a goroutine that must not wait for the disk. It reports whether the range was
// in the page cache and has verified.
func (s *Store) TryGet(id model.BlobID, offset int, destination []byte) bool {
	e, err := s.findEntry(id)
	if err != nil {
		return false
	}
	reader, _ := s.readers.acquireOpenReader(e.segment)
	if reader == nil {
		return false
	}
	defer reader.releaseWithoutBlocking()
	return s.readContent((*nonblockingReader)(reader), e, offset, destination) == nil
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

// TryLoadRange brings length bytes of a blob from offset into the page cache, without copying them,
// so that a sendfile of the range rarely waits for the disk. It declines a copy that is flagged corrupt.
func (s *Store) TryLoadRange(id model.BlobID, offset, length int) (_ FileRange, isLoaded bool) {
	e, err := s.findEntry(id)
	if err != nil || e.isCorrupt() || checkRange(e, offset, length) != nil {
		return FileRange{}, false
	}
	reader, err := s.readers.acquire(e.segment)
	if err != nil {
		return FileRange{}, false
	}
	start := int64(e.offset) + headerSize + int64(offset)
	if loadPages(reader.File, extent{start: start, end: start + int64(length)}) != nil {
		reader.release()
		return FileRange{}, false
	}
	return FileRange{Descriptor: reader.Fd(), Offset: start, reader: reader}, true
}
