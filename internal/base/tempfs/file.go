package tempfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// content is an unlinked file.
type content struct {
	unlinked *os.File
	// referenceCount counts its names and the open files.
	referenceCount atomic.Int64
}

// createContent returns one reference. The file is empty for as long as it has a name.
func createContent(directory string) (*content, error) {
	created, err := os.CreateTemp(directory, "photostore-temporary-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file: %w", err)
	}
	if err := os.Remove(created.Name()); err != nil {
		return nil, errors.Join(err, created.Close())
	}
	return (&content{unlinked: created}).acquire(), nil
}

func (c *content) acquire() *content {
	c.referenceCount.Add(1)
	return c
}

func (c *content) release() error {
	if c.referenceCount.Add(-1) > 0 {
		return nil
	}
	return c.unlinked.Close()
}

// file implements vfs.File. Nothing needs to be durable, so it never syncs.
type file struct {
	content  *content
	name     string
	offset   int64
	isClosed atomic.Bool
}

func (f *file) Close() error {
	if f.isClosed.Swap(true) {
		return fs.ErrClosed
	}
	return f.content.release()
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	return f.content.unlinked.ReadAt(data, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.content.unlinked.WriteAt(data, offset)
}

func (f *file) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.offset)
	if f.offset += int64(count); count > 0 && errors.Is(err, io.EOF) {
		return count, nil
	}
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Stat() (vfs.FileInfo, error) {
	info, err := f.content.unlinked.Stat()
	if err != nil {
		return nil, err
	}
	return fileInfo{info, f.name}, nil
}

func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Sync() error                    { return nil }
func (*file) SyncData() error                { return nil }
func (*file) SyncTo(int64) (bool, error)     { return true, nil }

// Fd hides the descriptor, which all open files of the content share.
func (*file) Fd() uintptr { return vfs.InvalidFd }

type fileInfo struct {
	fs.FileInfo
	name string
}

func (i fileInfo) Name() string { return i.name }

func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
