package admission

import (
	"sync/atomic"
	"time"
)

// stallDrainFactor is how much longer than a stall its backlog lasts at 95% of the capacity.
const stallDrainFactor = 20

// stallTracker knows until when a backlog can be the result of a stall. A stall of the cluster shows as a gap
// between the admissions of waiters, and one of this process or of the clients as a gap between arrivals.
// Times count from the gate's creation.
//
// Arrivals take no lock. A race can lose one gap, and the backlog then still has stallTimeout to drain.
type stallTracker struct {
	arrivedAt, drainDeadline atomic.Int64
	// progressAt is when a waiter was last admitted, or the gate got its first one. Gate.mutex guards it.
	progressAt time.Duration
}

// recordArrival writes to shared memory only once in expiryInterval.
func (s *stallTracker) recordArrival(now time.Duration) {
	if gap := now - time.Duration(s.arrivedAt.Load()); gap >= expiryInterval {
		s.arrivedAt.Store(int64(now))
		s.recordGap(now, gap)
	}
}

func (s *stallTracker) recordAdmission(now time.Duration) {
	s.recordGap(now, now-s.progressAt)
	s.progressAt = now
}

func (s *stallTracker) recordGap(now, gap time.Duration) {
	// Every backlog may last for stallTimeout. In a gap that long, the gate was idle or has refused its waiters.
	isStall := gap > stallTimeout/stallDrainFactor && gap < stallTimeout
	if deadline := now + stallDrainFactor*gap; isStall && deadline > s.getDrainDeadline() {
		s.drainDeadline.Store(int64(deadline))
	}
}

// recordRefusal forgets the stalls, because the refusals remove their backlog.
func (s *stallTracker) recordRefusal() { s.drainDeadline.Store(0) }

func (s *stallTracker) getDrainDeadline() time.Duration { return time.Duration(s.drainDeadline.Load()) }
