package diskqueue

import "time"

// A completion takes about a millisecond to wake its goroutine, and then that of the next operation. A hard disk
// would be idle meanwhile, about 30 times a second. So a read or a commit starts shortly before the only active
// operation is expected to end. journal/disk-time.md has the measurements.

// lookaheadDivisor is the reciprocal of the error that the lookahead allows in an operation's cost.
const lookaheadDivisor = 8

// getLookaheadTime returns when a waiting read or commit may join the active operation, or zero. An fsync is
// several requests to the device, between which the next operation would come.
func (s *Scheduler) getLookaheadTime() time.Duration {
	isWaiting := s.waiting[ClientRead].getFirst() != nil || s.waiting[Commit].getFirst() != nil
	if s.activeCount != 1 || s.lastStartedKind >= Sync || s.activeCost < 2*negligibleDelay || !isWaiting {
		return 0
	}
	return s.progressAt + s.activeCost - s.activeCost/lookaheadDivisor - negligibleDelay
}

// scheduleLookahead requires mutex.
func (q *Queue) scheduleLookahead() {
	lookaheadAt := q.scheduler.getLookaheadTime()
	if lookaheadAt == 0 || lookaheadAt == q.lookaheadAt {
		return
	}
	q.lookaheadAt = lookaheadAt
	time.AfterFunc(lookaheadAt-time.Since(q.origin), func() {
		now := q.lockScheduler()
		defer q.unlockScheduler()
		q.scheduler.dispatchOperations(now)
	})
}
