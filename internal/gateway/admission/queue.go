package admission

import (
	"container/list"
	"sync/atomic"
	"time"
)

const (
	// stallTimeout is the wait that shows an overload. It exceeds a metadata leader failover.
	stallTimeout = 2 * time.Second
	// MaxWait bounds every wait, also while the CPU is saturated.
	MaxWait = 8 * time.Second
	// maxExcusedWait shows an overload despite any stall. It is below MaxWait/2, from which the oldest go first again.
	maxExcusedWait = 3 * time.Second
	// overloadInterval without a refusal ends an overload.
	overloadInterval = 500 * time.Millisecond
	// resumeTimeout is the age at which a backlog resumes a recent overload. At 1.1 times the capacity, it adds
	// a tenth of that to the wait.
	resumeTimeout = 400 * time.Millisecond
	// admissionsPerRefusal paces the refusals while the CPU is saturated. A refusal costs up to two thirds of the
	// CPU of a small request, whereas a waiter costs none and keeps its connection from sending another.
	admissionsPerRefusal = 16
	// saturatedTimeout bounds the wait for a refusal that the pace defers. Each connection then costs at most one
	// refusal in that time.
	saturatedTimeout = 1500 * time.Millisecond
	// bytesPerAdmission of a transfer cost about as much CPU as a small request.
	bytesPerAdmission = 64 << 10
	// maxRefusalCredit admissions of a backlog precede its first paced refusal. A smaller backlog is a burst,
	// however long it lasts, such as the connections that a load balancer opens on failover.
	maxRefusalCredit = 8192
	// maxParallelTransfers exceeds the parts that common S3 tools transfer at once.
	maxParallelTransfers = 32
)

// queue holds waiters, and decides their order and their refusal. It reads no clock. Gate.mutex guards
// all fields but heldWeight.
//
// A stall or a burst must cause no refusal, which needs a long queue. An overload must not slow the
// admitted requests, which needs a short one. Below the capacity no wait grows beyond the stall that
// caused it, and the backlog drains. An overload therefore shows as a wait of stallTimeout, or as a
// backlog of that age which is not draining and which no stall explains. The timeout is then Config.TargetDelay,
// until the refusals stop.
//
// For example, let the capacity be 1,000 requests/s. An election of 0.8 s at 700/s leaves 560 waiters,
// which are gone after 1.9 s. At 3,000/s the backlog is soon 2 s old, and from then on all that have
// waited for TargetDelay are refused. When the rate falls to 700/s, the queue is empty within
// TargetDelay, and the refusals end: no limit has to recover.
//
// A saturated CPU cannot afford all of those refusals. The queue then paces them, so an excess above
// 1/admissionsPerRefusal keeps it long, up to saturatedTimeout. It admits the newest waiter, and only if that is
// not late yet.
type queue struct {
	units        Units
	targetDelay  time.Duration
	neverRefuses bool
	// heldWeight counts the units that this queue's former waiters hold.
	heldWeight    atomic.Int64
	lastAdmission uint64

	// waiters is in order of arrival.
	waiters   list.List
	refusedAt time.Time
	// shortAt is when the oldest waiter was last seen within targetDelay.
	shortAt time.Time
	// refusalCredit counts the admissions of the present backlog or overload that no refusal has used.
	refusalCredit int
	// drainingLength is what would remain of the backlog's peak if it drained by one waiter in stallDrainFactor
	// admissions. A shorter queue has had arrivals below 95% of the capacity since that peak.
	drainingLength float64
}

type waiter struct {
	weight   int64
	queuedAt time.Time
	element  *list.Element
	// isAdmitted receives one value, under Gate.mutex, when the waiter leaves its queue.
	isAdmitted chan bool
}

func (q *queue) getOldest() *waiter { return q.waiters.Front().Value.(*waiter) }

func (q *queue) getNewest() *waiter { return q.waiters.Back().Value.(*waiter) }

func (q *queue) isLate(checked *waiter, now time.Time) bool {
	return now.Sub(checked.queuedAt) > 2*q.targetDelay
}

func (q *queue) isOverloaded(now time.Time) bool { return now.Sub(q.refusedAt) < overloadInterval }

// mayResumeOverload reports whether a long queue of transfers continues a recent overload. Transfers pass several
// gates, so a backlog at an earlier one can interrupt the refusals of a later one.
func (q *queue) mayResumeOverload(now time.Time) bool {
	return q.units != Requests && now.Sub(q.refusedAt) < MaxWait
}

// followsOverload reports whether the latest backlog began within stallTimeout of a refusal.
func (q *queue) followsOverload() bool { return q.shortAt.Sub(q.refusedAt) < stallTimeout }

// getBurstTimeout returns how long a backlog of requests may grow. Random arrivals slightly above the capacity can
// need no refusal for overloadInterval, so a backlog soon after an overload gets less time.
func (q *queue) getBurstTimeout() time.Duration {
	if q.followsOverload() {
		return resumeTimeout
	}
	return stallTimeout
}

func (q *queue) isLong() bool { return q.waiters.Len() > maxParallelTransfers }

// hasAdmissibleWaiter is false while a saturated CPU is overloaded and even the newest waiter is late. Those waiters
// only await the refusals that the pace has deferred.
func (q *queue) hasAdmissibleWaiter(now time.Time, isCPUSaturated bool) bool {
	if q.waiters.Len() == 0 {
		return false
	}
	return !isCPUSaturated || !q.isOverloaded(now) || !q.isLate(q.getNewest(), now)
}

// chooseWaiter returns the next waiter to admit. A saturated CPU leaves the queue long, so taking the
// newest then keeps most requests from being late. That order alone must not cause the first refusal,
// so nobody overtakes a waiter that is halfway to it.
func (q *queue) chooseWaiter(now time.Time, isCPUSaturated bool) *waiter {
	wait := now.Sub(q.getOldest().queuedAt)
	mayOvertake := (q.units == Requests && wait < MaxWait/2) || q.isOverloaded(now)
	if isCPUSaturated && mayOvertake && q.isLate(q.getOldest(), now) && !q.neverRefuses {
		return q.getNewest()
	}
	return q.getOldest()
}

func (q *queue) shouldRefuseOldest(now, drainDeadline time.Time, isCPUSaturated bool) bool {
	if q.waiters.Len() == 0 || q.neverRefuses {
		return false
	}
	wait, isOverloaded := now.Sub(q.getOldest().queuedAt), q.isOverloaded(now)
	if wait < q.targetDelay {
		q.shortAt, q.drainingLength = now, 0
		if !isOverloaded {
			q.refusalCredit = 0
		}
		return false
	}
	var beginsOverload bool
	if q.units == Requests {
		length := float64(q.waiters.Len())
		isDraining := length < q.drainingLength
		q.drainingLength = max(q.drainingLength, length)
		// On a saturated CPU, the newest-first order alone can make the oldest wait long.
		isBacklogOld := now.Sub(q.shortAt) >= q.getBurstTimeout() && now.After(drainDeadline) && !isDraining
		// Such a CPU also stalls often, which must not excuse a backlog for ever.
		isOverdue := wait >= maxExcusedWait && !isDraining
		beginsOverload = isBacklogOld || isOverdue || (wait >= stallTimeout && !isCPUSaturated)
	} else {
		beginsOverload = q.isLong() && (wait >= stallTimeout || q.mayResumeOverload(now))
	}
	if isCPUSaturated {
		beginsOverload = beginsOverload && q.refusalCredit == maxRefusalCredit
		isOverloaded = isOverloaded && (q.refusalCredit >= admissionsPerRefusal || wait >= saturatedTimeout)
	}
	return beginsOverload || isOverloaded || wait >= MaxWait
}

func (q *queue) recordAdmission(sequence uint64, weight int64) {
	q.lastAdmission = sequence
	q.drainingLength -= 1.0 / stallDrainFactor
	q.refusalCredit = min(q.refusalCredit+1+int(weight/bytesPerAdmission), maxRefusalCredit)
	q.heldWeight.Add(weight)
}

func (q *queue) recordRefusal(now time.Time) {
	q.refusedAt, q.refusalCredit = now, max(q.refusalCredit-admissionsPerRefusal, 0)
}

// precedes reports whether q is served before other. Queues that hold equally much take turns.
func (q *queue) precedes(other *queue) bool {
	difference := q.heldWeight.Load() - other.heldWeight.Load()
	return difference < 0 || (difference == 0 && q.lastAdmission < other.lastAdmission)
}

func (q *queue) isUnused(now time.Time) bool {
	if q.followsOverload() && now.Sub(q.shortAt) < overloadInterval {
		return false // getBurstTimeout still needs refusedAt.
	}
	return q.waiters.Len() == 0 && q.heldWeight.Load() == 0 && !q.isOverloaded(now) && !q.mayResumeOverload(now)
}
