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
	return &directFile{
		File: file, medium: NewReader(file, MeasureGeometry(file)), window: make([]byte, 0, windowBytes),
	}, nil
}

// directFile serves reads of any size and offset from an aligned window of the file.
type directFile struct {
	vfs.File
	medium *Reader
	// readOffset is the position of Read.
	readOffset int64

	mutex        sync.Mutex
	window       []byte
	windowOffset int64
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
		if !f.isInWindow(position) {
			if err := f.moveWindow(position); err != nil {
				return count, err
			}
		}
		count += copy(destination[count:], f.window[position-f.windowOffset:])
	}
	return count, nil
}

func (f *directFile) isInWindow(position int64) bool {
	return position >= f.windowOffset && position < f.windowOffset+int64(len(f.window))
}

// moveWindow reads the window that holds position, or returns io.EOF.
func (f *directFile) moveWindow(position int64) error {
	f.window, f.windowOffset = f.window[:0], position-position%windowBytes
	count, err := f.medium.ReadAt(f.window[:windowBytes], f.windowOffset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	f.window = f.window[:count]
	if !f.isInWindow(position) {
		return io.EOF
	}
	return nil
}
