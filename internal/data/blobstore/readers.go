package blobstore

import (
	"sync"
	"sync/atomic"

	"photostore/internal/data/segment"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenReaders bounds the cached file descriptors. A 40 TB disk has about 40,000 segments.
const maxOpenReaders = 512

// segmentReader is a reference-counted segment file. The cache holds one reference.
type segmentReader struct {
	vfs.File
	referenceCount atomic.Int32
}

func (r *segmentReader) release() {
	if r.referenceCount.Add(-1) == 0 {
		_ = r.Close() // The file is read-only, so no data depends on the result.
	}
}

// releaseWithoutBlocking is release for a connection's goroutine. The last close of a removed file
// frees its blocks, which waits for the disk.
func (r *segmentReader) releaseWithoutBlocking() {
	if r.referenceCount.Add(-1) == 0 {
		go func() { _ = r.Close() }()
	}
}

// readerCache keeps recently opened segment files open. When full, it evicts an arbitrary one.
type readerCache struct {
	directory *directory
	mutex     sync.RWMutex
	// readers is nil after close.
	readers map[segment.Number]*segmentReader
	// evictionCount lets acquire detect that its file may have been removed while it was opening it.
	evictionCount uint64
}

func newReaderCache(directory *directory) *readerCache {
	return &readerCache{directory: directory, readers: map[segment.Number]*segmentReader{}}
}

// acquireOpenReader is acquire without I/O. It returns nil if the segment's file is not open.
func (c *readerCache) acquireOpenReader(number segment.Number) (_ *segmentReader, evictionCount uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	reader := c.readers[number]
	if reader != nil {
		reader.referenceCount.Add(1)
	}
	return reader, c.evictionCount
}

// acquire returns a reader, which the caller must release.
func (c *readerCache) acquire(number segment.Number) (*segmentReader, error) {
	reader, evictionCount := c.acquireOpenReader(number)
	if reader != nil {
		return reader, nil
	}
	file, err := c.directory.fs.Open(c.directory.getPath(number.FormatFileName(segment.RecordSuffix)),
		vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	reader = &segmentReader{File: file}
	reader.referenceCount.Store(1)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readers == nil {
		reader.release()
		return nil, newClosedError()
	}
	if c.readers[number] == nil && c.evictionCount == evictionCount {
		for victim, victimReader := range c.readers {
			if len(c.readers) < maxOpenReaders {
				break
			}
			delete(c.readers, victim)
			victimReader.release()
		}
		reader.referenceCount.Add(1)
		c.readers[number] = reader
	}
	return reader, nil
}

// evict closes a segment's file once its reads end. An open descriptor would keep the space of a
// removed file allocated.
func (c *readerCache) evict(number segment.Number) {
	c.mutex.Lock()
	reader := c.readers[number]
	delete(c.readers, number)
	c.evictionCount++
	c.mutex.Unlock()
	if reader != nil {
		reader.release()
	}
}

func (c *readerCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reader := range c.readers {
		reader.release()
	}
	c.readers = nil
}
