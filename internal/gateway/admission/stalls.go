package admission

import (
	"sync/atomic"
	"time"
)

// stallDrainFactor is how much longer than a stall its backlog lasts at 95% of the capacity.
const stallDrainFactor = 20

// stallTracker knows until when a backlog can be the result of a stall. A stall of the cluster, of this
// process or of the clients all show as a gap between two admissions. Times count from the gate's creation.
//
// It takes no lock. A race can lose one gap, and the backlog then still has stallTimeout to drain.
type stallTracker struct{ admittedAt, drainDeadline atomic.Int64 }

func (s *stallTracker) recordAdmission(now time.Duration) {
	gap := now - time.Duration(s.admittedAt.Swap(int64(now)))
	// Every backlog may last for stallTimeout. In a gap that long, the gate was idle or has refused its waiters.
	isStall := gap > stallTimeout/stallDrainFactor && gap < stallTimeout
	if deadline := now + stallDrainFactor*gap; isStall && deadline > s.getDrainDeadline() {
		s.drainDeadline.Store(int64(deadline))
	}
}

// recordRefusal forgets the stalls, because the refusals remove their backlog.
func (s *stallTracker) recordRefusal() { s.drainDeadline.Store(0) }

func (s *stallTracker) getDrainDeadline() time.Duration { return time.Duration(s.drainDeadline.Load()) }
