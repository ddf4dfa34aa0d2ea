// Package admission bounds the use of a resource, shares it among access keys, and sheds the load
// beyond it (invariant I9).
package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/requesttrace"
)

const (
	// expiryInterval separates the checks of the queues while any exists.
	expiryInterval = 10 * time.Millisecond
	// refusalSpreadCount checks refuse a whole queue, if Config.SpreadsRefusals is set.
	refusalSpreadCount = 50
	// maxSmallWeight separates thumbnails from photos in a gate whose units are bytes.
	maxSmallWeight = 256 << 10
)

// Units says what a Gate counts.
type Units int

const (
	// Requests take milliseconds each, so any lasting backlog of them is an overload.
	Requests Units = iota
	// BytesInMemory are held by transfers. A few clients with large ones keep a backlog without being an overload.
	BytesInMemory
	// BytesInFlight are too, but one transfer may exceed the capacity, and a key with a long or overloaded queue has
	// only that one. Transfers of all sizes are then equally likely to be refused.
	BytesInFlight
)

// Config configures a Gate.
type Config struct {
	// Resource names the units in the error for a refusal.
	Resource string
	Units    Units
	Capacity int64
	// TargetDelay is the longest wait in a queue during an overload.
	TargetDelay time.Duration
	// IsCPUSaturated, unless nil, reports whether refusals take CPU that admitted requests need.
	IsCPUSaturated func() bool
	// SpreadsRefusals keeps the first refusals of an overload from coming at once, and their retries with them.
	SpreadsRefusals bool
	// RecordRefusals, unless nil, is called under the gate's lock with the name of a queue.
	RecordRefusals func(queueName string, count int)
}

// Gate is a weighted semaphore with queues for each access key.
//
//   - While nobody waits, acquiring and releasing are atomic operations on used.
//   - Free units go to the waiting access key that holds the fewest. A key that floods the gateway
//     therefore fills only its own queue.
//   - A key's small transfers have their own queue, which holds few units. They overtake its large ones.
//   - Transfers in progress precede new large ones.
//   - Each queue decides which of its waiters is next, and which are refused. See queue.
type Gate struct {
	config    Config
	createdAt time.Time

	capacity, used atomic.Int64
	// waiterCount changes under mutex. A waiter increments it and then reads used, and a release
	// decrements used and then reads it, so at least one of them admits the waiter.
	waiterCount atomic.Int64

	// isOverloaded is set while any queue is.
	isOverloaded atomic.Bool

	stalls stallTracker

	mutex  sync.Mutex
	queues map[queueKey]*queue
	// admissionCount orders the queues that hold equally many units.
	admissionCount uint64
	// expiryTimer is nil unless queues has an entry.
	expiryTimer *time.Timer
}

type queueKey struct {
	name    string
	isSmall bool
}

// NewGate returns a gate with all units free.
func NewGate(config Config) *Gate {
	if config.IsCPUSaturated == nil {
		config.IsCPUSaturated = func() bool { return false }
	}
	gate := &Gate{config: config, createdAt: time.Now(), queues: map[queueKey]*queue{}}
	gate.capacity.Store(config.Capacity)
	return gate
}

// GetCapacity returns Config.Capacity, or the last argument of SetCapacity.
func (g *Gate) GetCapacity() int64 { return g.capacity.Load() }

// SetCapacity does not take back units that are held.
func (g *Gate) SetCapacity(capacity int64) {
	if capacity != g.capacity.Load() {
		g.capacity.Store(capacity)
		g.returnUnits(0)
	}
}

// RecordArrival may precede Acquire. The gate then gives the backlog of a paused process or client time to drain.
// It takes the caller's time, so that a request that need not wait reads no clock.
func (g *Gate) RecordArrival(now time.Time) { g.stalls.recordArrival(now.Sub(g.createdAt)) }

// Acquire takes weight units, at most the capacity, for the Request of ctx. It fails with
// model.CodeOverloaded.
func (g *Gate) Acquire(ctx context.Context, weight int64) (Permit, error) {
	permit, isAcquired := g.TryAcquire(weight)
	if isAcquired {
		return permit, nil
	}
	return g.waitInQueue(ctx, weight)
}

// TryAcquire takes weight units if they are free and nobody waits.
func (g *Gate) TryAcquire(weight int64) (permit Permit, isAcquired bool) {
	if g.waiterCount.Load() > 0 || !g.takeUnits(weight) {
		return Permit{}, false
	}
	return Permit{gate: g, weight: weight, isHeld: true}, true
}

// HasBacklog reports whether the access key of ctx has a long or overloaded queue of bytes in flight.
func (g *Gate) HasBacklog(ctx context.Context) bool {
	name := getQueueName(ctx)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	_, hasBacklog := g.findBacklog(name, time.Now())
	return hasBacklog
}

// IsFull reports whether a request would have to wait, or one has just been refused. It writes to no shared memory.
func (g *Gate) IsFull() bool {
	return g.waiterCount.Load() > 0 || g.used.Load() >= g.capacity.Load() || g.isOverloaded.Load()
}

// GetUtilization returns the share of the capacity that is in use.
func (g *Gate) GetUtilization() float64 { return float64(g.used.Load()) / float64(g.capacity.Load()) }

func (g *Gate) takeUnits(weight int64) bool {
	required := weight
	if g.config.Units == BytesInFlight {
		required = 1
	}
	for used := g.used.Load(); used+required <= g.capacity.Load(); used = g.used.Load() {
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

func (g *Gate) waitInQueue(ctx context.Context, weight int64) (Permit, error) {
	defer requesttrace.GetTrace(ctx).RecordWait(requesttrace.Admission, time.Now())
	slot := GetSlot(ctx)
	slot.BeginWait()
	defer slot.EndWait()
	pending := &waiter{weight: weight, isAdmitted: make(chan bool, 1)}
	joined := g.addWaiter(queueKey{getQueueName(ctx), weight <= maxSmallWeight}, pending)
	var isAdmitted bool
	select {
	case isAdmitted = <-pending.isAdmitted:
	case <-ctx.Done():
		g.cancelWaiter(joined, pending)
		isAdmitted = <-pending.isAdmitted
	}
	if !isAdmitted {
		return Permit{}, model.Errorf(model.CodeOverloaded,
			"the gateway is at its limit of %d %s", g.capacity.Load(), g.config.Resource)
	}
	return Permit{gate: g, queue: joined, weight: weight, isHeld: true}, nil
}

func (g *Gate) addWaiter(key queueKey, pending *waiter) *queue {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if backlogKey, hasBacklog := g.findBacklog(key.name, now); hasBacklog {
		key = backlogKey
	}
	joined := g.queues[key]
	if joined == nil {
		joined = &queue{units: g.config.Units, targetDelay: g.config.TargetDelay, neverRefuses: key.name == inProgress}
		g.queues[key] = joined
	}
	if g.expiryTimer == nil {
		g.expiryTimer = time.AfterFunc(expiryInterval, g.expireWaiters)
	}
	if g.waiterCount.Add(1) == 1 {
		g.stalls.progressAt = now.Sub(g.createdAt)
	}
	pending.queuedAt, pending.element = now, joined.waiters.PushBack(pending)
	g.admitWaiters(now)
	if !g.config.SpreadsRefusals {
		g.refuseWaiters(key, joined, now)
	}
	return joined
}

// findBacklog returns the queue of bytes in flight that all new transfers of an access key must join.
func (g *Gate) findBacklog(name string, now time.Time) (_ queueKey, hasBacklog bool) {
	if g.config.Units != BytesInFlight {
		return queueKey{}, false
	}
	for _, key := range []queueKey{{name, false}, {name, true}} {
		if found := g.queues[key]; found != nil && !found.neverRefuses && (found.isLong() || found.isOverloaded(now)) {
			return key, true
		}
	}
	return queueKey{}, false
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
	for g.waiterCount.Load() > 0 && g.used.Load() < g.capacity.Load() {
		isCPUSaturated := g.config.IsCPUSaturated()
		chosen := g.chooseQueue(now, isCPUSaturated)
		if chosen == nil {
			return
		}
		next := chosen.chooseWaiter(now, isCPUSaturated)
		if !g.takeUnits(next.weight) {
			return
		}
		g.stalls.recordAdmission(now.Sub(g.createdAt))
		g.admissionCount++
		chosen.recordAdmission(g.admissionCount, next.weight)
		g.completeWaiter(chosen, next, true)
	}
}

// chooseQueue returns the queue with an admissible waiter whose requests hold the fewest units, or nil.
func (g *Gate) chooseQueue(now time.Time, isCPUSaturated bool) (chosen *queue) {
	largeInProgress := g.queues[queueKey{name: inProgress}]
	admitsNewLarge := largeInProgress == nil || largeInProgress.waiters.Len() == 0
	for key, candidate := range g.queues {
		isEligible := admitsNewLarge || (key.isSmall && !candidate.isOverloaded(now)) || key.name == inProgress
		if isEligible && candidate.hasAdmissibleWaiter(now, isCPUSaturated) &&
			(chosen == nil || candidate.precedes(chosen)) {
			chosen = candidate
		}
	}
	return chosen
}

func (g *Gate) refuseWaiters(key queueKey, checked *queue, now time.Time) {
	count, drainDeadline := 0, g.createdAt.Add(g.stalls.predictDrainDeadline(now.Sub(g.createdAt)))
	maxCount := checked.waiters.Len()
	if g.config.SpreadsRefusals {
		maxCount = 1 + maxCount/refusalSpreadCount
	}
	for ; count < maxCount && checked.shouldRefuseOldest(now, drainDeadline, g.config.IsCPUSaturated()); count++ {
		checked.recordRefusal(now)
		g.isOverloaded.Store(true)
		g.stalls.recordRefusal()
		g.completeWaiter(checked, checked.getOldest(), false)
	}
	if count > 0 && g.config.RecordRefusals != nil {
		g.config.RecordRefusals(key.name, count)
	}
}

// expireWaiters refuses waiters even while no request arrives, and deletes the unused queues.
func (g *Gate) expireWaiters() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, isOverloaded := time.Now(), false
	for key, checked := range g.queues {
		g.refuseWaiters(key, checked, now)
		isOverloaded = isOverloaded || checked.isOverloaded(now)
		if checked.isUnused(now) {
			delete(g.queues, key)
		}
	}
	g.isOverloaded.Store(isOverloaded)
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

// restoreUnits takes the released units again without waiting, even beyond the capacity.
func (p *Permit) restoreUnits() {
	if p.isHeld || p.gate == nil {
		return
	}
	p.isHeld = true
	if p.queue != nil {
		p.queue.heldWeight.Add(p.weight)
	}
	p.gate.used.Add(p.weight)
}
