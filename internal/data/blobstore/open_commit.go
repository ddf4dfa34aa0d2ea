package blobstore

import (
	"time"

	"photostore/internal/data/diskqueue"
)

// openCommit is a series of writes that share one fsync. It holds commitMutex from beginCommit to finishCommit.
type openCommit struct {
	job                        *diskqueue.Job
	written, failed, abandoned requestList
	writeErr                   error
	startTime                  time.Time
	// loggedBytes is the part of written that is from the upload log, and earlyClientBytes the clients' part that was
	// written before the commit was due.
	loggedBytes, earlyClientBytes int
	// needsSync means that no further write can join the commit.
	needsSync bool
}

func (s *Store) beginCommit() *openCommit {
	s.commitMutex.Lock()
	return &openCommit{job: s.options.Queue.NewJob(diskqueue.Commit), startTime: time.Now()}
}

// hasBackgroundWrites may be called on nil, and until the commit is due.
func (c *openCommit) hasBackgroundWrites() bool {
	return c != nil && c.written.bytes > c.loggedBytes+c.earlyClientBytes
}

// extendCommit writes batch. Only a direct write can be followed by another, because a buffered one reaches
// the disk in the fsync.
func (s *Store) extendCommit(commit *openCommit, batch requestList, prefersDirect bool) {
	if len(batch.requests) == 0 {
		commit.needsSync = true
	} else if err := s.writeBatch(commit.job, batch, prefersDirect || commit.written.bytes > 0); err != nil {
		commit.failed, commit.writeErr, commit.needsSync = batch, s.classifyWriteError(err), true
	} else {
		commit.written.addRequests(batch)
		commit.needsSync = !prefersDirect || s.writer.directFile == nil || s.writer.isFull()
	}
	for index := range batch.requests {
		if request := &batch.requests[index]; request.onWritten != nil {
			commit.loggedBytes += request.getPaddedSize()
			request.onWritten()
		}
	}
}

// writeClientsEarly adds the clients' waiting writes to a commit that is not due yet.
func (s *Store) writeClientsEarly(commit *openCommit) {
	writtenBytes := commit.written.bytes
	s.extendCommit(commit, s.queue.popClientsEarly(&commit.abandoned), true)
	commit.earlyClientBytes += commit.written.bytes - writtenBytes
}

// finishCommit adds the waiting writes, syncs and answers them all. It returns the sizes of the commit and of the
// writes that wait after it.
//
// The writes that arrive during the transfer of a large record join its commit. They would otherwise wait for
// its fsync and for the whole next commit. journal/hard-disk-commits.md has the measurements.
// About loggedBytes from the upload log share the first write, so that a stream of clients does not starve them.
func (s *Store) finishCommit(
	commit *openCommit, plan diskqueue.CommitPlan, loggedBytes int64,
) (committed, remaining queueSize) {
	if commit.hasBackgroundWrites() {
		plan.MaxBackgroundBytes = 0 // The background writes have had their part.
	}
	// A burst that exceeds one batch gets a second one in any case, or its rest would wait for a whole commit.
	backlog, _ := s.queue.getBacklog()
	minBytes := commit.earlyClientBytes + int(min(backlog.ClientBytes, maxBatchBytes))
	for deadline := time.Now().Add(plan.MaxDuration); !commit.needsSync; loggedBytes = 0 {
		batch := s.queue.popBatch(&plan, loggedBytes, &commit.abandoned)
		if len(batch.requests) > 0 {
			commit.job.SetDeferred(false)
		}
		s.extendCommit(commit, batch, batch.hasLargeRecord())
		commit.needsSync = commit.needsSync ||
			(!time.Now().Before(deadline) && commit.written.bytes-commit.loggedBytes >= minBytes)
	}
	var syncErr error
	if len(commit.written.requests) > 0 {
		syncErr = s.publishRecords(commit.job, commit.written.requests)
	}
	commit.job.Finish()
	s.commitMutex.Unlock()
	backlog, queuedCount := s.queue.getBacklog()
	commit.written.finishRequests(syncErr)
	commit.failed.finishRequests(commit.writeErr)
	commit.abandoned.finishRequests(errWriteAbandoned)
	return queueSize{len(commit.written.requests), commit.written.bytes},
		queueSize{queuedCount, int(backlog.ClientBytes + backlog.BackgroundBytes)}
}
