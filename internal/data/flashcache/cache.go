package flashcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache/policy"
)

const (
	// MinSizeBytes holds a few thumbnails in each of several regions.
	MinSizeBytes = 1 << 20
	// DefaultWriteLimit admits all new blobs of a disk of the target workload, twice over.
	DefaultWriteLimit = 1 << 40
	// MinWriteLimit lets the budget of one hour hold the largest blob.
	MinWriteLimit = 1 << 30

	// The buffers of reads, and separately those of queued writes, take this share of the memory.
	bufferShareDivisor = 8
	maxQueuedWrites    = 1024
	// A flash counts as hung once an operation has taken stallTimeout. Close waits no longer either.
	stallTimeout = 5 * time.Second
)

var (
	errLoading = errors.New("the flash directory is not loaded yet")
	errStalled = fmt.Errorf("an operation on the flash has not completed for %v", stallTimeout)
)

// Config configures a Cache.
type Config struct {
	Directory string
	SizeBytes int64
	// MemoryBytes bounds the index and the buffers.
	MemoryBytes int64
	// WriteLimit is the most bytes to write in a day.
	WriteLimit int64
	// Disk identifies the disk. The cache of any other disk is discarded.
	Disk model.DiskID
	// StatBlob returns a blob from the disk's catalog, or an error. It must not perform I/O.
	StatBlob func(model.BlobID) (model.BlobRef, error)
	// EstimateReadTime returns the disk time of a read of byteCount bytes.
	EstimateReadTime func(byteCount int) time.Duration
	Logger           *slog.Logger

	// openFile replaces os.OpenFile in tests.
	openFile func(path string, flags int, mode fs.FileMode) (*os.File, error)
}

type queuedWrite struct {
	ref  model.BlobRef
	data *buffer.Buffer
}

// Cache is safe for concurrent use.
type Cache struct {
	config    Config
	directory directory
	budget    policy.WriteBudget
	writes    chan queuedWrite
	// erasureRequests carries the callers of WaitUntilErased, and checkRequests the readers' doubts.
	erasureRequests chan chan<- error
	checkRequests   chan struct{}
	stopWriter      context.CancelFunc
	writerStopped   chan struct{}
	isDiscarded     atomic.Bool

	// mutex guards the fields below. No I/O happens under it.
	mutex sync.Mutex
	// index is replaced only by the writer.
	index      *policy.Index
	statistics Statistics
	recent     recentCounts
	// unerased holds the records that have left the index and still have bytes on the flash.
	unerased map[policy.RegionID][]policy.Record
	// busySince is the start of the writer's current operation, or zero.
	busySince        time.Time
	queuedWriteBytes int64
	reads            readState
}

// EstimateMemory returns the Config.MemoryBytes with which a cache of sizeBytes can be full of small blobs.
func EstimateMemory(sizeBytes int64) int64 {
	const baseBytes, smallBlobSize = 256 << 20, 4 << 10
	if sizeBytes == 0 {
		return 0
	}
	return baseBytes + sizeBytes/smallBlobSize*policy.BytesPerBlob
}

// Start returns a cache that loads its directory in the background, and tries again after every failure.
func Start(config Config) *Cache {
	if config.openFile == nil {
		config.openFile = os.OpenFile
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &Cache{
		config:    config,
		directory: directory{path: config.Directory, disk: config.Disk, openFile: config.openFile},
		budget:    policy.NewWriteBudget(config.WriteLimit),
		writes:    make(chan queuedWrite, maxQueuedWrites),

		erasureRequests: make(chan chan<- error), checkRequests: make(chan struct{}, 1),
		stopWriter: cancel, writerStopped: make(chan struct{}),
	}
	c.resetIndex(errLoading)
	go c.runWriter(ctx)
	return c
}

// Close erases the removed blobs and releases the directory, unless the flash hangs.
func (c *Cache) Close() {
	c.stopWriter()
	select {
	case <-c.writerStopped:
	case <-time.After(stallTimeout):
	}
}

func (c *Cache) getBufferBytes() int64 {
	return max(c.config.MemoryBytes/bufferShareDivisor, model.MaxBlobSize)
}

func (c *Cache) resetIndex(failure error) {
	index := policy.NewIndex(policy.Config{
		CapacityBytes: c.config.SizeBytes, EstimateReadTime: c.config.EstimateReadTime,
		MaxBlobCount: max(int((c.config.MemoryBytes-2*c.getBufferBytes())/policy.BytesPerBlob), 1),
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.index, c.unerased, c.statistics.Failure = index, map[policy.RegionID][]policy.Record{}, failure
	c.busySince = time.Time{}
}

// OfferNewBlob caches a blob that was just stored on the disk, if the limits allow. It may retain data.
func (c *Cache) OfferNewBlob(ref model.BlobRef, data *buffer.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueWrite(ref, data)
}

// OfferOldBlob is OfferNewBlob for a blob that was read from the disk, which the policy may refuse.
// data need not be verified.
func (c *Cache) OfferOldBlob(ref model.BlobRef, data *buffer.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.index.AdmitOldBlob(ref.ID, computeRecordLength(ref)) {
		c.queueWrite(ref, data)
	}
}

// queueWrite requires c.mutex.
func (c *Cache) queueWrite(ref model.BlobRef, data *buffer.Buffer) {
	length := computeRecordLength(ref)
	// One blob must not displace most of a tiny cache, and no client reads the recovery log.
	if c.statistics.Failure != nil || ref.Size == 0 || int64(length) > c.config.SizeBytes/4 ||
		ref.ID.IsOfRecoveryLog() {
		return
	}
	if len(c.writes) == cap(c.writes) || c.queuedWriteBytes+int64(ref.Size) > c.getBufferBytes() ||
		!c.budget.ReserveBytes(time.Now(), length) {
		c.statistics.SkippedWriteCount++
		return
	}
	c.queuedWriteBytes += int64(ref.Size)
	c.writes <- queuedWrite{ref, data.Retain()}
}

// RemoveBlob must be called after a blob has left the disk's catalog. Its bytes leave the flash within
// erasureInterval, or else when the directory is next loaded.
func (c *Cache) RemoveBlob(id model.BlobID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if record, found := c.index.RemoveBlob(id); found {
		c.unerased[record.Region] = append(c.unerased[record.Region], record)
	}
}

// DiscardAll removes every blob within erasureInterval, and keeps the cache empty from then on.
func (c *Cache) DiscardAll() { c.isDiscarded.Store(true) }

// WaitUntilErased returns once the flash holds no bytes of the blobs that were removed before the call.
// It returns an error if the flash has failed.
func (c *Cache) WaitUntilErased(ctx context.Context) error {
	result := make(chan error, 1)
	for requests := c.erasureRequests; ; requests = nil {
		select {
		case requests <- result:
		case err := <-result:
			return err
		case <-ctx.Done():
			return fmt.Errorf("wait for the flash directory %s: %w", c.config.Directory, ctx.Err())
		}
	}
}

// reportBadRecord has the writer erase the record and check the directory.
func (c *Cache) reportBadRecord(record policy.Record) {
	c.mutex.Lock()
	isCached := c.index.HasRecord(record)
	if isCached {
		c.statistics.ErrorCount++
	}
	c.mutex.Unlock()
	if isCached {
		c.RemoveBlob(record.ID)
		wait.Notify(c.checkRequests)
	}
}
