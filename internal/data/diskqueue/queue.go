package diskqueue

import (
	"sync"
	"sync/atomic"
	"time"
)

// Queue runs a Scheduler on the process's clock, and is safe for concurrent use. It performs no I/O itself:
// a goroutine waits for its turn, makes its system calls and reports their end.
//
// A nil Queue delays nothing, for tools and simulations that open a store without a device of its own.
// It supports jobs, RunOperation, GetRunBytes, GetSeekBytes, PlanCommit, SetQueuedWriteBytes and IsMissHarmless.
type Queue struct {
	origin time.Time
	// These are copies of the scheduler's state, which every response reads.
	activeUntil, waitingCost atomic.Int64
	isMissHarmful            atomic.Bool
	isSeekBound              atomic.Bool
	// These are copied to the scheduler whenever that is locked.
	queuedWriteBytes, excessLoggedBytes atomic.Int64

	mutex     sync.Mutex
	scheduler *Scheduler
	// lookaheadAt is the time of the last timer that scheduleLookahead has started.
	lookaheadAt time.Duration
	// hasIdleTimer is true while the timer of scheduleIdleDispatch runs.
	hasIdleTimer bool
}

// New returns the queue of an idle disk.
func New() *Queue { return &Queue{origin: time.Now(), scheduler: NewScheduler()} }

// lockScheduler returns the scheduler's time, which never decreases from one holder of the lock to the next.
func (q *Queue) lockScheduler() (now time.Duration) {
	q.mutex.Lock()
	q.scheduler.queuedWriteBytes, q.scheduler.excessLoggedBytes = q.queuedWriteBytes.Load(), q.excessLoggedBytes.Load()
	return time.Since(q.origin)
}

func (q *Queue) unlockScheduler() {
	current := q.scheduler.getBacklog()
	q.activeUntil.Store(int64(current.activeUntil))
	q.waitingCost.Store(int64(current.waitingCost))
	q.isMissHarmful.Store(q.scheduler.isMissHarmful())
	q.isSeekBound.Store(q.scheduler.isSeekBound())
	q.scheduleLookahead()
	q.scheduleIdleDispatch()
	q.mutex.Unlock()
}

// GetQueueTime is Scheduler.GetQueueTime. It takes no lock.
func (q *Queue) GetQueueTime() time.Duration {
	current := backlog{time.Duration(q.activeUntil.Load()), time.Duration(q.waitingCost.Load())}
	if current == (backlog{}) {
		return 0
	}
	return current.getQueueTime(time.Since(q.origin))
}

// SetQueuedWriteBytes reports the size of the clients' writes that wait for a commit. It takes no lock.
func (q *Queue) SetQueuedWriteBytes(bytes int64) {
	if q != nil {
		q.queuedWriteBytes.Store(bytes)
	}
}

// IsMissHarmless reports whether a small read that bypasses the queue would delay nobody. It takes no lock.
func (q *Queue) IsMissHarmless() bool {
	return q == nil || !q.isMissHarmful.Load()
}

// IsSeekBound is Scheduler.isSeekBound. It takes no lock.
func (q *Queue) IsSeekBound() bool { return q.isSeekBound.Load() }

// EstimateReadTime returns the disk time of one read.
func (q *Queue) EstimateReadTime(bytes int64) time.Duration {
	q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.EstimateCost(Read, bytes)
}

// EstimateCommitTime calls Scheduler.EstimateCommitTime.
func (q *Queue) EstimateCommitTime(bytes int64) time.Duration {
	q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.EstimateCommitTime(bytes)
}

// DisableCommitDelay commits the clients' writes without waiting for further ones. Behind a flash cache, few reads
// would gain from the saved time, and the writes reach their latency limit first. Call it before any write.
func (q *Queue) DisableCommitDelay() { q.scheduler.commitsAtOnce = true }

// GetUtilization calls Scheduler.GetUtilization.
func (q *Queue) GetUtilization() Utilization {
	now := q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.GetUtilization(now)
}

// TakeSample calls Scheduler.TakeSample.
func (q *Queue) TakeSample() Sample {
	now := q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.TakeSample(now)
}

// GetRunBytes calls Scheduler.GetRunBytes.
func (q *Queue) GetRunBytes() int64 {
	if q == nil {
		return MaxRunBytes
	}
	q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.GetRunBytes()
}

// GetSeekBytes calls Scheduler.GetSeekBytes.
func (q *Queue) GetSeekBytes() int64 {
	if q == nil {
		return 0
	}
	q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.GetSeekBytes()
}

// PlanCommit calls Scheduler.PlanCommit.
func (q *Queue) PlanCommit(backlog CommitBacklog) CommitPlan {
	if q == nil {
		return CommitPlan{MaxBackgroundBytes: backlog.BackgroundBytes}
	}
	now := q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.PlanCommit(now, backlog)
}

// Job is a series of operations of one goroutine. No work of a lower class starts between two of them.
//
// From BeginOperation to Finish the job occupies the disk, so its goroutine must wait for nothing but the
// operation's own I/O. A nil Job delays nothing.
type Job struct {
	queue      *Queue
	operation  Operation
	isActive   bool
	dispatched chan error
	// nextCopiedBytes is set by SetCopiedBytes.
	nextCopiedBytes int64
}

// NewJob returns a job that has no operation yet.
func (q *Queue) NewJob(class Class) *Job {
	if q == nil {
		return nil
	}
	job := &Job{queue: q, dispatched: make(chan error, 1)}
	job.operation = Operation{Class: class, OnDispatch: func(err error) { job.dispatched <- err }}
	return job
}

// NewLogJob returns a job of the class Commit whose operations overtake the waiting writes, but no earlier read. It
// is for the recovery log, on which every write of the cluster waits. journal/tail-file.md has the measurements.
func (q *Queue) NewLogJob() *Job {
	job := q.NewJob(Commit)
	if job != nil {
		job.operation.IsFirstOfClass, job.operation.HasWaited = true, true
	}
	return job
}

// SetHasWaited sets Operation.HasWaited for the job's further operations.
func (j *Job) SetHasWaited(hasWaited bool) {
	if j != nil {
		j.operation.HasWaited = hasWaited
	}
}

// RunOperation calls perform as the only operation of a job, and returns its error.
func (q *Queue) RunOperation(class Class, kind Kind, bytes int64, perform func() error) error {
	job := q.NewJob(class)
	job.BeginOperation(kind, bytes)
	defer job.Finish()
	return perform()
}

// BeginOperation completes the job's previous operation, and returns when the next may start.
func (j *Job) BeginOperation(kind Kind, bytes int64) {
	if j != nil {
		_ = j.awaitDispatch(kind, bytes) // Only a client read is refused.
	}
}

// BeginClientRead is BeginOperation for a job of the class ClientRead. Operation explains the parameters.
// It returns CodeOverloaded if the read must not start.
func (j *Job) BeginClientRead(bytes int64, deadline time.Time, maxQueueTime time.Duration, caller Caller) error {
	if j == nil {
		return nil
	}
	j.operation.Timeout, j.operation.MaxQueueTime = max(time.Until(deadline), time.Nanosecond), maxQueueTime
	j.operation.Caller = caller
	return j.awaitDispatch(Read, bytes)
}

func (j *Job) awaitDispatch(kind Kind, bytes int64) error {
	now := j.queue.lockScheduler()
	if delay := j.queue.scheduler.ReserveOperation(now, j.operation.Class); delay > 0 {
		j.queue.unlockScheduler()
		j.Finish()
		time.Sleep(delay)
		now = j.queue.lockScheduler()
	}
	previous := j.operation
	j.operation.Kind, j.operation.Bytes = kind, bytes
	j.operation.CopiedBytes, j.nextCopiedBytes = j.nextCopiedBytes, 0
	j.queue.scheduler.SubmitOperation(now, &j.operation)
	if j.isActive {
		j.queue.scheduler.CompleteOperation(now, &previous)
	}
	j.queue.unlockScheduler()
	err := <-j.dispatched
	j.isActive = err == nil
	return err
}

// Finish completes the job's operation, if it has one. The job may begin another one later.
func (j *Job) Finish() { j.endOperation((*Scheduler).CompleteOperation) }

// Withdraw is Finish for an operation that has performed no I/O.
func (j *Job) Withdraw() { j.endOperation((*Scheduler).WithdrawOperation) }

func (j *Job) endOperation(report func(*Scheduler, time.Duration, *Operation)) {
	if j != nil && j.isActive {
		j.isActive = false
		now := j.queue.lockScheduler()
		report(j.queue.scheduler, now, &j.operation)
		j.queue.unlockScheduler()
	}
}
