package diskqueue

import (
	"slices"
	"time"
)

// Background work in idle time still delays the client that arrives during it, and leaves its read no idle replica.
// Clients that take most of a hard disk's time have no latency to spare for that. Repair and Routine then keep only
// their floors, of which the copies that the disk writes take up to half. journal/disk-time.md has the measurements.

// maxUncontendedShare is the clients' share of a hard disk's time above which it is contended.
const maxUncontendedShare = 0.68

// isContended uses the shares at the last completion.
func (s *Scheduler) isContended() bool {
	return s.load.shares[ClientRead]+s.load.shares[Commit]-s.load.copyShare > maxUncontendedShare && s.hasSlowCommits()
}

func (s *Scheduler) hasSlowCommits() bool {
	const minFixedCost = 10 * time.Millisecond
	return s.EstimateCost(Write, 0)+s.EstimateCost(Sync, 0) >= minFixedCost
}

// exceedsFloor reports whether class has had its guaranteed share of the recent time.
func (s *Scheduler) exceedsFloor(class Class) bool {
	share, floor := s.load.shares[class], 1/float64(floorDivisors[class])
	if class >= Repair && s.isContended() {
		share += min(s.load.copyShare, floor/2)
	}
	return share >= floor
}

// mayUseIdleTime reports whether an operation of a background class may start before it is due.
func (s *Scheduler) mayUseIdleTime(now time.Duration, class Class) bool {
	return class == Urgent ||
		(!s.isLongCommitImminent(now) && (class < Repair || !s.isContended() || !s.exceedsFloor(class)))
}

// scheduleIdleDispatch ensures that operations which wait on an idle disk are considered again, although no
// completion will follow. It requires mutex.
func (q *Queue) scheduleIdleDispatch() {
	s := q.scheduler
	isWaiting := func(list operationList) bool { return list.getFirst() != nil }
	if q.hasIdleTimer || s.activeCount > 0 || !slices.ContainsFunc(s.waiting[:], isWaiting) {
		return
	}
	q.hasIdleTimer = true
	time.AfterFunc(loadTimeConstant, func() {
		now := q.lockScheduler()
		defer q.unlockScheduler()
		q.hasIdleTimer = false
		s.load.decayShares(now)
		s.dispatchOperations(now)
	})
}

// SetCopiedBytes sets Operation.CopiedBytes for the job's next operation.
func (j *Job) SetCopiedBytes(bytes int64) {
	if j != nil {
		j.nextCopiedBytes = bytes
	}
}
