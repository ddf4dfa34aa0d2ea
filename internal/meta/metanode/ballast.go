package metanode

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
)

const (
	ballastName = "ballast"
	// The ballast is as large as the node's other files, in multiples of ballastUnitBytes and up to maxBallastBytes.
	ballastUnitBytes = 8 << 20
	maxBallastBytes  = 512 << 20
	// ballastSpaceDivisor bounds the ballast's share of the space that would be free without it.
	ballastSpaceDivisor = 8
	ballastInterval     = 5 * time.Second
	// statBlockBytes is the unit of syscall.Stat_t.Blocks.
	statBlockBytes = 512
)

// ballast is a file without content that the node removes when other files have filled its disk. The disk is then
// below its reserve, so the group refuses new objects, and the space remains for deletes (invariant I9).
type ballast struct {
	nodeDirectory, path string
	logger              *slog.Logger
	// mutex is held while the file changes.
	mutex      sync.Mutex
	isReleased atomic.Bool
}

// newFileSystem returns a file system that releases the ballast after ENOSPC, and repeats that write once.
// It never repeats a sync.
func (b *ballast) newFileSystem() vfs.FS {
	return ballastFS{vfs.OnDiskFull(vfs.Default, b.releaseSpace), b}
}

func (b *ballast) releaseSpace() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased.Store(true)
	if err := os.Remove(b.path); !errors.Is(err, fs.ErrNotExist) {
		b.logger.Error("the disk is full; removing the ballast file", "path", b.path, "error", err)
	}
}

func (b *ballast) run(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Hour}
	wait.RunSteps(ctx, nil, func() time.Duration {
		if err := b.allocateSpace(); err != nil {
			failureLog.Do(func() { b.logger.Warn("cannot allocate the ballast file", "path", b.path, "error", err) })
		}
		return ballastInterval
	})
}

// allocateSpace creates or extends the file.
func (b *ballast) allocateSpace() error {
	storedBytes := b.measureOtherFiles()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var currentBytes int64
	if info, err := os.Stat(b.path); err == nil {
		// A copy of the file can be sparse.
		currentBytes = min(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*statBlockBytes)
	}
	usage, err := vfs.Default.GetDiskUsage(b.nodeDirectory)
	targetBytes := min(storedBytes+ballastUnitBytes, maxBallastBytes,
		(int64(usage.AvailBytes)+currentBytes)/ballastSpaceDivisor) / ballastUnitBytes * ballastUnitBytes
	if err != nil || targetBytes <= currentBytes {
		return err
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	b.isReleased.Store(false)
	return errors.Join(syscall.Fallocate(int(file.Fd()), 0, 0, targetBytes), file.Close())
}

// measureOtherFiles stops counting at maxBallastBytes. It skips the files that compactions remove meanwhile.
func (b *ballast) measureOtherFiles() (totalBytes int64) {
	_ = filepath.Walk(b.nodeDirectory+"/", func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != b.path {
			totalBytes += info.Size()
		}
		if totalBytes >= maxBallastBytes {
			return filepath.SkipAll
		}
		return nil
	})
	return totalBytes
}

// ballastFS keeps the preallocation of one write-ahead log from taking all the released space.
type ballastFS struct {
	vfs.FS
	ballast *ballast
}

func (f ballastFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f ballastFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f ballastFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return ballastFile{file, f.ballast}, nil
}

type ballastFile struct {
	vfs.File
	ballast *ballast
}

func (f ballastFile) Preallocate(offset, length int64) error {
	if f.ballast.isReleased.Load() {
		return nil
	}
	return f.File.Preallocate(offset, length)
}
