package blobstore

import (
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
)

const (
	// pageSize is the unit in which the kernel fails a read, and the smallest alignment.
	pageSize = 4096
	// maxAlignment is the largest sector and block size that Linux supports.
	maxAlignment = 64 << 10
	// maxMediumReadBytes bounds the buffer of one read of the medium.
	maxMediumReadBytes = 1 << 20
)

// geometry describes the file system of a data directory.
type geometry struct {
	// alignment applies to holes, and to the offsets, lengths and buffers of direct I/O.
	alignment int64
	// isDirectIOConfirmed is set if the kernel states that O_DIRECT bypasses the page cache. Some
	// file systems accept the flag and use the cache nevertheless.
	isDirectIOConfirmed bool
}

func (g geometry) alignDown(offset int64) int64 { return offset / g.alignment * g.alignment }
func (g geometry) alignUp(offset int64) int64   { return roundUp(offset, g.alignment) }

// getAlignedBuffer returns a buffer of the given length that is suitable for direct I/O.
func (g geometry) getAlignedBuffer(length int64) *buffer.Buffer {
	aligned := buffer.Get(int(length + g.alignment))
	start := -uintptr(unsafe.Pointer(&aligned.Bytes[0])) % uintptr(g.alignment)
	aligned.Bytes = aligned.Bytes[start:][:length]
	return aligned
}

// mediumReader reads what the disk holds, and not what the page cache holds. The two differ after
// a failed write-back, since Linux marks the pages clean and keeps them, and when the disk has
// lost data that is still cached. Every decision that a copy is intact uses a mediumReader.
type mediumReader struct {
	file     vfs.File
	geometry geometry
	isDirect bool
}

func (d *directory) openMedium(number segmentNumber) (*mediumReader, error) {
	file, err := d.fs.Open(d.getPath(number.formatFileName(segmentSuffix)))
	if err != nil {
		return nil, err
	}
	return &mediumReader{file: file, geometry: d.geometry, isDirect: enableDirectIO(file) == nil}, nil
}

// release closes the file. It is read-only, so no data depends on the result.
func (r *mediumReader) release() { _ = r.file.Close() }

// ReadAt implements io.ReaderAt for any offset and length.
func (r *mediumReader) ReadAt(destination []byte, offset int64) (int, error) {
	if !r.geometry.isDirectIOConfirmed {
		evictPages(r.file, extent{start: offset, end: offset + int64(len(destination))})
	}
	if !r.isDirect {
		return r.file.ReadAt(destination, offset)
	}
	count := 0
	for count < len(destination) {
		chunk := destination[count:min(len(destination), count+maxMediumReadBytes)]
		length, err := r.readChunk(chunk, offset+int64(count))
		count += length
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

func (r *mediumReader) readChunk(destination []byte, offset int64) (int, error) {
	start := r.geometry.alignDown(offset)
	blocks := r.geometry.getAlignedBuffer(r.geometry.alignUp(offset+int64(len(destination))) - start)
	defer blocks.Release()
	length, err := readDirect(r.file, blocks.Bytes, start)
	if err != nil {
		return 0, err
	}
	count := copy(destination, blocks.Bytes[min(int(offset-start), length):length])
	if count < len(destination) {
		return count, r.explainShortRead(offset + int64(count))
	}
	return count, nil
}

// explainShortRead returns the reason why a read stopped at offset.
func (r *mediumReader) explainShortRead(offset int64) error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	if offset >= info.Size() {
		return io.EOF
	}
	return errUnreadable
}
