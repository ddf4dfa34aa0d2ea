package uncached

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"photostore/internal/base/buffer"
)

// ErrShortRead means that a read of the medium ended before the end of the file.
var ErrShortRead = errors.New("the disk returned fewer bytes than the file holds")

// corruptionErrors are the errors by which Linux file systems report a damaged block or inode.
var corruptionErrors = []error{unix.EIO, unix.EBADMSG, unix.EUCLEAN, unix.ENODATA, unix.EILSEQ}

// IsUnreadable reports whether err means that the disk cannot return the blocks that a read asked for.
func IsUnreadable(err error) bool {
	return errors.Is(err, ErrShortRead) ||
		slices.ContainsFunc(corruptionErrors, func(target error) bool { return errors.Is(err, target) })
}

const (
	// minAlignment is the size of a page.
	minAlignment = 4096
	// maxAlignment is the largest sector and block size that Linux supports.
	maxAlignment = 64 << 10
	// maxReadBytes bounds the buffer of one read of the medium.
	maxReadBytes = 1 << 20
)

// Geometry describes a file system.
type Geometry struct {
	// alignment applies to holes, and to the offsets, lengths and buffers of direct I/O.
	alignment int64
	// isDirectIOConfirmed is set if the kernel states that O_DIRECT bypasses the page cache. Some
	// file systems accept the flag and use the cache nevertheless.
	isDirectIOConfirmed bool
}

// AlignDown returns the last aligned offset up to offset.
func (g Geometry) AlignDown(offset int64) int64 { return offset / g.alignment * g.alignment }

// AlignUp returns the first aligned offset from offset on.
func (g Geometry) AlignUp(offset int64) int64 { return g.AlignDown(offset + g.alignment - 1) }

// IsAligned reports whether data, which is not empty, starts at an address that is suitable for direct I/O.
func (g Geometry) IsAligned(data []byte) bool { return countBytesToAlignment(data, g.alignment) == 0 }

// GetAlignedBuffer returns a buffer of the given length that is suitable for direct I/O.
func (g Geometry) GetAlignedBuffer(length int64) *buffer.Buffer {
	aligned := buffer.Get(int(length + g.alignment))
	aligned.Bytes = alignSlice(aligned.Bytes, g.alignment)[:length]
	return aligned
}

// Reader reads what the disk holds, and not what the page cache holds. The two differ after
// a failed write-back, since Linux marks the pages clean and keeps them, and when the disk has
// lost data that is still cached.
type Reader struct {
	file     vfs.File
	geometry Geometry
	isDirect bool
}

// NewReader returns a reader of file, which the caller must not read in any other way.
func NewReader(file vfs.File, geometry Geometry) *Reader {
	return &Reader{file: file, geometry: geometry, isDirect: EnableDirectIO(file) == nil}
}

// ReadAt implements io.ReaderAt for any offset and length.
func (r *Reader) ReadAt(destination []byte, offset int64) (int, error) {
	if !r.geometry.isDirectIOConfirmed {
		EvictPages(r.file, offset, offset+int64(len(destination)))
	}
	if !r.isDirect {
		return r.file.ReadAt(destination, offset)
	}
	count := 0
	for count < len(destination) {
		chunk := destination[count:min(len(destination), count+maxReadBytes)]
		length, err := r.readChunk(chunk, offset+int64(count))
		count += length
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

func (r *Reader) readChunk(destination []byte, offset int64) (int, error) {
	blocks, err := r.readBlocks(offset, len(destination))
	defer blocks.Release()
	return copy(destination, blocks.Bytes), err
}

// ReadBuffer returns length bytes from offset. If the file allows direct reads, it makes one and copies nothing.
func (r *Reader) ReadBuffer(offset int64, length int) (blocks *buffer.Buffer, err error) {
	if !r.geometry.isDirectIOConfirmed {
		EvictPages(r.file, offset, offset+int64(length))
	}
	return r.ReadBufferWithoutEviction(offset, length)
}

// ReadBufferWithoutEviction is ReadBuffer for a caller that accepts cached bytes.
func (r *Reader) ReadBufferWithoutEviction(offset int64, length int) (blocks *buffer.Buffer, err error) {
	if r.isDirect {
		blocks, err = r.readBlocks(offset, length)
	} else {
		blocks = buffer.Get(length)
		_, err = io.ReadFull(io.NewSectionReader(r.file, offset, int64(length)), blocks.Bytes)
	}
	if err != nil {
		blocks.Release()
		return nil, err
	}
	return blocks, nil
}

// readBlocks always returns a buffer. After an error, it has fewer than length bytes.
func (r *Reader) readBlocks(offset int64, length int) (*buffer.Buffer, error) {
	start := r.geometry.AlignDown(offset)
	blocks := r.geometry.GetAlignedBuffer(r.geometry.AlignUp(offset+int64(length)) - start)
	count, err := readDirect(r.file, blocks.Bytes, start)
	if err != nil {
		blocks.Bytes = nil
		return blocks, err
	}
	skippedSize := int(offset - start)
	blocks.Bytes = blocks.Bytes[min(skippedSize, count):min(skippedSize+length, count)]
	if blocks.Len() < length {
		return blocks, r.explainShortRead(offset + int64(blocks.Len()))
	}
	return blocks, nil
}

// explainShortRead returns the reason why a read stopped at offset.
func (r *Reader) explainShortRead(offset int64) error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	if offset >= info.Size() {
		return io.EOF
	}
	return ErrShortRead
}
