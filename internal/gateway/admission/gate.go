// Package admission bounds the use of a resource, shares it among access keys, and sheds the load
// beyond it (invariant I9).
package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/model"
)

// expiryInterval separates the checks of the queues while any exists.
const expiryInterval = 10 * time.Millisecond

// Process reports on the process in which a Gate runs. Its methods are called under the gate's lock.
type Process interface {
	// IsSaturated reports whether refusals take CPU that admitted requests need.
	IsSaturated() bool
	// GetRecentPause returns the length of a pause of the process whose requests are arriving now,
	// or zero. A gate cannot observe such a stall, because its waiters were still in their sockets.
	GetRecentPause() time.Duration
}

// idleProcess is never saturated or paused.
type idleProcess struct{}

func (idleProcess) IsSaturated() bool { return false }

func (idleProcess) GetRecentPause() time.Duration { return 0 }

// Config configures a Gate.
type Config struct {
	// Resource names the units in the error for a refusal.
	Resource string
	Capacity int64
	// TargetDelay is the longest wait in a queue during an overload.
	TargetDelay time.Duration
	// ShortQueueLength waiters of an access key may wait for shortDelayFactor times as long before
	// they count as a backlog.
	ShortQueueLength int
	// Process may be nil.
	Process Process
	// RecordRefusals, unless nil, is called under the gate's lock with the name of a queue.
	RecordRefusals func(queueName string, count int)
}

// Gate is a weighted semaphore of fixed capacity, with one queue for each access key.
//
// The capacity never adapts to latency. A unit is held for a client's transfer or a batch's round
// trip, which a lower limit would not shorten (journal/admission-control.md). Instead:
//
//   - While nobody waits, acquiring and releasing are atomic operations on used.
//   - Free units go to the waiting access key that holds the fewest. A key that floods the gateway
//     therefore fills only its own queue.
//   - Each queue decides which of its waiters is next, and which are refused. See queue.
type Gate struct {
	config     Config
	errRefused error

	used atomic.Int64
	// waiterCount changes under mutex. A waiter increments it and then reads used, and a release
	// decrements used and then reads it, so at least one of them admits the waiter.
	waiterCount atomic.Int64

	mutex  sync.Mutex
	queues map[string]*queue
	stalls stallClock
	// refusedAt outlives the queues.
	refusedAt time.Time
	// admissionCount orders the queues that hold equally many units.
	admissionCount uint64
	// expiryTimer is nil unless queues has an entry.
	expiryTimer *time.Timer
}

// NewGate returns a gate with all units free.
func NewGate(config Config) *Gate {
	if config.Process == nil {
		config.Process = idleProcess{}
	}
	return &Gate{
		config: config, queues: map[string]*queue{},
		errRefused: model.Errorf(model.CodeOverloaded,
			"the gateway is at its limit of %d %s", config.Capacity, config.Resource),
	}
}

// Acquire takes weight units, at most the capacity, for the Identity of ctx. It fails with
// model.CodeOverloaded.
func (g *Gate) Acquire(ctx context.Context, weight int64) (Permit, error) {
	permit, isAcquired := g.TryAcquire(weight)
	if isAcquired {
		return permit, nil
	}
	return g.waitInQueue(ctx, getQueueName(ctx), weight)
}

// Reacquire is Acquire for a transfer that was admitted before and released its units while it
// waited for its client. It is refused only when ctx ends.
func (g *Gate) Reacquire(ctx context.Context, weight int64) (Permit, error) {
	permit, isAcquired := g.TryAcquire(weight)
	if isAcquired {
		return permit, nil
	}
	return g.waitInQueue(ctx, resumedQueueName, weight)
}

// TryAcquire takes weight units if they are free and nobody waits.
func (g *Gate) TryAcquire(weight int64) (permit Permit, isAcquired bool) {
	if g.waiterCount.Load() > 0 || !g.takeUnits(weight) {
		return Permit{}, false
	}
	return Permit{gate: g, weight: weight, isHeld: true}, true
}

// GetUtilization returns the share of the capacity that is in use.
func (g *Gate) GetUtilization() float64 { return float64(g.used.Load()) / float64(g.config.Capacity) }

func (g *Gate) takeUnits(weight int64) bool {
	for used := g.used.Load(); used+weight <= g.config.Capacity; used = g.used.Load() {
		if g.used.CompareAndSwap(used, used+weight) {
			return true
		}
	}
	return false
}

func (g *Gate) returnUnits(weight int64) {
	g.used.Add(-weight)
	if g.waiterCount.Load() > 0 {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.admitWaiters(time.Now())
	}
}

func (g *Gate) waitInQueue(ctx context.Context, queueName string, weight int64) (Permit, error) {
	pending := &waiter{weight: weight, isAdmitted: make(chan bool, 1)}
	joined := g.addWaiter(queueName, pending)
	var isAdmitted bool
	select {
	case isAdmitted = <-pending.isAdmitted:
	case <-ctx.Done():
		g.cancelWaiter(joined, pending)
		isAdmitted = <-pending.isAdmitted
	}
	if !isAdmitted {
		return Permit{}, g.errRefused
	}
	return Permit{gate: g, queue: joined, weight: weight, isHeld: true}, nil
}

func (g *Gate) addWaiter(queueName string, pending *waiter) *queue {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	joined := g.queues[queueName]
	if joined == nil {
		joined = &queue{config: &g.config, neverRefuses: queueName == resumedQueueName}
		g.queues[queueName] = joined
	}
	if g.expiryTimer == nil {
		g.expiryTimer = time.AfterFunc(expiryInterval, g.expireWaiters)
	}
	if g.waiterCount.Add(1) == 1 {
		g.stalls.progressAt = now
	}
	if joined.isShort(now) {
		joined.beginBacklog(now, g.stalls.getStallTime(now)-min(g.config.Process.GetRecentPause(), MaxWait))
	}
	joined.addWaiter(pending, now)
	g.admitWaiters(now)
	g.refuseWaiters(queueName, joined, now)
	return joined
}

func (g *Gate) cancelWaiter(joined *queue, pending *waiter) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(pending.isAdmitted) == 0 {
		g.completeWaiter(joined, pending, false)
		g.admitWaiters(time.Now())
	}
}

func (g *Gate) completeWaiter(joined *queue, pending *waiter, isAdmitted bool) {
	joined.waiters.Remove(pending.element)
	g.waiterCount.Add(-1)
	pending.isAdmitted <- isAdmitted
}

func (g *Gate) admitWaiters(now time.Time) {
	for g.waiterCount.Load() > 0 && g.used.Load() < g.config.Capacity {
		chosen := g.chooseQueue()
		next := chosen.chooseWaiter(now, g.stalls.getStallTime(now))
		if !g.takeUnits(next.weight) {
			return
		}
		g.stalls.recordProgress(now)
		g.admissionCount++
		chosen.lastAdmission = g.admissionCount
		chosen.recordAdmission()
		chosen.heldWeight.Add(next.weight)
		g.completeWaiter(chosen, next, true)
	}
}

// chooseQueue returns the non-empty queue whose requests hold the fewest units.
func (g *Gate) chooseQueue() (chosen *queue) {
	for _, candidate := range g.queues {
		if candidate.waiters.Len() > 0 && (chosen == nil || candidate.precedes(chosen)) {
			chosen = candidate
		}
	}
	return chosen
}

func (g *Gate) refuseWaiters(queueName string, checked *queue, now time.Time) {
	state := gateState{g.stalls.getStallTime(now), g.config.Process.IsSaturated(), g.refusedAt}
	count := 0
	for ; checked.shouldRefuseOldest(now, state); count++ {
		g.refusedAt, state.refusedAt = now, now
		checked.recordRefusal(now)
		g.completeWaiter(checked, checked.getOldest(), false)
	}
	if count > 0 && g.config.RecordRefusals != nil {
		g.config.RecordRefusals(queueName, count)
	}
}

// expireWaiters refuses waiters even while no request arrives, and deletes the unused queues.
func (g *Gate) expireWaiters() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	for name, checked := range g.queues {
		g.refuseWaiters(name, checked, now)
		if checked.isUnused(now) {
			delete(g.queues, name)
		}
	}
	g.admitWaiters(now)
	if len(g.queues) == 0 {
		g.expiryTimer = nil
		return
	}
	g.expiryTimer.Reset(expiryInterval)
}

// Permit is a number of units of a Gate. The zero value holds none. It is not safe for concurrent use.
type Permit struct {
	gate *Gate
	// queue is nil unless the units were granted after a wait. Only those count against an access
	// key, since during an overload every request waits.
	queue  *queue
	weight int64
	isHeld bool
}

// Release returns the units, unless they have been returned already.
func (p *Permit) Release() {
	if !p.isHeld {
		return
	}
	p.isHeld = false
	if p.queue != nil {
		p.queue.heldWeight.Add(-p.weight)
	}
	p.gate.returnUnits(p.weight)
}

// Restore takes the released units again without waiting, even beyond the capacity.
func (p *Permit) Restore() {
	if p.isHeld || p.gate == nil {
		return
	}
	p.isHeld = true
	if p.queue != nil {
		p.queue.heldWeight.Add(p.weight)
	}
	p.gate.used.Add(p.weight)
}
