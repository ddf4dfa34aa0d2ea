package blobstore

// Shortcuts for reads. None reports an error or flags a copy: when one declines, the caller uses Get,
// which finds the cause.

import (
	"io"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// TryGet is Get for a goroutine that must not wait for the disk. It reports whether the range was
// in the page cache and has verified.
func (s *Store) TryGet(id model.BlobID, offset int, destination []byte) bool {
	e, err := s.findEntry(id)
	if err != nil {
		return false
	}
	reader, _ := s.readers.acquireOpenReader(e.Segment)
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

// findRange returns the position of length bytes of a blob from offset. It declines a copy that is
// flagged corrupt.
func (s *Store) findRange(id model.BlobID, offset, length int) (_ segment.Number, _ segment.Extent, isFound bool) {
	e, err := s.findEntry(id)
	if err != nil || e.IsCorrupt() || checkRange(e, offset, length) != nil {
		return 0, segment.Extent{}, false
	}
	start := int64(e.Offset) + segment.HeaderSize + int64(offset)
	return e.Segment, segment.Extent{Start: start, End: start + int64(length)}, true
}

// TryOpenCachedRange returns length bytes of a blob from offset if the page cache holds all of them,
// so that a sendfile of the range does not wait for the disk.
//
// It loads no page. Under memory pressure the kernel evicts pages that were loaded but not yet sent, and
// sendfile then reads them again, 64 KiB at a time (journal/cold-reads.md).
func (s *Store) TryOpenCachedRange(id model.BlobID, offset, length int) (_ FileRange, isCached bool) {
	number, pages, isFound := s.findRange(id, offset, length)
	if !isFound {
		return FileRange{}, false
	}
	reader, err := s.readers.acquire(number)
	if err != nil {
		return FileRange{}, false
	}
	if !isResident(reader.File, pages) {
		reader.release()
		return FileRange{}, false
	}
	return FileRange{Descriptor: reader.Fd(), Offset: pages.Start, reader: reader}, true
}

// TryReadUnverified returns length bytes of a blob from offset, or nil. Nothing has verified them.
// It reads past the page cache unless cacheAdmission admits the blob.
func (s *Store) TryReadUnverified(id model.BlobID, offset, length int) *buffer.Buffer {
	number, content, isFound := s.findRange(id, offset, length)
	if !isFound {
		return nil
	}
	if s.admission.tryBeginFill(id) {
		defer s.admission.endFill()
	} else if data := s.tryReadDirect(number, content); data != nil {
		return data
	}
	data := buffer.Get(length)
	err := s.readSegment(number, fromCache, func(file io.ReaderAt) error {
		return readFull(file, content.Start, data.Bytes)
	})
	if err != nil {
		data.Release()
		return nil
	}
	return data
}

func (s *Store) tryReadDirect(number segment.Number, content segment.Extent) *buffer.Buffer {
	file, err := s.directory.fs.Open(s.directory.getPath(number.FormatFileName(segment.RecordSuffix)))
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := uncached.NewReader(file, s.directory.geometry).ReadBuffer(content.Start, int(content.GetSize()))
	return data
}
