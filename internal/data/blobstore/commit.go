package blobstore

import (
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

const (
	// maxQueuedWrites bounds the writes that wait for a commit. Their callers own and bound their bytes.
	maxQueuedWrites = 1 << 15
	// maxBatchBytes bounds one write and its fsync.
	maxBatchBytes = segment.MaxRecordSize
	// An fsync costs far more CPU than a small record, so overlapping small writes share one in each
	// commitInterval. journal/segment-writes.md has the measurements.
	commitInterval = time.Millisecond
	// Below lowSpaceBytes, each commit of large writes waits up to maxErasureDelay for the erasure.
	lowSpaceBytes       = 16 * maxBatchBytes
	maxErasureDelay     = 200 * time.Millisecond
	erasurePollInterval = 10 * time.Millisecond
)

// writeRequest is a queued record.
type writeRequest struct {
	blob  Blob
	table []byte
	// source is set by compaction: the copy takes effect only if the catalog still refers to source.
	source *segment.Entry
	done   func(error)
}

// commitQueue collects the writes that arrive during one fsync, so that they share the next.
type commitQueue struct {
	wakeup    chan struct{}
	committer sync.WaitGroup

	mutex       sync.Mutex
	requests    []writeRequest
	queuedBytes int
	closed      bool
}

func (q *commitQueue) push(request writeRequest) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.closed {
		return newClosedError()
	}
	if len(q.requests) >= maxQueuedWrites {
		return model.Errorf(model.CodeOverloaded, "the disk's write queue is full: %d blobs, %d bytes",
			len(q.requests), q.queuedBytes)
	}
	q.requests = append(q.requests, request)
	q.queuedBytes += request.blob.GetRecordSize()
	wait.Notify(q.wakeup)
	return nil
}

// popBatch removes and returns the oldest requests, up to maxBatchBytes.
func (q *commitQueue) popBatch() (batch []writeRequest, batchBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for ; count < len(q.requests); count++ {
		size := q.requests[count].blob.GetRecordSize()
		if batchBytes+size > maxBatchBytes {
			break
		}
		batchBytes += size
	}
	batch = slices.Clone(q.requests[:count])
	q.requests = slices.Delete(q.requests, 0, count)
	q.queuedBytes -= batchBytes
	return batch, batchBytes
}

type queueSize struct{ count, bytes int }

func (q *commitQueue) getSize() queueSize {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return queueSize{count: len(q.requests), bytes: q.queuedBytes}
}

// close refuses further writes and waits for the commit goroutine. It reports whether the queue was open.
func (q *commitQueue) close() bool {
	q.mutex.Lock()
	wasOpen := !q.closed
	q.closed = true
	q.mutex.Unlock()
	if wasOpen {
		close(q.wakeup)
		q.committer.Wait()
	}
	return wasOpen
}

// PutAsync queues a blob and calls done exactly once, with nil when the blob is durable. The store
// reads blob.Data and blob.Descriptor until then.
// done runs on the caller's goroutine or on the committing one, and must
// not block. Storing an ID again replaces the earlier copy.
//
// The errors are CodeBlobCorrupt if blob.Data does not match blob.Ref, CodeInvalidArgument,
// CodeOverloaded, CodeDiskFull, and CodeUnavailable for a failed disk. The record of a failed write
// may appear after a restart.
func (s *Store) PutAsync(blob Blob, done func(error)) {
	request := writeRequest{blob: blob, done: done}
	err := s.checkWrite(&request)
	if err == nil {
		err = s.queueWrite(request)
	}
	if err != nil {
		done(err)
	}
}

func (s *Store) checkWrite(request *writeRequest) error {
	ref := request.blob.Ref
	if size := len(request.blob.Data); size > model.MaxBlobSize {
		return model.Errorf(model.CodeInvalidArgument, "blob %s has %d bytes; the limit is %d",
			ref.ID, size, model.MaxBlobSize)
	}
	if size := len(request.blob.Bucket) + len(request.blob.Key); size > segment.MaxNameSize {
		return model.Errorf(model.CodeInvalidArgument, "bucket and key of blob %s have %d bytes; the limit is %d",
			ref.ID, size, segment.MaxNameSize)
	}
	if size := len(request.blob.Descriptor); size > model.MaxDescriptorSize {
		return model.Errorf(model.CodeInvalidArgument, "the descriptor of blob %s has %d bytes; the limit is %d",
			ref.ID, size, model.MaxDescriptorSize)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch existing, found := s.catalog.FindEntry(ref.ID); {
	case s.failure != nil:
		return s.failure
	case s.catalog.PartitionCount == 0:
		return model.Errorf(model.CodeUnavailable, "the data directory has not joined a cluster")
	case s.space.full:
		return s.newFullError()
	case found && existing.GetRef() != ref:
		return model.Errorf(model.CodeInvalidArgument, "blob %s is already stored with other content", ref.ID)
	}
	return nil
}

func (s *Store) queueWrite(request writeRequest) error {
	var crc uint32
	crc, request.table = segment.ComputeBlockChecksums(request.blob.Data)
	if ref, size := request.blob.Ref, len(request.blob.Data); crc != ref.CRC || size != int(ref.Size) {
		return model.Errorf(model.CodeBlobCorrupt,
			"blob %s has %d bytes with CRC %08x; expected %d bytes with CRC %08x",
			ref.ID, size, crc, ref.Size, ref.CRC)
	}
	return s.queue.push(request)
}

// runCommitLoop commits a write to an idle store at once, and overlapping small writes once in commitInterval.
func (s *Store) runCommitLoop() {
	for range s.queue.wakeup {
		for {
			s.waitForErasure()
			startTime := time.Now()
			batch, backlog := s.commitNextBatch()
			if batch.count == 0 {
				break
			}
			if batch.count+backlog.count > 1 && batch.bytes+backlog.bytes < minDirectBytes {
				time.Sleep(commitInterval - time.Since(startTime))
			}
		}
	}
}

// waitForErasure leaves the disk to the erasure, which a saturated disk serves more slowly than the writes.
// A short delay is better than a full disk, which takes no writes for a second or more.
func (s *Store) waitForErasure() {
	for delay := time.Duration(0); delay < maxErasureDelay && s.isErasureBehind(); delay += erasurePollInterval {
		time.Sleep(erasurePollInterval)
	}
}

// isErasureBehind reports whether large writes are about to fill a disk whose space is mostly in pending erasures.
func (s *Store) isErasureBehind() bool {
	if s.queue.getSize().bytes < minDirectBytes {
		return false
	}
	usage := s.GetUsage()
	return !usage.Full && usage.AvailableBytes < lowSpaceBytes && usage.AvailableBytes < s.CountUnerasedBytes()
}

// CommitQueuedWrites commits batches until the queue is empty. With Options.ManualCommit it takes
// the place of the commit goroutine.
func (s *Store) CommitQueuedWrites() {
	for {
		if _, backlog := s.commitNextBatch(); backlog.count == 0 {
			return
		}
	}
}

// commitNextBatch returns the size of the batch, and of the queue before the batch was acknowledged.
func (s *Store) commitNextBatch() (committed, backlog queueSize) {
	s.commitMutex.Lock()
	batch, batchBytes := s.queue.popBatch()
	var err error
	if len(batch) > 0 {
		err = s.commitBatch(batch)
	}
	s.commitMutex.Unlock()
	backlog = s.queue.getSize()
	for index := range batch {
		batch[index].done(err)
	}
	return queueSize{count: len(batch), bytes: batchBytes}, backlog
}

// commitBatch makes the batch durable and then visible. The caller holds commitMutex.
func (s *Store) commitBatch(batch []writeRequest) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if slices.ContainsFunc(batch,
		func(r writeRequest) bool { return r.blob.GetRecordVersion() == segment.RecordVersion2 }) {
		if err := s.raiseDirectoryVersion(directoryVersion2); err != nil {
			return s.classifyWriteError(err)
		}
	}
	entries, writtenBytes, err := s.appendBatch(batch)
	if err != nil {
		return s.classifyWriteError(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog.AddAllocatedBytes(s.writer.segment, writtenBytes)
	for index, e := range entries {
		if source := batch[index].source; source == nil || s.catalog.ContainsRecord(*source) {
			s.catalog.PutEntry(e)
		} else {
			s.catalog.DiscardRecord(e)
		}
	}
	s.space.freeBytes -= writtenBytes
	s.setFull(s.space.full || s.computeAvailableBytes() == 0)
	return nil
}
