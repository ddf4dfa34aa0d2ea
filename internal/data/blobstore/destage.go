package blobstore

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
	"photostore/internal/data/uploadlog"
)

const (
	// readAheadBytes bounds the blobs that are read from the log and not written yet. They survive the SSD.
	readAheadBytes = 2 * segment.MaxRecordSize
	// maxLogRunBytes bounds the neighbouring records that share one read of the log.
	maxLogRunBytes = 1 << 20
	// maxBacklogAge bounds the time for which a blob is in the log alone, if the disk works: new blobs bypass an
	// older backlog.
	maxBacklogAge        = time.Minute
	destageRetryInterval = time.Second
	backlogPollInterval  = 5 * time.Millisecond
)

// loggedRecord is a record of the upload log that is not released yet.
type loggedRecord struct {
	segment.Entry
	loggedAt time.Time
	// cause is why the last attempt has failed.
	cause error
}

// destager copies the records of the upload log to the disk, in their order. It releases a record when the catalog
// no longer refers to it: after the fsync of its copy, or because the blob was deleted or replaced.
type destager struct {
	store     *Store
	log       *uploadlog.Log
	onLoss    func(model.BlobID)
	lossLog   rate.Sometimes
	wakeup    chan struct{}
	readAhead *semaphore.Weighted
	// stop returns when the goroutine has ended.
	stop    func()
	retryAt time.Time

	isClosed                   atomic.Bool
	urgencyCount               atomic.Int32
	loggedCount, bypassedCount atomic.Int64

	mutex sync.Mutex
	// pending waits for an attempt, and failed for its retry.
	pending, failed []loggedRecord
	// activeCount is the number of records in an attempt, and activeSince the loggedAt of about the oldest.
	activeCount int
	activeSince time.Time
}

func newDestager(store *Store, log *uploadlog.Log, onLoss func(model.BlobID)) *destager {
	return &destager{
		store: store, log: log, onLoss: onLoss,
		lossLog: rate.Sometimes{Interval: time.Minute},
		wakeup:  make(chan struct{}, 1), readAhead: semaphore.NewWeighted(readAheadBytes),
	}
}

func (d *destager) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { wait.RunSteps(ctx, d.wakeup, func() time.Duration { return d.destageNextRun(ctx) }) })
	d.stop = func() {
		cancel()
		worker.Wait()
	}
}

func (d *destager) reportBacklog() {
	logBytes := d.log.GetSizeBytes()
	d.store.mutex.RLock()
	defer d.store.mutex.RUnlock()
	d.store.options.Queue.SetLoggedBytes(d.store.catalog.Logged.Bytes, logBytes)
}

func (d *destager) addRecord(e segment.Entry) {
	d.reportBacklog()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pending = append(d.pending, loggedRecord{Entry: e, loggedAt: time.Now()})
	wait.Notify(d.wakeup)
}

// getBacklogAge leaves out the failed records, which may stay until their blobs are repaired.
func (d *destager) getBacklogAge() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.activeCount == 0 {
		return 0
	}
	return time.Since(d.activeSince)
}

// beginUrgency ends the delays of the writes until end is called.
func (d *destager) beginUrgency() (end func()) {
	d.urgencyCount.Add(1)
	d.store.queue.notifyCommitter()
	return func() { d.urgencyCount.Add(-1) }
}

// waitForBacklog returns when every record is released or has failed, or when ctx ends.
func (d *destager) waitForBacklog(ctx context.Context) {
	defer d.beginUrgency()()
	for ctx.Err() == nil {
		d.mutex.Lock()
		isDone := d.activeCount == 0 &&
			!slices.ContainsFunc(d.pending, func(r loggedRecord) bool { return r.cause == nil })
		if isDone {
			d.failed, d.pending = append(d.failed, d.pending...), nil
			d.retryAt = time.Now().Add(time.Hour)
		}
		d.mutex.Unlock()
		if isDone {
			return
		}
		_ = wait.Sleep(ctx, backlogPollInterval) // The loop's condition handles the error.
	}
}

// takeRun begins the attempt of the next records, which follow each other in one file.
func (d *destager) takeRun() []loggedRecord {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); !now.Before(d.retryAt) {
		for _, record := range d.failed {
			record.loggedAt = now
			d.pending = append(d.pending, record)
		}
		d.failed, d.retryAt = nil, now.Add(destageRetryInterval)
	}
	count := min(len(d.pending), 1)
	for ; count < len(d.pending); count++ {
		first, next := d.pending[0], d.pending[count]
		if next.Segment != first.Segment || int64(next.Offset) < d.pending[count-1].GetEndOffset() ||
			next.GetEndOffset()-int64(first.Offset) > maxLogRunBytes {
			break
		}
	}
	run := d.pending[:count:count]
	if d.activeCount == 0 && count > 0 {
		d.activeSince = run[0].loggedAt
	}
	d.pending, d.activeCount = d.pending[count:], d.activeCount+count
	return run
}

// finishAttempt releases the record, or schedules its retry if the catalog still refers to it.
func (d *destager) finishAttempt(record loggedRecord, err error) {
	isNeeded := d.store.containsRecord(record.Entry)
	if !isNeeded {
		d.log.ReleaseRecord(record.Entry)
		d.reportBacklog()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.activeCount--; record.loggedAt.After(d.activeSince) {
		d.activeSince = record.loggedAt
	}
	if record.cause = err; isNeeded {
		d.failed = append(d.failed, record)
	}
}

// destageNextRun queues the writes of one run, and returns the delay until the next.
func (d *destager) destageNextRun(ctx context.Context) time.Duration {
	run, failure := d.takeRun(), d.store.getFailure()
	if len(run) == 0 {
		return destageRetryInterval
	}
	run = slices.DeleteFunc(run, func(record loggedRecord) bool {
		isSkipped := failure != nil || !d.store.containsRecord(record.Entry)
		if isSkipped {
			d.finishAttempt(record, failure)
		}
		return isSkipped
	})
	if len(run) == 0 {
		return 0
	}
	extent := segment.Extent{Start: int64(run[0].Offset), End: run[len(run)-1].GetEndOffset()}
	content, err := d.log.ReadExtent(run[0].Segment, extent)
	defer content.Release()
	for _, record := range run {
		var blob Blob
		isValid := false
		if err == nil {
			encoded := content.Bytes[int64(record.Offset)-extent.Start:][:record.GetRecordSize()]
			blob, isValid = segment.DecodeRecord(encoded, d.store.getAddress(record.Entry))
		}
		if isValid && blob.Ref == record.GetRef() {
			d.queueCopy(ctx, record, blob, content.Retain())
		} else {
			d.destageAlone(ctx, record)
		}
	}
	return 0
}

// destageAlone flags the record if it is corrupt.
func (d *destager) destageAlone(ctx context.Context, record loggedRecord) {
	var blob Blob
	var content *buffer.Buffer
	err := d.store.readBlob(record.ID, fromCache, func(file io.ReaderAt, current segment.Entry) (err error) {
		if current.IsSameRecord(record.Entry) {
			content = buffer.Wrap(make([]byte, current.GetRecordSize()))
			blob, err = d.store.readRecord(file, current, content.Bytes)
		}
		return err
	})
	if err != nil || blob.Ref != record.GetRef() {
		d.finishAttempt(record, err)
		return
	}
	d.queueCopy(ctx, record, blob, content)
}

// queueCopy takes over a reference to content, to which blob refers.
func (d *destager) queueCopy(ctx context.Context, record loggedRecord, blob Blob, content *buffer.Buffer) {
	size := int64(record.GetRecordSize())
	if err := d.readAhead.Acquire(ctx, size); err != nil {
		content.Release()
		d.finishAttempt(record, err)
		return
	}
	if len(blob.Data) >= minDirectBytes {
		// The commit borrows aligned data. It would copy any other while the disk is idle between two pieces.
		aligned := d.store.directory.geometry.GetAlignedBuffer(int64(len(blob.Data)))
		copy(aligned.Bytes, blob.Data)
		blob.Data, blob.Descriptor = aligned.Bytes, slices.Clone(blob.Descriptor)
		content.Release()
		content = aligned
	}
	request := writeRequest{
		blob: blob, source: &record.Entry, loggedAt: record.loggedAt,
		onWritten: func() {
			content.Release()
			d.readAhead.Release(size)
		},
		done: func(err error) { d.finishAttempt(record, err) },
	}
	if err := d.store.queueWrite(request); err != nil {
		request.onWritten()
		request.done(err)
	}
}

func (d *destager) reportLoss(e segment.Entry, cause error) {
	d.lossLog.Do(func() {
		d.store.options.Logger.Error("cannot read blobs in the upload log; they will be copied from other nodes",
			"first_blob", e.ID, "error", cause)
	})
	d.onLoss(e.ID)
}

// planDeferredWrite returns the next step for the logged blobs. commit is nil unless one is open.
func (s *Store) planDeferredWrite(commit *openCommit) diskqueue.DeferredPlan {
	var backlog diskqueue.DeferredBacklog
	backlog.ReadyBytes, backlog.Age = s.queue.getLoggedBacklog()
	if commit != nil && commit.loggedBytes > 0 {
		backlog.UnsyncedBytes, backlog.UnsyncedTime = int64(commit.loggedBytes), time.Since(commit.startTime)
	}
	if backlog.ReadyBytes+backlog.UnsyncedBytes == 0 {
		return diskqueue.DeferredPlan{Delay: time.Hour}
	}
	d := s.destager.Load()
	status := d.log.GetStatus()
	backlog.LogBytes, backlog.IsFull, backlog.IsNearlyFull = status.SizeBytes, status.IsFull, d.log.IsNearlyFull()
	backlog.IsUrgent = d.urgencyCount.Load() > 0 || status.Failure != nil || status.IsLate
	return s.options.Queue.PlanDeferredWrite(backlog)
}
