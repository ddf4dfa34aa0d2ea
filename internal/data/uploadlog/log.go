package uploadlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"photostore/internal/base/hungfs"
	"photostore/internal/base/uncached"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

const (
	// A file has 1/filesPerLog of the log's size, up to maxFileBytes, and may exceed that by its last batch.
	filesPerLog  = 16
	maxFileBytes = 16 << 20
	// defaultWriteTimeout leaves the hard disk most of the 250 ms in which a PUT should complete.
	defaultWriteTimeout = 80 * time.Millisecond
	defaultHungTimeout  = 8 * time.Second
	// defaultSpaceTimeout exceeds the time between two fsyncs of a hard disk that works.
	defaultSpaceTimeout = time.Second
	// retryInterval is the time for which the log takes no write after a failure.
	retryInterval = 5 * time.Second
)

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	// MarkerName is a file of Directory that nothing replaces. If it is replaced, so was the directory.
	// A log that takes no writes needs none.
	MarkerName string
	// SizeBytes bounds the files. A log of size zero takes no writes.
	SizeBytes int64
	// CountBorrowedBytes, unless nil, returns the space that the files may take beyond SizeBytes for now. It must not
	// block. If it falls, the log returns the space with the next files that it removes.
	CountBorrowedBytes func() int64

	Disk   model.DiskID
	Logger *slog.Logger
	// ScanFile returns the records of a file that an earlier process wrote. With an error, they may be incomplete.
	ScanFile func(medium io.ReaderAt, size int64, address segment.Address) ([]segment.Entry, error)
	// OnFull, unless nil, is called when writes begin to wait for space. It must not block.
	OnFull func()
	// WriteTimeout bounds one commit, HungTimeout a read, and SpaceTimeout the wait for the removal of a file. Zero
	// selects their defaults.
	WriteTimeout, HungTimeout, SpaceTimeout time.Duration
}

// Log is safe for concurrent use.
//
// Lock order: batchMutex, mutex. No I/O happens under either.
type Log struct {
	options  Options
	geometry uncached.Geometry
	// marker stays open, which keeps its inode number from being reused. It is nil if Open has failed.
	marker vfs.File

	writerWakeup, cleanerWakeup chan struct{}
	stopWorkers                 context.CancelFunc
	workers                     sync.WaitGroup

	readMemory *semaphore.Weighted
	// lateReadCount is the number of reads that have timed out and not returned.
	lateReadCount atomic.Int32

	// batchMutex guards batch, the unanswered writes of the running commit, and is held while their blobs are read.
	batchMutex sync.Mutex
	batch      []Write

	// mutex guards the fields below, and those of each logFile.
	mutex sync.Mutex
	queue []Write
	// pendingBytes is the size of the queued writes, and usedBytes that of the files.
	pendingBytes, usedBytes int64
	files                   map[segment.Number]*logFile
	// active takes the next commit, unless it is nil or sealed.
	active     *logFile
	lastNumber segment.Number
	// isFull is set from the first wait for space until the queue is empty. waitingSince is zero unless the first
	// queued write lacks space, and isStuck is set from SpaceTimeout after that until a file is removed.
	isFull, isStuck bool
	waitingSince    time.Time
	// lateSince is zero unless the running commit has timed out.
	lateSince time.Time
	// writeFailure lasts until a commit succeeds, erasureFailure until a pass of the cleaner does,
	// scanFailure until DiscardHiddenRecords, and openFailure as long as the log.
	writeFailure, erasureFailure, scanFailure, openFailure error
	// retryAt is when the log takes writes again.
	retryAt time.Time
}

// Status describes a log.
type Status struct {
	SizeBytes, UsedBytes int64
	// IsLate means that a commit has timed out and not returned.
	IsLate bool
	// IsFull means that writes wait for space.
	IsFull bool
	// Failure, unless nil, is why the log takes no writes, or cannot read or erase its files.
	Failure error
}

// Open returns the log, and the records of earlier processes, each of which the caller must release. A log that
// cannot be opened reports that in its status.
func Open(options Options) (_ *Log, recovered []segment.Entry) {
	options.WriteTimeout = cmp.Or(options.WriteTimeout, defaultWriteTimeout)
	options.HungTimeout = cmp.Or(options.HungTimeout, defaultHungTimeout)
	options.SpaceTimeout = cmp.Or(options.SpaceTimeout, defaultSpaceTimeout)
	var entries []segment.Entry // An abandoned recovery may still set it.
	l, err := hungfs.Run(options.FS, func(view vfs.FS) (*Log, error) {
		l := newLog(options, view)
		entries, l.openFailure = l.recoverFiles()
		return l, nil
	}, func(late *Log) { late.closeHandles(late.sealFiles()) })
	if err != nil {
		l = newLog(options, options.FS)
		l.openFailure = fmt.Errorf("%s: %w; restart the node when it is back", options.Directory, err)
	} else {
		recovered = entries
	}
	if err := l.getRecoveryFailure(); err != nil {
		options.Logger.Error("cannot open the upload log", "directory", options.Directory, "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	l.stopWorkers = cancel
	l.workers.Go(func() { wait.RunSteps(ctx, l.writerWakeup, l.commitQueuedWrites) })
	l.workers.Go(func() { wait.RunSteps(ctx, l.cleanerWakeup, l.cleanFiles) })
	return l, recovered
}

func newLog(options Options, fileSystem vfs.FS) *Log {
	options.FS = fileSystem
	return &Log{
		options: options, files: map[segment.Number]*logFile{}, lastNumber: segment.Number(model.DrawID()),
		writerWakeup: make(chan struct{}, 1), cleanerWakeup: make(chan struct{}, 1),
		readMemory: semaphore.NewWeighted(maxActiveReadBytes),
	}
}

// GetStatus performs no I/O.
func (l *Log) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := Status{
		SizeBytes: l.GetSizeBytes(), UsedBytes: l.usedBytes, IsLate: !l.lateSince.IsZero(), IsFull: l.isFull,
		Failure: cmp.Or(l.getRecoveryFailure(), l.writeFailure, l.erasureFailure),
	}
	if l.lateReadCount.Load() > 0 || (status.IsLate && time.Since(l.lateSince) >= l.options.HungTimeout) {
		status.Failure = l.newHungError()
	}
	return status
}

// getRecoveryFailure requires that the caller holds mutex.
func (l *Log) getRecoveryFailure() error { return cmp.Or(l.openFailure, l.scanFailure) }

func (l *Log) newHungError() error {
	return fmt.Errorf("%s has not completed a request within %v", l.options.Directory, l.options.HungTimeout)
}

// recordWriteFailure ends the use of the active file, because a failed fsync is never retried (I9).
func (l *Log) recordWriteFailure(err error) {
	l.mutex.Lock()
	isNew := l.writeFailure == nil
	l.writeFailure, l.retryAt = err, time.Now().Add(retryInterval)
	if l.active != nil {
		l.active.isSealed = true
	}
	l.mutex.Unlock()
	if isNew {
		l.options.Logger.Error("the upload log has failed; uploads wait for the hard disk",
			"directory", l.options.Directory, "error", err)
	}
}

// Close removes the files without an unreleased record, and keeps the others for the next start.
func (l *Log) Close() error {
	l.mutex.Lock()
	l.openFailure = cmp.Or(l.openFailure, errors.New("the upload log is closed"))
	l.mutex.Unlock()
	l.stopWorkers()
	l.refuseWrites()
	return l.runWithTimeout(func() error {
		l.workers.Wait()
		files := l.sealFiles()
		err := l.eraseReleasedRecords()
		l.closeHandles(files)
		return err
	}, func() {})
}

func (l *Log) closeHandles(files []*logFile) {
	for _, file := range files {
		file.closeHandle()
	}
	if l.marker != nil {
		_ = l.marker.Close() // Nothing was written through it.
	}
}
