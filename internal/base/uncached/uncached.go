// Package uncached reads files from the storage medium instead of the page cache, so that a
// verification finds what a restart would read. It evicts pages only where direct I/O is in doubt.
package uncached

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// windowBytes is the size of one read of a wrapped file from the medium.
const windowBytes = 1 << 20

// Wrap returns fileSystem with an Open that bypasses the page cache.
func Wrap(fileSystem vfs.FS) vfs.FS { return directFS{fileSystem} }

type directFS struct{ vfs.FS }

func (d directFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name)
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	return newDirectFile(file, NewReader(file, MeasureGeometry(file))), nil
}

func newDirectFile(file vfs.File, medium io.ReaderAt) *directFile {
	return &directFile{File: file, medium: medium, window: make([]byte, 0, windowBytes), windowOffset: -1}
}

// directFile serves reads of any size and offset from an aligned window of a file that does not change.
type directFile struct {
	vfs.File
	medium io.ReaderAt
	// readOffset is the position of Read.
	readOffset int64

	mutex        sync.Mutex
	window       []byte
	windowOffset int64
	// isWindowUnreadable sends each read to the medium, because one bad sector must not hide its neighbours.
	isWindowUnreadable bool
}

func (f *directFile) Read(destination []byte) (int, error) {
	count, err := f.ReadAt(destination, f.readOffset)
	f.readOffset += int64(count)
	return count, err
}

func (f *directFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for count < len(destination) {
		position := offset + int64(count)
		f.moveWindow(position - position%windowBytes)
		if f.isWindowUnreadable {
			restCount, err := f.medium.ReadAt(destination[count:], position)
			return count + restCount, err
		}
		if position >= f.windowOffset+int64(len(f.window)) {
			return count, io.EOF
		}
		count += copy(destination[count:], f.window[position-f.windowOffset:])
	}
	return count, nil
}

// moveWindow reads the window at offset, unless that is the present one.
func (f *directFile) moveWindow(offset int64) {
	if offset != f.windowOffset {
		count, err := f.medium.ReadAt(f.window[:windowBytes], offset)
		f.window, f.windowOffset = f.window[:count], offset
		f.isWindowUnreadable = err != nil && !errors.Is(err, io.EOF)
	}
}
