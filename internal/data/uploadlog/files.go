package uploadlog

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
	"photostore/internal/base/hungfs"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

const fileSuffix = ".uploads"

// logFile is one file of the log. Log.mutex guards the fields before handleMutex.
type logFile struct {
	number segment.Number
	// sizeBytes includes the preallocation. The next batch starts at endOffset.
	sizeBytes, endOffset int64
	// records holds the unreleased records by their offset.
	records map[uint32]segment.Entry
	// isSealed means that no further commit starts on the file, and isWriting that one is running.
	isSealed, isWriting bool
	// mayHideRecords means that the scan has failed for a part of the file. It stays until DiscardHiddenRecords.
	mayHideRecords bool
	// releasedAt is the time of the last release, or zero once the released records are erased.
	createdAt, releasedAt time.Time

	// handleMutex is held during each read. handle is nil before the file's creation and after its removal.
	handleMutex sync.RWMutex
	handle      vfs.File
	medium      *uncached.Reader

	// Only the writer uses these offsets: the end of the last large commit, and that of the written zeros.
	smallCommitsStart, zeroFillEnd int64
}

// IsFileName reports whether name is that of a file of any disk's upload log.
func IsFileName(name string) bool { return strings.HasSuffix(name, fileSuffix) }

// getNameSuffix names the disk, so that the log never removes a file of another one.
func (l *Log) getNameSuffix() string { return fmt.Sprintf("-%016x%s", l.options.Disk, fileSuffix) }

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.options.Directory, name) }

func (l *Log) getFilePath(number segment.Number) string {
	return l.getPath(number.FormatFileName(l.getNameSuffix()))
}

// listFileNumbers returns the files of this disk in the directory.
func (l *Log) listFileNumbers() (numbers []segment.Number, _ error) {
	names, err := l.options.FS.List(l.options.Directory)
	for _, name := range names {
		if number, isFile := segment.ParseFileName(name, l.getNameSuffix()); isFile && number.IsInUploadLog() {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// HasFiles reports whether a directory, which need not exist, has a file of the upload log of disk.
func HasFiles(fileSystem vfs.FS, directory string, disk model.DiskID) (bool, error) {
	numbers, err := hungfs.Run(fileSystem, func(view vfs.FS) ([]segment.Number, error) {
		return (&Log{options: Options{FS: view, Directory: directory, Disk: disk}}).listFileNumbers()
	}, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return len(numbers) > 0, err
}

// addFile registers a file. The caller holds mutex.
func (l *Log) addFile(number segment.Number, sizeBytes int64) *logFile {
	file := &logFile{number: number, sizeBytes: sizeBytes, records: map[uint32]segment.Entry{}, createdAt: time.Now()}
	l.files[number], l.usedBytes = file, l.usedBytes+sizeBytes
	return file
}

// recoverFiles keeps a file that it cannot read, since that may hold a blob's only copy. It sets scanFailure, and
// returns the other errors.
func (l *Log) recoverFiles() (recovered []segment.Entry, err error) {
	marker, err := l.options.FS.Open(l.getPath(l.options.MarkerName))
	if err != nil {
		return nil, err
	}
	l.marker, l.geometry = marker, uncached.MeasureGeometry(marker)
	numbers, err := l.listFileNumbers()
	if err == nil && len(numbers) > 0 {
		// A killed process can leave names and records that are visible but not durable.
		err = fsync.SyncDirectory(l.options.FS, l.options.Directory)
	}
	isDurable := err == nil
	for _, number := range numbers {
		entries, scanErr, fileErr := l.recoverFile(number)
		isSuspect := scanErr != nil || fileErr != nil || !isDurable
		for _, e := range entries {
			recovered = append(recovered, e.WithCorruptFlag(e.IsCorrupt() || isSuspect))
		}
		l.scanFailure, err = errors.Join(l.scanFailure, scanErr), errors.Join(err, fileErr)
	}
	return recovered, err
}

// recoverFile returns entries together with scanErr if the file is partly readable, and with fileErr if it may not be
// durable.
func (l *Log) recoverFile(number segment.Number) (entries []segment.Entry, scanErr, fileErr error) {
	handle, fileErr := l.options.FS.OpenReadWrite(l.getFilePath(number), vfs.WriteCategoryUnspecified)
	if fileErr == nil {
		fileErr = handle.SyncData()
	} else if handle, _ = l.options.FS.Open(l.getFilePath(number)); handle == nil {
		return nil, nil, fileErr
	}
	info, err := handle.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, handle.Close())
	}
	medium := uncached.NewReader(handle, l.geometry)
	entries, err = l.options.ScanFile(medium, info.Size(), segment.Address{Disk: l.options.Disk, Segment: number})
	if err != nil {
		scanErr = fmt.Errorf("scan %s: %w", l.getFilePath(number), err)
	}
	file := l.addFile(number, info.Size())
	file.mayHideRecords = scanErr != nil
	file.handle, file.medium, file.isSealed, file.releasedAt = handle, medium, true, time.Now()
	for _, e := range entries {
		file.records[e.Offset] = e
	}
	return entries, scanErr, fileErr
}

// createFile allocates the file's space. The first commit makes its name durable.
func (l *Log) createFile(file *logFile) error {
	if err := l.checkDirectory(); err != nil {
		return err
	}
	handle, err := l.options.FS.OpenReadWrite(l.getFilePath(file.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file.handleMutex.Lock()
	file.handle, file.medium = handle, uncached.NewReader(handle, l.geometry)
	file.handleMutex.Unlock()
	if err := handle.Preallocate(0, l.getFileBytes()); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

func (l *Log) getFileBytes() int64 {
	return l.geometry.AlignUp(min(l.options.SizeBytes/filesPerLog, maxFileBytes))
}

func (f *logFile) closeHandle() {
	f.handleMutex.Lock()
	defer f.handleMutex.Unlock()
	if f.handle != nil {
		_ = f.handle.Close() // Every acknowledged record is synced already.
	}
	f.handle, f.medium = nil, nil
}

// checkDirectory returns an error if the directory was emptied, replaced or unmounted.
func (l *Log) checkDirectory() error {
	if err := l.checkName(l.marker, l.getPath(l.options.MarkerName)); err != nil {
		return fmt.Errorf("%w; the node uses the directory again after a restart", err)
	}
	return nil
}

// checkName returns an error unless a start would find the open file at path.
func (l *Log) checkName(handle vfs.File, path string) error {
	opened, err := handle.Stat()
	if err != nil {
		return err
	}
	named, err := l.options.FS.Stat(path)
	if err == nil && identifyFile(named) != identifyFile(opened) {
		err = fmt.Errorf("another program has replaced %s", path)
	}
	return err
}

// identifyFile returns zeros on a file system without inode numbers.
func identifyFile(info fs.FileInfo) (deviceAndInode [2]uint64) {
	if stat, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return [2]uint64{stat.Dev, stat.Ino}
	}
	return deviceAndInode
}
