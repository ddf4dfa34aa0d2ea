package admission

import (
	"container/list"
	"sync/atomic"
	"time"
)

const (
	// MaxWait bounds a wait in a queue. It exceeds a metadata leader failover.
	MaxWait = 2 * time.Second
	// maxSaturatedWait replaces it while the CPU is saturated.
	maxSaturatedWait = 8 * time.Second
	// admissionsPerRefusal paces the earlier refusals meanwhile. A refusal costs up to two thirds of
	// an admitted request, so they take less than a tenth of the CPU.
	admissionsPerRefusal = 8
	maxRefusalCredit     = 2048 * admissionsPerRefusal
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
	// overloadTolerance replaces burstTolerance for overloadMemory after a refusal. It exceeds the
	// round trip of a batch, within which a queue empties at any load below the capacity.
	overloadTolerance = 100 * time.Millisecond
	overloadMemory    = 500 * time.Millisecond
	// A gap of minStall between admissions is a stall, and its backlog may take stallDrainFactor
	// times as long to drain. That suffices at up to 95% of the capacity.
	minStall         = 100 * time.Millisecond
	stallDrainFactor = 20
)

// queue holds the waiters of one access key, and decides their order and their refusal from times
// alone. It reads no clock. Gate.mutex guards all fields but heldWeight.
//
// A leader election must cause no refusal, which needs a long queue. An overload must not slow the
// admitted requests, which needs a short one. A queue tells them apart by how long it has been
// non-empty, as CoDel does:
//
//	cause of the backlog   order          refused after
//	a stall                oldest first   MaxWait, while the backlog may be draining
//	a short burst          oldest first   never, since its waits are below 2 × targetDelay
//	a long burst           newest first   MaxWait, for burstTolerance
//	an overload            newest first   targetDelay, or later at the pace of admissionsPerRefusal
//
// For example, let the capacity be 1,000 requests/s. An election of 0.8 s at 700/s leaves 560
// waiters. The queue may now stay non-empty for 17 s, and is empty after 1.9 s. At 3,000/s it never
// empties. The newest waiters are admitted without delay, and after 1 s all that have waited for
// targetDelay are refused. When the rate falls to 700/s, the queue is empty within targetDelay, and
// the refusals end: no limit has to recover.
type queue struct {
	targetDelay  time.Duration
	neverRefuses bool
	// heldWeight counts the units that this queue's former waiters hold.
	heldWeight    atomic.Int64
	lastAdmission uint64

	// waiters is in order of arrival.
	waiters list.List
	// busySince is when the queue was last on time, and initialStallTime the stallClock then.
	busySince        time.Time
	initialStallTime time.Duration
	// arrivalCount counts the waiters since busySince.
	arrivalCount   int
	admissionCount int
	refusedAt      time.Time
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

// isOnTime reports whether the queue has no backlog: it is empty, or short without any refusal.
func (q *queue) isOnTime(now time.Time) bool {
	return q.waiters.Len() == 0 || (now.Sub(q.getOldest().queuedAt) < q.targetDelay && !q.hasRecentRefusal(now))
}

// canDrainWithin reports whether the waiters would be admitted within limit if no others arrived,
// at the mean rate since the oldest one arrived.
func (q *queue) canDrainWithin(limit time.Duration, now time.Time) bool {
	oldest := q.getOldest()
	admittedCount := q.admissionCount - oldest.earlierAdmissionCount
	return time.Duration(q.waiters.Len())*now.Sub(oldest.queuedAt) < time.Duration(admittedCount)*limit
}

// beginBacklog is called at each arrival that finds the queue on time.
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
// keeps the others from being late too. After a stall that would make the oldest exceed MaxWait.
func (q *queue) chooseWaiter(now time.Time, stallTime time.Duration) *waiter {
	oldest := q.getOldest()
	wait := now.Sub(oldest.queuedAt)
	isDrainingStall := stallTime > q.initialStallTime && wait < MaxWait
	isDrainingBurst := wait <= burstDelayFactor*q.targetDelay || q.canDrainWithin(q.targetDelay, now)
	isDraining := (isDrainingStall || isDrainingBurst) && !q.hasRecentRefusal(now)
	if q.neverRefuses || isDraining || wait <= q.targetDelay/2 {
		return oldest
	}
	return q.waiters.Back().Value.(*waiter)
}

// gateState is what a queue needs to know about its gate.
type gateState struct {
	stallTime   time.Duration
	isSaturated bool
	// refusedAt is the time of the last refusal in any queue.
	refusedAt time.Time
}

func (q *queue) shouldRefuseOldest(now time.Time, gate gateState) bool {
	if q.waiters.Len() == 0 || q.neverRefuses {
		return false
	}
	tolerance := burstTolerance + stallDrainFactor*(gate.stallTime-q.initialStallTime)
	if q.hasRecentRefusal(now) {
		tolerance = overloadTolerance
	}
	wait, age := now.Sub(q.getOldest().queuedAt), now.Sub(q.busySince)
	isNew := age < smallBacklogTolerance && q.busySince.Sub(gate.refusedAt) >= smallBacklogTolerance
	if isNew && q.canDrainWithin(smallBacklogTime, now) {
		return false
	}
	isOverloaded := age >= tolerance
	isLate := wait >= MaxWait || (isOverloaded && wait >= q.targetDelay)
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
