package admission

import (
	"container/list"
	"sync/atomic"
	"time"
)

const (
	// MaxWait bounds a wait in a queue. It exceeds a metadata leader failover.
	MaxWait = 2 * time.Second
	// overdueWait is the wait after which nobody overtakes a waiter of a stall.
	overdueWait = MaxWait / 2
	// maxSaturatedWait replaces MaxWait while the CPU is saturated.
	maxSaturatedWait = 8 * time.Second
	// admissionsPerRefusal paces the earlier refusals meanwhile. A refusal costs up to two thirds of
	// an admitted request, so they take less than 5% of the CPU.
	admissionsPerRefusal = 16
	// maxRefusalCredit lets the admissions during smallBacklogTolerance pay for refusing that backlog.
	maxRefusalCredit = 2048 * admissionsPerRefusal
	// maxBurstCount waiters of a backlog are then a burst, however long they take to arrive. Reading
	// them takes seconds if each has opened a connection, as a load balancer does on failover.
	maxBurstCount = 8192
	// burstTolerance is how long a backlog may last before it counts as an overload.
	burstTolerance = time.Second
	// smallBacklogTolerance replaces it, and MaxWait, for a backlog of less than smallBacklogTime of
	// work. That covers the stalls that a gate cannot observe, such as those of a client or of another
	// gateway: 200 ms at 95% of the capacity, or 400 ms at 90%.
	smallBacklogTolerance = 4 * time.Second
	smallBacklogTime      = 500 * time.Millisecond
	// burstDelayFactor times the target delay is the wait after which a waiter of a burst is late.
	// Until then, letting newer ones overtake it would make it late for no gain.
	burstDelayFactor = 2
	// shortDelayFactor times the target delay is acceptable in a queue of at most ShortQueueLength.
	// A few hundred clients that each wait for their last photo are no overload.
	shortDelayFactor = 10
	// overloadTolerance replaces burstTolerance for overloadMemory after a refusal. It exceeds the
	// round trip of a batch, within which a queue empties at any load below the capacity.
	overloadTolerance = 100 * time.Millisecond
	overloadMemory    = 500 * time.Millisecond
	// A gap of minStall between admissions is a stall, and its backlog may take stallDrainFactor
	// times as long to drain. That suffices at up to 95% of the capacity.
	minStall         = 100 * time.Millisecond
	stallDrainFactor = 20
)

// queue holds the waiters of one access key, and decides their order and their refusal. It reads no
// clock. Gate.mutex guards all fields but heldWeight.
//
// A stall or a burst must cause no refusal, which needs a long queue. An overload must not slow the
// admitted requests, which needs a short one. A queue tells them apart by the age of its backlog,
// which is the time since it was last short, as CoDel does:
//
//	backlog                order          refused after
//	none                   oldest first   MaxWait
//	of an observed stall   newest first   MaxWait, while it may be draining; overdue waiters go first
//	small                  newest first   nothing, for smallBacklogTolerance
//	large                  newest first   MaxWait, for burstTolerance
//	older: an overload     newest first   TargetDelay, or later at the pace of admissionsPerRefusal
//
// For example, let the capacity be 1,000 requests/s. An election of 0.8 s at 700/s leaves 560
// waiters. The backlog may now last 17 s, and is gone after 1.9 s. A client that pauses for 0.2 s at
// 900/s leaves 180, which are gone after 1.8 s. At 3,000/s the queue only grows. The newest waiters
// are admitted without delay, and after 1 s all that have waited for TargetDelay are refused. When
// the rate falls to 700/s, the queue is empty within TargetDelay, and the refusals end: no limit has
// to recover.
type queue struct {
	config       *Config
	neverRefuses bool
	// heldWeight counts the units that this queue's former waiters hold.
	heldWeight    atomic.Int64
	lastAdmission uint64

	// waiters is in order of arrival.
	waiters list.List
	// busySince is when an arrival last found the queue short, and initialStallTime the stallClock then.
	busySince        time.Time
	initialStallTime time.Duration
	// arrivalCount counts the waiters since busySince, and admissionCount all that were admitted.
	arrivalCount, admissionCount int
	refusedAt                    time.Time
	// refusalCredit counts the admissions that no refusal has used up.
	refusalCredit int
}

type waiter struct {
	weight   int64
	queuedAt time.Time
	// earlierAdmissionCount is the admissionCount of its queue at queuedAt.
	earlierAdmissionCount int
	element               *list.Element
	// isAdmitted receives one value, under Gate.mutex, when the waiter leaves its queue.
	isAdmitted chan bool
}

// gateState is what a queue needs to know about its gate.
type gateState struct {
	stallTime   time.Duration
	isSaturated bool
	// refusedAt is the time of the last refusal in any queue.
	refusedAt time.Time
}

// isShort reports whether the queue has no backlog. The oldest waiter's age alone would not show
// that, because the newest-first order keeps even a few waiters waiting.
func (q *queue) isShort(now time.Time) bool {
	if q.waiters.Len() == 0 {
		return true
	}
	limit := q.config.TargetDelay
	if q.waiters.Len() <= q.config.ShortQueueLength {
		limit *= shortDelayFactor
	}
	return !q.hasRecentRefusal(now) && (now.Sub(q.getOldest().queuedAt) < limit || q.canDrainWithin(limit, now))
}

// canDrainWithin reports whether the waiters would be admitted within limit if no others arrived,
// at the mean rate since the oldest one arrived.
func (q *queue) canDrainWithin(limit time.Duration, now time.Time) bool {
	oldest := q.getOldest()
	admittedCount := q.admissionCount - oldest.earlierAdmissionCount
	return time.Duration(q.waiters.Len())*now.Sub(oldest.queuedAt) < time.Duration(admittedCount)*limit
}

// beginBacklog precedes the addWaiter of a short queue.
func (q *queue) beginBacklog(now time.Time, initialStallTime time.Duration) {
	q.busySince, q.initialStallTime, q.arrivalCount = now, initialStallTime, 0
}

func (q *queue) addWaiter(added *waiter, now time.Time) {
	q.arrivalCount++
	added.queuedAt, added.earlierAdmissionCount = now, q.admissionCount
	added.element = q.waiters.PushBack(added)
}

func (q *queue) getOldest() *waiter { return q.waiters.Front().Value.(*waiter) }

func (q *queue) hasRecentRefusal(now time.Time) bool { return now.Sub(q.refusedAt) < overloadMemory }

// chooseWaiter returns the next waiter to admit. Once the oldest is late anyway, taking the newest
// keeps the others from being late too. A stall's backlog may take longer than MaxWait to drain, so
// its overdue waiters go first, as do its last ones, which wait for at most one hold time in order.
func (q *queue) chooseWaiter(now time.Time, stallTime time.Duration) *waiter {
	oldest := q.getOldest()
	wait := now.Sub(oldest.queuedAt)
	fitsCapacity := int64(q.waiters.Len())*oldest.weight <= q.config.Capacity
	isDrainingStall := stallTime > q.initialStallTime && wait < MaxWait && (fitsCapacity || wait >= overdueWait)
	isDrainingBurst := wait <= burstDelayFactor*q.config.TargetDelay
	isDraining := (isDrainingStall || isDrainingBurst) && !q.hasRecentRefusal(now)
	if q.neverRefuses || isDraining || wait <= q.config.TargetDelay/2 || q.isShort(now) {
		return oldest
	}
	return q.waiters.Back().Value.(*waiter)
}

func (q *queue) shouldRefuseOldest(now time.Time, gate gateState) bool {
	if q.waiters.Len() == 0 || q.neverRefuses {
		return false
	}
	wait, age := now.Sub(q.getOldest().queuedAt), now.Sub(q.busySince)
	followsOverload := q.busySince.Sub(gate.refusedAt) < smallBacklogTolerance
	if age < smallBacklogTolerance && !followsOverload && q.canDrainWithin(smallBacklogTime, now) {
		return false
	}
	tolerance := burstTolerance + stallDrainFactor*(gate.stallTime-q.initialStallTime)
	if q.hasRecentRefusal(now) {
		tolerance = overloadTolerance
	}
	isLate := wait >= MaxWait || (age >= tolerance && wait >= q.config.TargetDelay)
	if !gate.isSaturated {
		return isLate
	}
	isBurst := q.arrivalCount <= maxBurstCount && !q.hasRecentRefusal(now)
	return wait >= maxSaturatedWait || (isLate && !isBurst && q.refusalCredit >= admissionsPerRefusal)
}

func (q *queue) recordAdmission() {
	q.admissionCount++
	q.refusalCredit = min(q.refusalCredit+1, maxRefusalCredit)
}

func (q *queue) recordRefusal(now time.Time) {
	q.refusedAt, q.refusalCredit = now, max(0, q.refusalCredit-admissionsPerRefusal)
}

// precedes reports whether q is served before other. Queues that hold equally much take turns.
func (q *queue) precedes(other *queue) bool {
	difference := q.heldWeight.Load() - other.heldWeight.Load()
	return difference < 0 || (difference == 0 && q.lastAdmission < other.lastAdmission)
}

func (q *queue) isUnused(now time.Time) bool {
	return q.waiters.Len() == 0 && q.heldWeight.Load() == 0 && !q.hasRecentRefusal(now)
}

// stallClock sums the gaps of at least minStall in which a gate had waiters and admitted none.
type stallClock struct {
	// progressAt is the time of the last admission, or at which the gate got its first waiter.
	progressAt time.Time
	total      time.Duration
}

// getStallTime includes a stall that has not ended.
func (c *stallClock) getStallTime(now time.Time) time.Duration {
	gap := now.Sub(c.progressAt)
	if gap >= minStall {
		return c.total + gap
	}
	return c.total
}

func (c *stallClock) recordProgress(now time.Time) {
	c.total = c.getStallTime(now)
	c.progressAt = now
}
