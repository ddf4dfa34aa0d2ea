package index

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes replaces Pebble's fixed 4 KiB, with which system calls are a third of a compaction's time.
const tableBufferBytes = 64 << 10

// tableBufferingFS buffers the writes to new table files. Pebble only appends to such a file, and
// closes it before any read.
type tableBufferingFS struct{ vfs.FS }

func (fs tableBufferingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	return &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes)}, nil
}

func (fs tableBufferingFS) Unwrap() vfs.FS { return fs.FS }

// bufferedFile flushes before each kind of sync, and before it closes.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
