// Package tempfs provides a temporary directory that cannot outlive its process.
//
// The names of the directory exist only in memory. The content of each file is in an unlinked file on a disk, which no
// other process can open by name, and which the kernel frees when the process ends, even by SIGKILL. Each file takes
// one descriptor until it is removed.
package tempfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is the operating system's file system, except for the paths at and below Root.
type FS struct {
	vfs.FS
	// Root is an absolute path that the operating system does not have.
	Root string

	mutex sync.Mutex
	// names has the directories, and an empty file for each key of contents.
	names    *vfs.MemFS
	contents map[string]*content
}

// New returns a file system with an empty Root, whose content is on the disk of parent. An empty parent is os.TempDir.
func New(parent string) (*FS, error) {
	if parent == "" {
		parent = os.TempDir()
	}
	root, err := filepath.Abs(filepath.Join(parent, ".photostore-temporary"))
	if err != nil {
		return nil, err
	}
	f := &FS{FS: vfs.Default, Root: root, names: vfs.NewMem(), contents: map[string]*content{}}
	return f, f.names.MkdirAll(root, 0o700)
}

// Close frees each file as soon as it is no longer open.
func (f *FS) Close() error { return f.RemoveAll(f.Root) }

func isWithin(path, directory string) bool {
	path = filepath.Clean(path)
	return path == directory || strings.HasPrefix(path, directory+string(filepath.Separator))
}

func (f *FS) selectNames(path string) vfs.FS {
	if isWithin(path, f.Root) {
		return f.names
	}
	return f.FS
}

// Create implements vfs.FS.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isWithin(path, f.Root) {
		return f.FS.Create(path, category)
	}
	created, err := createContent(filepath.Dir(f.Root))
	if err != nil {
		return nil, err
	}
	opened := &file{content: created, name: filepath.Base(path)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	placeholder, err := f.names.Create(path, category)
	if err == nil {
		err = errors.Join(placeholder.Close(), f.setContent(path, created))
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

// setContent releases the former content of path. added is nil if path no longer exists.
func (f *FS) setContent(path string, added *content) error {
	path = filepath.Clean(path)
	former := f.contents[path]
	if delete(f.contents, path); added != nil {
		f.contents[path] = added.acquire()
	}
	if former == nil {
		return nil
	}
	return former.release()
}

// listFiles returns the files at and below path.
func (f *FS) listFiles(path string) []string {
	if path = filepath.Clean(path); f.contents[path] != nil {
		return []string{path}
	}
	isOutside := func(file string) bool { return !isWithin(file, path) }
	return slices.DeleteFunc(slices.Collect(maps.Keys(f.contents)), isOutside)
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if stored := f.contents[filepath.Clean(path)]; stored != nil {
		return &file{content: stored.acquire(), name: filepath.Base(path)}, nil
	}
	return f.selectNames(path).Open(path, options...)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if !isWithin(path, f.Root) {
		return f.FS.OpenReadWrite(path, category, options...)
	}
	opened, err := f.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.Create(path, category)
	}
	return opened, err
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newPath, category)
}

// Stat implements vfs.FS.
func (f *FS) Stat(path string) (vfs.FileInfo, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if stored := f.contents[filepath.Clean(path)]; stored != nil {
		return (&file{content: stored, name: filepath.Base(path)}).Stat()
	}
	return f.selectNames(path).Stat(path)
}

// changeName calls operation with the file system of both paths, and fails if only one is within Root.
func (f *FS) changeName(name, oldPath, newPath string, operation func(vfs.FS) error) error {
	if isWithin(oldPath, f.Root) != isWithin(newPath, f.Root) {
		return &os.LinkError{Op: name, Old: oldPath, New: newPath, Err: errors.ErrUnsupported}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return operation(f.selectNames(oldPath))
}

// Link implements vfs.FS.
func (f *FS) Link(oldPath, newPath string) error {
	return f.changeName("link", oldPath, newPath, func(names vfs.FS) error {
		if err := names.Link(oldPath, newPath); err != nil {
			return err
		}
		return f.setContent(newPath, f.contents[filepath.Clean(oldPath)])
	})
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	return f.changeName("rename", oldPath, newPath, func(names vfs.FS) error {
		err := names.Rename(oldPath, newPath)
		if err != nil || oldPath == newPath {
			return err
		}
		for _, replaced := range f.listFiles(newPath) {
			err = errors.Join(err, f.setContent(replaced, nil))
		}
		for _, moved := range f.listFiles(oldPath) {
			f.contents[newPath+strings.TrimPrefix(moved, oldPath)] = f.contents[moved]
			delete(f.contents, moved)
		}
		return err
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error { return f.removeFiles(path, f.selectNames(path).Remove) }

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(path string) error { return f.removeFiles(path, f.selectNames(path).RemoveAll) }

func (f *FS) removeFiles(path string, removeName func(string) error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := removeName(path)
	if err != nil {
		return err
	}
	for _, removed := range f.listFiles(path) {
		err = errors.Join(err, f.setContent(removed, nil))
	}
	return err
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(path string) (vfs.File, error) { return f.selectNames(path).OpenDir(path) }

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(path string, mode os.FileMode) error {
	return f.selectNames(path).MkdirAll(path, mode)
}

// Lock implements vfs.FS.
func (f *FS) Lock(path string) (io.Closer, error) { return f.selectNames(path).Lock(path) }

// List implements vfs.FS.
func (f *FS) List(path string) ([]string, error) { return f.selectNames(path).List(path) }

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if isWithin(path, f.Root) {
		path = filepath.Dir(f.Root)
	}
	return f.FS.GetDiskUsage(path)
}

// Unwrap implements vfs.FS. It returns nil, because a caller that bypassed f would create named files.
func (f *FS) Unwrap() vfs.FS { return nil }
