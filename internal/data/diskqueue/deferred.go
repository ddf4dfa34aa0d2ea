package diskqueue

import "time"

const (
	// deferredPieceTime bounds the transfer time of one piece, unless that has a single record. A full log needs
	// the saved seeks of fullLogPieceTime more than the reads need the shorter wait.
	deferredPieceTime = 40 * time.Millisecond
	fullLogPieceTime  = 56 * time.Millisecond
	// A write waits up to maxDeferredDelay for the rest of its piece.
	maxDeferredDelay = 250 * time.Millisecond
	// maxDeferredYieldTime bounds the time for which reads overtake one piece.
	maxDeferredYieldTime = 250 * time.Millisecond
	// Pieces share an fsync for up to maxUnsyncedTime.
	maxUnsyncedTime = time.Second
	// In a nearly full log, the unsynced pieces have at most the transfer time maxScarceUnsyncedTime.
	maxScarceUnsyncedTime = 160 * time.Millisecond
	// In a small log, one piece takes at most maxPiecePercent of the space, and the unsynced ones maxUnsyncedPercent.
	maxPiecePercent    = 20
	maxUnsyncedPercent = 55
	// A backlog above pressurePercent of the log adds 1/pressureDivisor of its transfer time to the queue time, and
	// at most maxPressureCost.
	pressurePercent = 40
	pressureDivisor = 6
	maxPressureCost = 20 * time.Millisecond
)

// DeferredBacklog describes the writes that are durable in a log on another device, so that no client waits for them.
type DeferredBacklog struct {
	// ReadyBytes can be written now, and the oldest of them was logged Age ago.
	ReadyBytes int64
	Age        time.Duration
	// UnsyncedBytes have been written since UnsyncedTime ago, and need an fsync.
	UnsyncedBytes int64
	UnsyncedTime  time.Duration
	// LogBytes is the size of the log, or zero for one that takes no more writes.
	LogBytes int64
	// IsFull means that writes wait for space in the log, which the next fsync frees, and IsNearlyFull that they may.
	IsFull, IsNearlyFull bool
	// IsUrgent means that the log is failing, or that someone waits until it is empty.
	IsUrgent bool
}

// DeferredPlan is the next step for deferred writes. Exactly one field is set.
type DeferredPlan struct {
	// PieceBytes bounds the write that starts now, unless that has a single record.
	PieceBytes int64
	NeedsSync  bool
	// Delay is the time after which to plan again, unless the backlog changes before.
	Delay time.Duration
}

// PlanDeferredWrite trades the seeks between reads and writes against the wait of a read behind one piece.
// journal/upload-log.md has the measurements.
func (s *Scheduler) PlanDeferredWrite(backlog DeferredBacklog) DeferredPlan {
	pieceTime := deferredPieceTime
	if backlog.IsFull {
		pieceTime = fullLogPieceTime
	}
	pieceBytes := min(s.models[Write].estimateBytes(pieceTime)+1, MaxRunBytes)
	exceedsPercent := func(bytes, percent int64) bool {
		return backlog.LogBytes > 0 && 100*bytes >= percent*backlog.LogBytes
	}
	plan := DeferredPlan{Delay: time.Hour}
	if backlog.UnsyncedBytes > 0 {
		plan.Delay = maxUnsyncedTime - backlog.UnsyncedTime
		if plan.Delay <= 0 || exceedsPercent(backlog.UnsyncedBytes, maxUnsyncedPercent) ||
			(backlog.IsNearlyFull &&
				s.models[Write].estimateTransferTime(backlog.UnsyncedBytes) >= maxScarceUnsyncedTime) ||
			((backlog.IsUrgent || backlog.IsFull) && backlog.ReadyBytes == 0) {
			return DeferredPlan{NeedsSync: true}
		}
	}
	if backlog.ReadyBytes > 0 {
		if backlog.ReadyBytes >= pieceBytes || exceedsPercent(backlog.ReadyBytes, maxPiecePercent) ||
			backlog.Age >= maxDeferredDelay || backlog.IsUrgent || backlog.IsFull {
			return DeferredPlan{PieceBytes: pieceBytes}
		}
		plan.Delay = min(plan.Delay, maxDeferredDelay-backlog.Age)
	}
	return plan
}

// isCommitDeferred reports whether the waiting operations of the class Commit yield to all reads, and so add nothing
// to their queue time. A client's write ends that: it waits for the same commit, or behind it.
func (s *Scheduler) isCommitDeferred() bool {
	waiting := s.waiting[Commit].operations
	return len(waiting) == 1 && waiting[0].IsDeferred && s.queuedWriteBytes == 0
}

// getLogPressureCost sends reads to the replicas whose logs have more room, so that the logs of all disks absorb
// the fluctuations of one.
func (s *Scheduler) getLogPressureCost() time.Duration {
	return min(s.models[Write].estimateTransferTime(s.excessLoggedBytes)/pressureDivisor, maxPressureCost)
}

// SetLoggedBytes reports the backlog of a log of logBytes. It takes no lock.
func (q *Queue) SetLoggedBytes(backlogBytes, logBytes int64) {
	if q != nil {
		q.excessLoggedBytes.Store(max(0, backlogBytes-logBytes*pressurePercent/100))
	}
}

// SetDeferred sets Operation.IsDeferred for the job's further operations.
func (j *Job) SetDeferred(isDeferred bool) {
	if j != nil {
		j.operation.IsDeferred = isDeferred
	}
}

// PlanDeferredWrite calls Scheduler.PlanDeferredWrite. A nil Queue plans as for a disk of unknown speed.
func (q *Queue) PlanDeferredWrite(backlog DeferredBacklog) DeferredPlan {
	if q == nil {
		return NewScheduler().PlanDeferredWrite(backlog)
	}
	q.lockScheduler()
	defer q.unlockScheduler()
	return q.scheduler.PlanDeferredWrite(backlog)
}
