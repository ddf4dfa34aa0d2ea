package blobstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

const (
	doubleWriteFileName       = "doublewrite"
	lockFileName              = "lock"
	identityFileName          = "identity"
	temporaryIdentityFileName = "identity.new"
	progressFileName          = "progress"
	reserveFileName           = "reserve"
	scrubFileName             = "scrub"
)

// syncError wraps a failed fsync. The kernel may have dropped the dirty pages, so a retry that
// succeeds proves nothing (invariant I9).
type syncError struct{ error }

func (e syncError) Unwrap() error { return e.error }

func syncFile(file vfs.File) error {
	if err := file.SyncData(); err != nil {
		return syncError{err}
	}
	return nil
}

// directory is a locked data directory.
type directory struct {
	fs     vfs.FS
	path   string
	handle vfs.File
	lock   io.Closer
	// lockInode identifies the lock file, which is open and so keeps its number from being reused.
	lockInode uint64
	geometry  uncached.Geometry
	// isReadOnly means that the file system is mounted read-only. No process can write it, so it needs no lock.
	isReadOnly bool
	// holesKeepSpace means that a hole frees no space until the rest of its extent is gone too.
	holesKeepSpace bool
	// queue is Options.Queue.
	queue *diskqueue.Queue
}

func openDirectory(fs vfs.FS, path string) (*directory, error) {
	if err := (&directory{fs: fs, path: path}).checkOwnership(); err != nil {
		return nil, err
	}
	if err := fsync.CreateDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockFileName))
	isReadOnly := errors.Is(err, syscall.EROFS)
	if isReadOnly {
		lock = io.NopCloser(nil)
	} else if err != nil {
		return nil, fmt.Errorf("lock data directory %s (is another process using it?): %w", path, err)
	}
	lockInfo, err := fs.Stat(fs.PathJoin(path, lockFileName))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	handle, err := fs.OpenDir(path)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &directory{
		fs: fs, path: path, handle: handle, lock: lock, lockInode: getInode(lockInfo), isReadOnly: isReadOnly,
	}, nil
}

// loadGeometry examines the file system through the identity file, which must exist.
func (d *directory) loadGeometry() error {
	file, err := d.fs.Open(d.getPath(identityFileName))
	if err != nil {
		return err
	}
	d.geometry, d.holesKeepSpace = uncached.MeasureGeometry(file), isOnBtrfs(file)
	return file.Close()
}

func (d *directory) close() error { return errors.Join(d.handle.Close(), d.lock.Close()) }

func (d *directory) sync() error {
	if err := d.handle.Sync(); err != nil {
		return syncError{err}
	}
	return nil
}

func (d *directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

// openForWriting opens the named file, and creates it if it is missing.
func (d *directory) openForWriting(name string) (vfs.File, error) {
	return d.fs.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified)
}

// readMedium calls read with a segment as the disk holds it. Every decision that a copy is intact
// rests on it, and not on the page cache.
func (d *directory) readMedium(number segment.Number, read func(*uncached.Reader) error) error {
	file, err := d.fs.Open(d.getPath(number.FormatFileName(segment.RecordSuffix)))
	if err != nil {
		return err
	}
	defer file.Close()
	return read(uncached.NewReader(file, d.geometry))
}

func (d *directory) statSegment(number segment.Number) (vfs.FileInfo, error) {
	return d.fs.Stat(d.getPath(number.FormatFileName(segment.RecordSuffix)))
}

// removeFile removes the named file if it exists.
func (d *directory) removeFile(name string) error {
	if err := d.fs.Remove(d.getPath(name)); err != nil && !isNotExist(err) {
		return err
	}
	return nil
}

// readFile returns the content of the named file, in buffer if that is large enough.
func (d *directory) readFile(name string, buffer []byte) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if int64(cap(buffer)) < info.Size() {
		buffer = make([]byte, info.Size())
	}
	buffer = buffer[:info.Size()]
	_, err = io.ReadFull(file, buffer)
	return buffer, err
}

// writeChecksummedFile replaces the named file by content and its CRC-32C. With durable set, it
// syncs the file, but not the directory.
func (d *directory) writeChecksummedFile(name string, content []byte, durable bool) error {
	file, err := d.fs.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(content, model.ComputeCRC(content)), 0)
	if err == nil && durable {
		err = syncFile(file)
	}
	return errors.Join(err, file.Close())
}

// readChecksummedFile returns the content that writeChecksummedFile stored.
func (d *directory) readChecksummedFile(name string, buffer []byte) ([]byte, error) {
	data, err := d.readFile(name, buffer)
	if err != nil {
		return nil, err
	}
	end := len(data) - segment.ChecksumSize
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != model.ComputeCRC(data[:end]) {
		return nil, fmt.Errorf("file %s does not match its checksum: %w", d.getPath(name), errChecksumMismatch)
	}
	return data[:end], nil
}
