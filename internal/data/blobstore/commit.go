package blobstore

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

const (
	// maxBatchBytes bounds one write.
	maxBatchBytes = segment.MaxRecordSize
	// Below lowSpaceBytes, each commit of large writes waits up to maxErasureDelay for the erasure.
	lowSpaceBytes       = 16 * maxBatchBytes
	maxErasureDelay     = 200 * time.Millisecond
	erasurePollInterval = 10 * time.Millisecond
)

var errWriteAbandoned = model.Errorf(model.CodeOverloaded, "the write was canceled or timed out in the disk's queue")

// PutAsync queues a blob and calls done exactly once, with nil when the blob is durable. The store
// reads blob.Data and blob.Descriptor until then.
// done runs on the caller's goroutine or on the committing one, and must
// not block. Storing an ID again replaces the earlier copy.
//
// The errors are CodeBlobCorrupt if blob.Data does not match blob.Ref, CodeInvalidArgument,
// CodeOverloaded, CodeDiskFull, and CodeUnavailable for a failed disk. The record of a failed write
// may appear after a restart.
func (s *Store) PutAsync(blob Blob, done func(error)) { s.PutWithOptions(blob, WriteOptions{}, done) }

// PutWithOptions is PutAsync for a write that has a deadline or runs in the background.
func (s *Store) PutWithOptions(blob Blob, options WriteOptions, done func(error)) {
	request := writeRequest{WriteOptions: options, blob: blob, done: done}
	err := s.checkWrite(&request)
	if err == nil {
		err = s.verifyRequest(&request)
	}
	if err == nil && !s.tryLogWrite(request) {
		if err = s.checkDeadline(options.Deadline); err == nil {
			err = s.queue.push(request)
		}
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
	case s.space.full && !s.hasReserveFor(&request.blob):
		return s.newFullError()
	case found && existing.GetRef() != ref:
		return model.Errorf(model.CodeInvalidArgument, "blob %s is already stored with other content", ref.ID)
	}
	return nil
}

// checkDeadline refuses a write if the writes in front of it would outlast its deadline.
func (s *Store) checkDeadline(deadline time.Time) error {
	if deadline.IsZero() || s.options.Queue == nil {
		return nil
	}
	backlog, _ := s.queue.getBacklog()
	if backlog.ClientBytes < maxBatchBytes {
		return nil
	}
	// The running commit and the write's own count as two more.
	batchCount := time.Duration(backlog.ClientBytes/maxBatchBytes + 2)
	if duration := batchCount * s.options.Queue.EstimateCommitTime(maxBatchBytes); duration > time.Until(deadline) {
		return model.Errorf(model.CodeOverloaded, "the disk's write queue of %s is longer than the caller waits",
			duration.Round(time.Millisecond))
	}
	return nil
}

func (s *Store) queueWrite(request writeRequest) error {
	if err := s.verifyRequest(&request); err != nil {
		return err
	}
	return s.queue.push(request)
}

// verifyRequest checks the blob's bytes, and sets the request's table and padding.
func (s *Store) verifyRequest(request *writeRequest) error {
	var crc uint32
	crc, request.table = segment.ComputeBlockChecksums(request.blob.Data)
	if ref, size := request.blob.Ref, len(request.blob.Data); crc != ref.CRC || size != int(ref.Size) {
		return model.Errorf(model.CodeBlobCorrupt,
			"blob %s has %d bytes with CRC %08x; expected %d bytes with CRC %08x",
			ref.ID, size, crc, ref.Size, ref.CRC)
	}
	if !request.IsBackground || len(request.blob.Data) >= minDirectBytes {
		recordBytes := int64(request.blob.GetRecordSize())
		request.paddingBytes = int(s.directory.geometry.AlignUp(recordBytes) - recordBytes)
	}
	return nil
}

// runCommitLoop commits when the disk's queue says so, and spaces the commits of overlapping small writes.
func (s *Store) runCommitLoop() {
	var startTime time.Time
	var pacer commitPacer
	for {
		if _, requestCount := s.queue.getBacklog(); requestCount > 0 {
			commit, plan := s.waitUntilCommitIsDue(startTime)
			startTime = time.Now()
			committed, remaining := s.finishCommit(commit, plan, s.planDeferredWrite(commit).PieceBytes)
			time.Sleep(pacer.computeInterval(startTime, committed, remaining) - time.Since(startTime))
		} else if _, isOpen := <-s.queue.wakeup; !isOpen {
			return
		}
	}
}

// waitUntilCommitIsDue begins the next commit, and adds logged blobs and background writes to it meanwhile. These so
// use the disk's idle time, and neither lengthen the clients' wait nor cost an fsync. journal/repair-speed.md has the
// measurements. It also adds the large writes of a slot, whose transfer would otherwise begin at the slot's end.
func (s *Store) waitUntilCommitIsDue(previousStartTime time.Time) (commit *openCommit, plan diskqueue.CommitPlan) {
	for isOpen := true; isOpen && (commit == nil || !commit.needsSync); {
		backlog, _ := s.queue.getBacklog()
		backlog.IdleTime = min(time.Since(previousStartTime), time.Hour)
		deferred := s.planDeferredWrite(commit)
		plan = diskqueue.CommitPlan{Delay: deferred.Delay}
		if backlog.ClientBytes+backlog.BackgroundBytes > 0 || backlog.HasUnsyncedClients ||
			commit.hasBackgroundWrites() {
			if plan = s.options.Queue.PlanCommit(backlog); plan.Delay <= 0 || backlog.ClientBytes >= maxBatchBytes {
				break
			}
		}
		if deferred.NeedsSync {
			break
		}
		if deferred.PieceBytes > 0 || plan.WritesClientsEarly ||
			(plan.EarlyBytes > 0 && backlog.BackgroundBytes >= minDirectBytes) {
			if commit == nil {
				commit = s.beginCommit()
			}
			commit.job.SetHasWaited(plan.WritesClientsEarly)
			if commit.job.SetDeferred(deferred.PieceBytes > 0); deferred.PieceBytes > 0 {
				s.extendCommit(commit, s.queue.popLogged(deferred.PieceBytes), true)
				commit.job.Finish() // The reads need not wait while the next piece is encoded.
			} else if plan.WritesClientsEarly {
				s.writeClientsEarly(commit)
			} else {
				s.extendCommit(commit, s.queue.popBackground(plan.EarlyBytes, &commit.abandoned), true)
			}
			continue
		}
		if commit != nil {
			commit.job.Finish()
		}
		select {
		case _, isOpen = <-s.queue.wakeup:
		case <-time.After(min(plan.Delay, deferred.Delay)):
		}
	}
	s.queue.endEarlyWrites()
	if commit == nil {
		s.waitForErasure()
		commit = s.beginCommit()
	}
	commit.job.SetHasWaited(plan.UsesSlot)
	return commit, plan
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
	if backlog, _ := s.queue.getBacklog(); backlog.ClientBytes < minDirectBytes {
		return false
	}
	usage := s.GetUsage()
	if usage.Full || usage.AvailableBytes >= lowSpaceBytes {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var holeBytes int64
	for _, seg := range s.catalog.ChangedSegments {
		holeBytes += s.countFutureHoleBytes(seg)
	}
	return usage.AvailableBytes < holeBytes
}

// CommitQueuedWrites commits batches until the queue is empty. With Options.ManualCommit it takes
// the place of the commit goroutine.
func (s *Store) CommitQueuedWrites() {
	s.queue.flushDeferred()
	for requestCount := 1; requestCount > 0; _, requestCount = s.queue.getBacklog() {
		s.finishCommit(s.beginCommit(), diskqueue.CommitPlan{MaxBackgroundBytes: maxBatchBytes}, maxBatchBytes)
	}
}

// EnsureCommit makes sure that the queued writes will complete, including the deferred ones.
func (s *Store) EnsureCommit() {
	if s.options.ManualCommit {
		s.CommitQueuedWrites()
	} else {
		s.queue.flushDeferred()
	}
}

// writeBatch appends the batch, to a new segment if necessary. The caller holds commitMutex.
func (s *Store) writeBatch(job *diskqueue.Job, batch requestList, prefersDirect bool) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if s.directoryVersion < directoryVersion2 && slices.ContainsFunc(batch.requests,
		func(r writeRequest) bool { return r.blob.GetRecordVersion() == segment.RecordVersion2 }) {
		job.Finish() // The identity file has its own lock and its own operation.
		if err := s.raiseDirectoryVersion(directoryVersion2); err != nil {
			return err
		}
	}
	if s.writer.isFull() {
		s.sealActiveSegment()
		if err := s.createSegment(); err != nil {
			return err
		}
	}
	return s.appendBatch(job, batch, prefersDirect && s.writer.directFile != nil)
}

// publishRecords makes the written requests durable and then visible. The caller holds commitMutex.
func (s *Store) publishRecords(job *diskqueue.Job, written []writeRequest) error {
	writtenBytes, err := s.syncBatches(job)
	job.Finish()
	if err != nil {
		return s.classifyWriteError(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog.AddAllocatedBytes(s.writer.segment, writtenBytes)
	recordsEnd := s.writer.entries[len(s.writer.entries)-1].GetEndOffset()
	s.writer.segment.MinFileSize = max(s.writer.segment.MinFileSize, recordsEnd)
	entries := s.writer.entries[len(s.writer.entries)-len(written):]
	s.writer.segment.AddPackedExtents(entries)
	for index, e := range entries {
		if source := written[index].source; source == nil || s.catalog.ContainsRecord(*source) {
			s.catalog.PutEntry(e)
		} else {
			s.catalog.DiscardRecord(e)
		}
	}
	s.space.freeBytes -= writtenBytes
	s.setFull(s.space.full || s.computeAvailableBytes() == 0)
	return nil
}
