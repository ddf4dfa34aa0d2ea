package blobstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/catalog"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// Blob is the content of one record.
type Blob = segment.Blob

// Options configures a Store.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Directory is created and formatted if it holds no store.
	Directory string
	// Logger defaults to discarding.
	Logger *slog.Logger
	// CapacityBytes limits the size of the segments. Zero leaves only the file system's limit.
	CapacityBytes int64
	// ManualCommit starts no commit goroutine, for deterministic simulation. Queued writes are then
	// committed by the next CommitQueuedWrites, Sync, CompactStep or Close.
	ManualCommit bool
	// Queue schedules the I/O of an open store, except that of Get and of a Range, which their caller
	// schedules. It may be nil.
	Queue *diskqueue.Queue
	// Random supplies the DiskID of a new directory. It defaults to crypto/rand.
	Random io.Reader
	// OnCorrupt, if set, is called on the reading goroutine when a read finds that a stored blob has
	// become corrupt. It must not block.
	OnCorrupt func(model.BlobID)
	// OnDelete, if set, is called by Delete after a blob has left the catalog. It must not block.
	OnDelete func(model.BlobID)
	// OnErasureDue, if set, is called by Delete when the deleted blobs take a notable share of the available
	// space, which EraseStep would return. It must not block.
	OnErasureDue func()

	// minSegmentBytes replaces defaultMinSegmentBytes in tests.
	minSegmentBytes int64
	// isOutOfInodes replaces the function of that name in tests.
	isOutOfInodes func(vfs.File) bool
}

// Store is an open data directory.
//
// Lock order: fileCheckMutex, maintenanceMutex, commitMutex, identityMutex, mutex. No I/O happens
// under mutex.
type Store struct {
	options   Options
	diskID    model.DiskID
	directory *directory
	readers   *readerCache
	queue     commitQueue

	// destager is nil without an upload log.
	destager atomic.Pointer[destager]

	admission cacheAdmission

	// lastRecoveredNumber is the highest segment number that Open found.
	lastRecoveredNumber segment.Number

	// fileCheckMutex serializes checkSegmentFiles, and guards uncheckedSegments: the rest of its pass.
	fileCheckMutex    sync.Mutex
	uncheckedSegments []*catalog.Segment

	// identityMutex serializes the uses of the identity and progress files, and guards their contents.
	identityMutex  sync.Mutex
	identityRecord []byte
	progress       progressSlot
	// directoryVersion changes only under both commitMutex and identityMutex.
	directoryVersion int

	// commitMutex guards writer and staging, which is nil until the first direct write.
	commitMutex sync.Mutex
	writer      segmentWriter
	staging     *uncached.StagingBuffer

	// maintenanceMutex serializes Sync, EraseStep, CompactStep and ScrubStep, and guards their state.
	maintenanceMutex sync.Mutex
	compaction       *compaction
	scrubCursor      scrubCursor
	// verifiedSince repeats scrubCursor.VerifiedSince for heartbeats, which must not wait for a step.
	verifiedSince    atomic.Int64
	reserveFileBytes int64

	// mutex guards the fields below.
	mutex    sync.RWMutex
	identity Identity
	catalog  catalog.Catalog
	space    spaceState
	// failure is the first unrecoverable disk error. It is never cleared (invariant I9).
	failure error
	// unreadLogCause is the cause of RecordUnreadLog, until DiscardHiddenRecords.
	unreadLogCause error
}

// Open locks the directory and recovers the store in it. It needs no free space, except to format a
// new directory.
func Open(options Options) (*Store, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Random == nil {
		options.Random = rand.Reader
	}
	if options.minSegmentBytes == 0 {
		options.minSegmentBytes = defaultMinSegmentBytes
	}
	if options.isOutOfInodes == nil {
		options.isOutOfInodes = isOutOfInodes
	}
	directory, err := openDirectory(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	directory.queue = options.Queue
	s := &Store{options: options, directory: directory, readers: newReaderCache(directory)}
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", options.Directory, err), directory.close())
	}
	s.queue.wakeup, s.queue.disk = make(chan struct{}, 1), options.Queue
	if !options.ManualCommit {
		s.queue.committer.Go(s.runCommitLoop)
	}
	return s, nil
}

// Close commits the queued writes and deletions and releases the directory. Later writes and reads
// fail with CodeUnavailable.
func (s *Store) Close() error {
	s.CloseUploadLog()
	if !s.queue.close() {
		return nil
	}
	s.CommitQueuedWrites()
	err := s.Sync()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.sealActiveSegment()
	s.saveScrubCursor()
	s.staging.Release()
	s.staging = nil
	s.readers.close()
	s.mutex.Lock()
	if s.failure == nil {
		s.failure = newClosedError()
	}
	s.mutex.Unlock()
	return errors.Join(err, s.directory.close())
}

func newClosedError() error {
	return model.Errorf(model.CodeUnavailable, "the blob store is closed")
}

// getFailure returns the error that failed the disk, or nil.
func (s *Store) getFailure() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.failure
}

// FailDisk stops all further writes and returns the error that reports it.
func (s *Store) FailDisk(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = model.Errorf(model.CodeUnavailable, "the disk of %s has failed: %v", s.options.Directory, cause)
		s.options.Logger.Error("disk failed; it takes no more writes", "directory", s.options.Directory, "error", cause)
	}
	return s.failure
}
