package hedge

import "sync/atomic"

const (
	// One request in requestsPerHedge may be hedged, and maxBurst in a row.
	requestsPerHedge = 16
	maxBurst         = 16
	maxDebt          = maxBurst * requestsPerHedge
)

// Budget keeps hedges from multiplying the load on nodes that are late because they are saturated. The
// zero value allows a burst. It is safe for concurrent use, although a race may lose an update.
type Budget struct {
	// debt is the number of requests that must pass to pay for the hedges so far.
	debt atomic.Int32
}

// RecordRequest pays for a part of a hedge.
func (b *Budget) RecordRequest() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// AllowsHedge reports whether another hedge is within the budget.
func (b *Budget) AllowsHedge() bool { return b.debt.Load() < maxDebt }

// RecordHedge charges for a hedge. Hedges beyond the budget overdraw it by at most one more burst.
func (b *Budget) RecordHedge() { b.debt.Store(min(b.debt.Load()+requestsPerHedge, 2*maxDebt)) }
