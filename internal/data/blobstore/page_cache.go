package blobstore

// Shortcuts for reads. None reports an error or flags a copy: when one declines, the caller uses Get,
// which finds the cause.

import (
	"io"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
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

// findRange returns the position of length bytes of a blob from offset. It declines a copy that is
// flagged corrupt.
func (s *Store) findRange(id model.BlobID, offset, length int) (_ segmentNumber, _ extent, isFound bool) {
	e, err := s.findEntry(id)
	if err != nil || e.isCorrupt() || checkRange(e, offset, length) != nil {
		return 0, extent{}, false
	}
	start := int64(e.offset) + headerSize + int64(offset)
	return e.segment, extent{start: start, end: start + int64(length)}, true
}

// TryOpenCachedRange returns length bytes of a blob from offset if the page cache holds all of them,
// so that a sendfile of the range does not wait for the disk.
//
// It loads no page. Under memory pressure the kernel evicts pages that were loaded but not yet sent, and
// sendfile then reads them again, 64 KiB at a time (journal/cold-reads.md).
func (s *Store) TryOpenCachedRange(id model.BlobID, offset, length int) (_ FileRange, isCached bool) {
	segment, pages, isFound := s.findRange(id, offset, length)
	if !isFound {
		return FileRange{}, false
	}
	reader, err := s.readers.acquire(segment)
	if err != nil {
		return FileRange{}, false
	}
	if !isResident(reader.File, pages) {
		reader.release()
		return FileRange{}, false
	}
	return FileRange{Descriptor: reader.Fd(), Offset: pages.start, reader: reader}, true
}

// TryReadUnverified returns length bytes of a blob from offset, or nil. Nothing has verified them.
//
// Most blobs are read once in a long time, and filling and evicting their pages costs several times
// the CPU of a direct read. So only a blob that was missed recently goes through the page cache.
func (s *Store) TryReadUnverified(id model.BlobID, offset, length int) *buffer.Buffer {
	segment, content, isFound := s.findRange(id, offset, length)
	if !isFound {
		return nil
	}
	if !s.recentMisses.recordMiss(id) {
		if data := s.tryReadDirect(segment, content); data != nil {
			return data
		}
	}
	data := buffer.Get(length)
	err := s.readSegment(segment, fromCache, func(file io.ReaderAt) error {
		return readFull(file, content.start, data.Bytes)
	})
	if err != nil {
		data.Release()
		return nil
	}
	return data
}

func (s *Store) tryReadDirect(segment segmentNumber, content extent) *buffer.Buffer {
	file, err := s.directory.fs.Open(s.directory.getPath(segment.formatFileName(segmentSuffix)))
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := uncached.NewReader(file, s.directory.geometry).ReadBuffer(content.start, int(content.getSize()))
	return data
}

// missSlotCount remembers the misses of about 8 GiB of photos of 2 MiB, which is of the order of one
// disk's share of a server's page cache.
const missSlotCount = 4096

// missTable holds the hashes of the blobs that were last read past the page cache. A collision or a
// race only changes which read fills the cache.
type missTable [missSlotCount]atomic.Uint64

// recordMiss reports whether the table held id, and then forgets it, so that a blob needs two more
// misses after its eviction.
func (t *missTable) recordMiss(id model.BlobID) (isRepeated bool) {
	hash := xxhash.Sum64(id[:])
	slot := &t[hash%missSlotCount]
	if slot.CompareAndSwap(hash, 0) {
		return true
	}
	slot.Store(hash)
	return false
}
