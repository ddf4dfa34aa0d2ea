package blobstore

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// maxQueuedWrites bounds the writes that wait for a commit. Their callers own and bound their bytes.
const maxQueuedWrites = 1 << 15

// minPackedBytes is the size of the background records that share the padding of one batch, if that many wait.
const minPackedBytes = 256 << 10

// minSlotDistance exceeds the differences among the ends that the writes of one slot name.
const minSlotDistance = 20 * time.Millisecond

// WriteOptions describes the origin of a write.
type WriteOptions struct {
	// IsBackground marks a copy for which no client waits. It gets the part of each commit that the clients leave.
	IsBackground bool
	// IsDeferred lets a background write wait until such writes reach minPackedBytes, or until EnsureCommit.
	IsDeferred bool
	// MayUseUploadLog lets a client's write succeed once it is durable in the upload log.
	MayUseUploadLog bool
	// Deadline and Caller are optional. The write is refused if it cannot be durable by Deadline, and is
	// dropped if its caller has left before its commit.
	Deadline time.Time
	Caller   diskqueue.Caller
	// Age is how long the client has waited before this call, as for a hedge. It shortens the commit's delay.
	Age time.Duration
	// SlotEnd, unless zero, is when the last of the writes that should share this one's commit will have arrived.
	SlotEnd time.Time
}

func (o *WriteOptions) isAbandoned(now time.Time) bool {
	return (!o.Deadline.IsZero() && now.After(o.Deadline)) || (o.Caller != nil && o.Caller.IsCanceled())
}

// writeRequest is a queued record.
type writeRequest struct {
	WriteOptions
	blob  Blob
	table []byte
	// paddingBytes fill the last block of the record.
	paddingBytes int
	// source is set by compaction and the destager: the copy takes effect only if the catalog still refers to source.
	source *segment.Entry
	// loggedAt and onWritten are set by the destager. onWritten precedes done, and ends the use of the blob's memory.
	loggedAt  time.Time
	onWritten func()
	done      func(error)
}

func (r *writeRequest) getPaddedSize() int { return r.blob.GetRecordSize() + r.paddingBytes }

// requestList holds requests in order of arrival, and the padded size of their records.
type requestList struct {
	requests []writeRequest
	bytes    int
}

func (l *requestList) addRequest(request *writeRequest) {
	l.requests, l.bytes = append(l.requests, *request), l.bytes+request.getPaddedSize()
}

// addRequests may take over the memory of other.
func (l *requestList) addRequests(other requestList) {
	if len(l.requests) == 0 {
		*l = other
	} else {
		l.requests, l.bytes = append(l.requests, other.requests...), l.bytes+other.bytes
	}
}

func (l *requestList) finishRequests(err error) {
	for index := range l.requests {
		l.requests[index].done(err)
	}
}

func (l *requestList) countBackgroundBytes() (byteCount int64) {
	for index := range l.requests {
		if request := &l.requests[index]; request.IsBackground {
			byteCount += int64(request.getPaddedSize())
		}
	}
	return byteCount
}

// hasLargeRecord reports whether the requests are worth a direct write.
func (l *requestList) hasLargeRecord() bool {
	for index := range l.requests {
		if l.requests[index].blob.GetRecordSize() >= minDirectBytes {
			return true
		}
	}
	return false
}

// moveRequests moves the oldest requests to batch, until they reach limitBytes or the batch is full.
// It moves those without a caller to abandoned instead.
func (l *requestList) moveRequests(batch, abandoned *requestList, limitBytes int64) (movedBytes int64) {
	now := time.Now()
	count, startBytes := 0, batch.bytes
	batch.requests = slices.Grow(batch.requests, len(l.requests))
	for ; count < len(l.requests) && int64(batch.bytes-startBytes) < limitBytes; count++ {
		request := &l.requests[count]
		size := request.getPaddedSize()
		if request.isAbandoned(now) {
			abandoned.addRequest(request)
		} else if batch.bytes == 0 || batch.bytes+size <= maxBatchBytes {
			batch.addRequest(request)
		} else {
			break
		}
		l.bytes -= size
	}
	l.requests = slices.Delete(l.requests, 0, count)
	return int64(batch.bytes - startBytes)
}

// commitQueue collects the writes that share the next fsync.
type commitQueue struct {
	wakeup    chan struct{}
	committer sync.WaitGroup
	// disk learns the size of clients. It may be nil.
	disk *diskqueue.Queue

	mutex               sync.Mutex
	clients, background requestList
	// logged holds the copies from the upload log.
	logged requestList
	// deferred holds the background writes that no commit may take yet.
	deferred requestList
	// clientsQueuedAt is when the oldest write of clients began.
	clientsQueuedAt  time.Time
	clientBatchCount int
	// slotEnd is the earliest SlotEnd among clients, or zero.
	slotEnd time.Time
	// hasUnsyncedClients is set from popClientsEarly until their commit is due. The two times include those writes.
	hasUnsyncedClients bool
	closed             bool
}

// hasWaitingClients requires mutex.
func (q *commitQueue) hasWaitingClients() bool {
	return len(q.clients.requests) > 0 || q.hasUnsyncedClients
}

func (q *commitQueue) push(request writeRequest) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.closed {
		return newClosedError()
	}
	list, startedAt := &q.clients, time.Now().Add(-request.Age)
	if request.onWritten != nil {
		list = &q.logged
	} else if request.IsBackground {
		list = &q.background
	} else if !q.hasWaitingClients() || startedAt.Before(q.clientsQueuedAt) {
		q.clientsQueuedAt = startedAt
	}
	if len(list.requests) >= maxQueuedWrites {
		return model.Errorf(model.CodeOverloaded, "the disk's write queue is full: %d blobs, %d bytes",
			len(list.requests), list.bytes)
	}
	if request.IsDeferred {
		if q.deferred.addRequest(&request); q.deferred.bytes >= minPackedBytes {
			q.flushDeferredLocked()
		}
		return nil
	}
	if end := request.SlotEnd; !request.IsBackground &&
		(!q.hasWaitingClients() || q.slotEnd.IsZero() || (!end.IsZero() && end.Before(q.slotEnd))) {
		q.slotEnd = end
	}
	list.addRequest(&request)
	q.disk.SetQueuedWriteBytes(int64(q.clients.bytes))
	wait.Notify(q.wakeup)
	return nil
}

func (q *commitQueue) notifyCommitter() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.closed {
		wait.Notify(q.wakeup)
	}
}

// flushDeferred makes the deferred writes available to the next commit.
func (q *commitQueue) flushDeferred() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.flushDeferredLocked()
}

func (q *commitQueue) flushDeferredLocked() {
	if len(q.deferred.requests) > 0 {
		q.background.addRequests(q.deferred)
		q.deferred = requestList{}
		wait.Notify(q.wakeup)
	}
}

// popBatch removes the requests of the next write, with about loggedBytes from the upload log, and deducts the
// background's part from plan. It adds the requests in front of them whose callers have left to abandoned.
func (q *commitQueue) popBatch(
	plan *diskqueue.CommitPlan, loggedBytes int64, abandoned *requestList,
) (batch requestList) {
	// After this many batches without a background write, which long batches would starve, the next starts with one.
	const maxClientBatchCount = 7
	// Likewise, the copies from the upload log precede the clients' writes from this age on.
	const maxLoggedYieldTime = 2 * time.Second
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.clientBatchCount++; q.clientBatchCount > maxClientBatchCount {
		plan.MaxBackgroundBytes -= q.moveBackground(&batch, abandoned, 1)
	}
	firstClientIndex := len(batch.requests)
	if loggedBytes > 0 && len(q.logged.requests) > 0 && time.Since(q.logged.requests[0].loggedAt) > maxLoggedYieldTime {
		loggedBytes -= q.logged.moveRequests(&batch, abandoned, loggedBytes)
	}
	if plan.EndsSlot {
		q.moveEndedSlot(&batch, abandoned)
	} else {
		q.clients.moveRequests(&batch, abandoned, maxBatchBytes)
	}
	if loggedBytes > 0 {
		q.logged.moveRequests(&batch, abandoned, loggedBytes)
	}
	if batch.hasLargeRecord() {
		sortByRun(batch.requests[firstClientIndex:])
	}
	q.disk.SetQueuedWriteBytes(int64(q.clients.bytes))
	plan.MaxBackgroundBytes -= q.moveBackground(&batch, abandoned, plan.MaxBackgroundBytes)
	return batch
}

// moveEndedSlot leaves the writes of the next slot in the queue. They would delay the commit of this one, and still
// wait for their other owners.
func (q *commitQueue) moveEndedSlot(batch, abandoned *requestList) {
	now := time.Now()
	var totalBytes, dueBytes int64
	for index := range q.clients.requests {
		request := &q.clients.requests[index]
		if totalBytes += int64(request.getPaddedSize()); request.SlotEnd.Sub(now) < minSlotDistance {
			dueBytes = totalBytes
		}
	}
	movedBytes := q.clients.moveRequests(batch, abandoned, dueBytes)
	if movedBytes >= dueBytes && len(q.clients.requests) > 0 {
		q.slotEnd, q.clientsQueuedAt = q.clients.requests[0].SlotEnd, now
	}
}

// sortByRun undoes the interleaving by concurrent transfers, so that a repair finds each run in one piece.
func sortByRun(requests []writeRequest) {
	slices.SortStableFunc(requests, func(a, b writeRequest) int {
		return cmp.Compare(a.blob.Ref.ID.GetRun(), b.blob.Ref.ID.GetRun())
	})
}

// popClientsEarly is popBatch for the clients' writes alone, before their commit is due.
func (q *commitQueue) popClientsEarly(abandoned *requestList) (batch requestList) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.clients.moveRequests(&batch, abandoned, maxBatchBytes)
	sortByRun(batch.requests)
	q.hasUnsyncedClients = true
	q.disk.SetQueuedWriteBytes(int64(q.clients.bytes))
	return batch
}

// endEarlyWrites is called when a commit is due.
func (q *commitQueue) endEarlyWrites() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasUnsyncedClients = false
}

// popLogged is popBatch for the upload log alone. It takes one request, and more up to limitBytes, because reads wait
// for the whole write.
func (q *commitQueue) popLogged(limitBytes int64) (batch requestList) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var pieceBytes int64
	for index := range q.logged.requests {
		size := int64(q.logged.requests[index].getPaddedSize())
		if index > 0 && pieceBytes+size > limitBytes {
			break
		}
		pieceBytes += size
	}
	q.logged.moveRequests(&batch, nil, pieceBytes)
	sortByRun(batch.requests)
	return batch
}

// getLoggedBacklog returns the size of the waiting copies from the upload log, and the age of the oldest.
func (q *commitQueue) getLoggedBacklog() (totalBytes int64, age time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.logged.requests) == 0 {
		return 0, 0
	}
	return int64(q.logged.bytes), time.Since(q.logged.requests[0].loggedAt)
}

// popBackground is popBatch for about limitBytes of background writes alone.
func (q *commitQueue) popBackground(limitBytes int64, abandoned *requestList) (batch requestList) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.moveBackground(&batch, abandoned, limitBytes)
	return batch
}

func (q *commitQueue) moveBackground(batch, abandoned *requestList, limitBytes int64) (movedBytes int64) {
	if limitBytes > 0 {
		limitBytes = max(limitBytes, minPackedBytes)
	}
	if movedBytes = q.background.moveRequests(batch, abandoned, limitBytes); movedBytes > 0 {
		q.clientBatchCount = 0
	}
	return movedBytes
}

// getBacklog returns the waiting writes, without IdleTime, and their number.
func (q *commitQueue) getBacklog() (_ diskqueue.CommitBacklog, requestCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return diskqueue.CommitBacklog{
		ClientBytes: int64(q.clients.bytes), BackgroundBytes: int64(q.background.bytes),
		HasUnsyncedClients: q.hasUnsyncedClients, ClientWaitTime: time.Since(q.clientsQueuedAt),
		HasSlot: !q.slotEnd.IsZero(), SlotTime: time.Until(q.slotEnd),
		HasLargeRecord: !q.slotEnd.IsZero() && q.clients.hasLargeRecord(),
	}, len(q.clients.requests) + len(q.background.requests) + len(q.logged.requests)
}

// close refuses further writes and waits for the commit goroutine. It reports whether the queue was open.
func (q *commitQueue) close() bool {
	q.mutex.Lock()
	wasOpen := !q.closed
	q.closed = true
	q.flushDeferredLocked()
	q.mutex.Unlock()
	if wasOpen {
		close(q.wakeup)
		q.committer.Wait()
	}
	return wasOpen
}
