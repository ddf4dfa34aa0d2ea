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
	if deadline := computeDrainDeadline(now, gap); deadline > s.getDrainDeadline() {
		s.drainDeadline.Store(int64(deadline))
	}
}

// computeDrainDeadline returns zero unless the gap that ends at now is a stall.
func computeDrainDeadline(now, gap time.Duration) time.Duration {
	// A shorter gap drains within stallTimeout. In a longer one, the gate was idle or has refused its waiters.
	if gap > stallTimeout/stallDrainFactor && gap < stallTimeout {
		return now + stallDrainFactor*gap
	}
	return 0
}

// predictDrainDeadline also counts a stall that has not ended. It requires that the gate has a waiter.
func (s *stallTracker) predictDrainDeadline(now time.Duration) time.Duration {
	return max(s.getDrainDeadline(), computeDrainDeadline(now, now-s.progressAt))
}

// recordRefusal forgets the stalls, because the refusals remove their backlog.
func (s *stallTracker) recordRefusal() { s.drainDeadline.Store(0) }

func (s *stallTracker) getDrainDeadline() time.Duration { return time.Duration(s.drainDeadline.Load()) }
