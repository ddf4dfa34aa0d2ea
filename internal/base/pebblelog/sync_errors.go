package pebblelog

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFS returns a file system that logs each failed write or sync of a write-ahead log. If Pebble meets
// that failure while it switches logs, it panics in a way that loses the error's text, and has
// no listener for it.
func (l Logger) WrapFS(fileSystem vfs.FS) vfs.FS { return loggingFS{fileSystem, l} }

type loggingFS struct {
	vfs.FS
	logger Logger
}

func (f loggingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.wrapFile(file, path), err
}

func (f loggingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldPath, path, category)
	return f.wrapFile(file, path), err
}

func (f loggingFS) wrapFile(file vfs.File, path string) vfs.File {
	if file == nil || !strings.HasSuffix(path, ".log") {
		return file
	}
	return loggingFile{file, path, f.logger}
}

type loggingFile struct {
	vfs.File
	path   string
	logger Logger
}

func (f loggingFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.logFailure(err)
}

func (f loggingFile) Sync() error { return f.logFailure(f.File.Sync()) }

func (f loggingFile) SyncData() error { return f.logFailure(f.File.SyncData()) }

func (f loggingFile) logFailure(err error) error {
	if err != nil {
		f.logger.Errorf("cannot write or sync %s: %v", f.path, err)
	}
	return err
}
