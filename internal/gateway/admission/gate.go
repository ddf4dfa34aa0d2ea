// Package admission bounds the use of a resource and sheds the load beyond it (invariant I9).
package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"photostore/internal/cluster/model"
)

const (
	// maxWait bounds a wait in the queue. It exceeds a metadata leader failover.
	maxWait = 2 * time.Second
	// shedDelay is how long the queue delay must exceed its target before the gate sheds load. At
	// 70% utilization, the backlog of a gap shorter than minStall drains within it.
	shedDelay = 250 * time.Millisecond
	// overloadInterval is how long the gate must refuse nothing before it queues again.
	overloadInterval = 500 * time.Millisecond
	// A gap of minStall between releases is a stall, and its backlog may take stallDrainFactor
	// times as long to drain. That suffices at up to 80% utilization.
	minStall         = 100 * time.Millisecond
	stallDrainFactor = 4
)

// Gate is a weighted semaphore whose queue absorbs bursts and stalls but not sustained overload.
//
// A fixed queue length cannot do both: a short queue refuses requests during a leader failover,
// and a long one makes every request late under overload. So the gate watches the queue delay, as
// CoDel does. When the delay stays above its target although work is completing, the gate empties
// the queue, and until the overload ends it refuses at once what it cannot admit at once.
type Gate struct {
	capacity    int64
	targetDelay time.Duration
	errRefused  error

	mutex   sync.Mutex
	used    int64
	waiters list.List
	// progressAt is the time of the last release, or at which the queue became non-empty.
	progressAt time.Time
	// delayedSince is zero unless the oldest waiter has been above targetDelay since that time.
	delayedSince  time.Time
	drainingUntil time.Time
	// overloadedUntil is zero unless the gate is overloaded. The queue is then empty, and limit
	// replaces the capacity.
	overloadedUntil time.Time
	limit           overloadLimit
	usual           usualLatency
}

type waiter struct {
	weight   int64
	queuedAt time.Time
	// outcome receives one value, under Gate.mutex, when the waiter leaves the queue.
	outcome chan error
}

// NewGate returns a gate for capacity units. resource names them in the error for a refusal.
// targetDelay is the acceptable queue delay and, during an overload, the target time to hold a unit.
func NewGate(resource string, capacity int64, targetDelay time.Duration) *Gate {
	return &Gate{
		capacity:    capacity,
		targetDelay: targetDelay,
		errRefused:  model.Errorf(model.CodeOverloaded, "the gateway is at its limit of %d %s", capacity, resource),
	}
}

// Acquire takes weight units, which must not exceed the capacity. It fails with model.CodeOverloaded.
func (g *Gate) Acquire(ctx context.Context, weight int64) error {
	g.mutex.Lock()
	if g.tryAcquireLocked(weight) {
		g.mutex.Unlock()
		return nil
	}
	now := time.Now()
	if !g.overloadedUntil.IsZero() {
		g.overloadedUntil = now.Add(overloadInterval)
		g.mutex.Unlock()
		return g.errRefused
	}
	if g.waiters.Len() == 0 {
		g.progressAt, g.delayedSince = now, time.Time{}
	}
	pending := &waiter{weight: weight, queuedAt: now, outcome: make(chan error, 1)}
	element := g.waiters.PushBack(pending)
	g.mutex.Unlock()

	timer := time.NewTimer(maxWait)
	defer timer.Stop()
	select {
	case err := <-pending.outcome:
		return err
	case <-timer.C:
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case len(pending.outcome) > 0:
		return <-pending.outcome
	case ctx.Err() != nil:
		g.waiters.Remove(element)
		g.admitWaiters()
	default:
		g.shedWaiters(time.Now())
	}
	return g.errRefused
}

// TryAcquire takes weight units if they are free and nobody waits.
func (g *Gate) TryAcquire(weight int64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.tryAcquireLocked(weight)
}

// ForceAcquire takes weight units even beyond the capacity, for admitted work that resumes.
func (g *Gate) ForceAcquire(weight int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.used += weight
}

// Release returns weight units.
func (g *Gate) Release(weight int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if g.overloadedUntil.IsZero() {
		g.usual.recordRelease(now, weight, g.used, g.capacity)
	} else {
		g.limit.recordRelease(now, weight, g.used, g.capacity)
		g.progressAt = now
	}
	g.used -= weight
	if g.waiters.Len() == 0 {
		return
	}
	if gap := now.Sub(g.progressAt); gap >= minStall {
		if drainedAt := now.Add(stallDrainFactor * gap); drainedAt.After(g.drainingUntil) {
			g.drainingUntil = drainedAt
		}
	}
	g.progressAt = now
	queueDelay := now.Sub(g.waiters.Front().Value.(*waiter).queuedAt)
	g.admitWaiters()
	switch {
	case queueDelay <= g.targetDelay || now.Before(g.drainingUntil):
		g.delayedSince = time.Time{}
	case g.delayedSince.IsZero():
		g.delayedSince = now
	case now.Sub(g.delayedSince) >= shedDelay:
		g.shedWaiters(now)
	}
}

// IsShedding reports whether the gate is at its overload limit although work is completing.
func (g *Gate) IsShedding() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isSheddingLocked() && time.Since(g.progressAt) < minStall
}

// GetUtilization returns the share of the capacity that is in use.
func (g *Gate) GetUtilization() float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return float64(g.used) / float64(g.capacity)
}

func (g *Gate) isSheddingLocked() bool {
	if !g.overloadedUntil.IsZero() && time.Now().After(g.overloadedUntil) {
		g.overloadedUntil = time.Time{}
	}
	return !g.overloadedUntil.IsZero() && float64(g.used) >= g.limit.value
}

func (g *Gate) tryAcquireLocked(weight int64) bool {
	if g.isSheddingLocked() || g.waiters.Len() > 0 || g.used+weight > g.capacity {
		return false
	}
	g.used += weight
	return true
}

func (g *Gate) admitWaiters() {
	for g.waiters.Len() > 0 {
		oldest := g.waiters.Front().Value.(*waiter)
		if g.used+oldest.weight > g.capacity {
			return
		}
		g.used += oldest.weight
		g.waiters.Remove(g.waiters.Front())
		oldest.outcome <- nil
	}
}

func (g *Gate) shedWaiters(now time.Time) {
	g.overloadedUntil = now.Add(overloadInterval)
	g.limit = overloadLimit{value: float64(g.capacity), targetSeconds: g.usual.computeTargetSeconds(g.targetDelay), period: period{start: now}}
	for g.waiters.Len() > 0 {
		g.waiters.Remove(g.waiters.Front()).(*waiter).outcome <- g.errRefused
	}
}
