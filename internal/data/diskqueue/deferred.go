package diskqueue

import "time"

const (
	// A deferred write waits up to maxDeferredDelay for others, with which it shares a seek.
	maxDeferredDelay = 250 * time.Millisecond
	// deferredPieceTime is the transfer time of one piece. It doubles while the log is more than half full.
	deferredPieceTime = 16 * time.Millisecond
	// Pieces share an fsync for up to maxUnsyncedTime, or until they hold 1/unsyncedShareDivisor of the log.
	maxUnsyncedTime      = 500 * time.Millisecond
	unsyncedShareDivisor = 4
)

// DeferredBacklog describes the writes that are durable in a log on another device, so that no client waits for them.
type DeferredBacklog struct {
	// ReadyBytes can be written now, and the oldest of them was logged Age ago.
	ReadyBytes int64
	Age        time.Duration
	// UnsyncedBytes have been written since UnsyncedTime ago, and need an fsync.
	UnsyncedBytes int64
	UnsyncedTime  time.Duration
	// LogBytes is the size of the log, which has UsedLogBytes in use.
	LogBytes, UsedLogBytes int64
	// IsUrgent means that the log is failing, or that someone waits until it is empty.
	IsUrgent bool
}

// DeferredPlan is the next step for deferred writes. Exactly one field is set.
type DeferredPlan struct {
	// PieceBytes is about the size of the write that starts now.
	PieceBytes int64
	NeedsSync  bool
	// Delay is the time after which to plan again, unless the backlog changes before.
	Delay time.Duration
}

// PlanDeferredWrite trades the seeks between reads and writes against the wait of a read behind one piece.
// journal/upload-log.md has the measurements.
func (s *Scheduler) PlanDeferredWrite(backlog DeferredBacklog) DeferredPlan {
	pieceTime, isUrgent := deferredPieceTime, backlog.IsUrgent || 2*backlog.UsedLogBytes > backlog.LogBytes
	if isUrgent {
		pieceTime *= 2
	}
	pieceBytes := min(s.models[Write].estimateBytes(pieceTime)+1, MaxRunBytes)
	plan := DeferredPlan{Delay: time.Hour}
	if backlog.UnsyncedBytes > 0 {
		plan.Delay = maxUnsyncedTime - backlog.UnsyncedTime
		isLarge := backlog.LogBytes > 0 && backlog.UnsyncedBytes*unsyncedShareDivisor >= backlog.LogBytes
		if plan.Delay <= 0 || isLarge || (isUrgent && backlog.ReadyBytes == 0) {
			return DeferredPlan{NeedsSync: true}
		}
	}
	if backlog.ReadyBytes > 0 {
		if isUrgent || backlog.ReadyBytes >= pieceBytes || backlog.Age >= maxDeferredDelay {
			return DeferredPlan{PieceBytes: pieceBytes}
		}
		plan.Delay = min(plan.Delay, maxDeferredDelay-backlog.Age)
	}
	return plan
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
