package dataclient

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// failurePenalty is how long a node is avoided after a failed call.
	failurePenalty = 500 * time.Millisecond
	// After a late call, a node is avoided for latePenaltyFactor times the call's latency.
	latePenaltyFactor = 4
	maxLatePenalty    = 2 * time.Second
	// silenceThreshold is how long a node must answer no call at all to count as frozen.
	silenceThreshold = 100 * time.Millisecond

	// Hedges may add 1/hedgeBudgetDivisor to the bytes transferred, plus a burst of maxHedgeBudget.
	// callOverhead is the cost of a call, expressed in bytes.
	hedgeBudgetDivisor = 20
	maxHedgeBudget     = 64 << 20
	callOverhead       = 64 << 10

	// latencySmoothing is the reciprocal of a new sample's weight in the typical latency.
	latencySmoothing = 16
	// sizeClassCount covers the powers of two from callOverhead to model.MaxBlobSize.
	sizeClassCount = 9
)

// healthTracker is the gateway's own view of the data nodes, for reads or for writes. It reacts
// within one hedge delay, whereas the placement map takes a heartbeat timeout and a commit.
//
// A late call is never cancelled. Its node is avoided until the call ends, so the call is also the
// probe that tells when a frozen node has resumed, and no further request pays for finding out.
type healthTracker struct {
	origin time.Time
	// nodes maps a model.NodeID to its *nodeHealth.
	nodes            sync.Map
	typicalLatencies [sizeClassCount]atomic.Int64
	hedgeBudget      atomic.Int64
	hedges, failures prometheus.Counter
}

// nodeHealth has times as durations since healthTracker.origin.
type nodeHealth struct {
	pendingCount atomic.Int32
	lateCount    atomic.Int32
	answeredAt   atomic.Int64
	avoidUntil   atomic.Int64
}

// The states of a nodeCall.
const (
	callPending int32 = iota
	callLate
	callFinished
)

// nodeCall is one call to a data node.
type nodeCall struct {
	node      *ring.Node
	health    *nodeHealth
	startedAt time.Duration
	state     atomic.Int32
}

func newHealthTracker(hedges, failures prometheus.Counter) *healthTracker {
	tracker := &healthTracker{origin: time.Now(), hedges: hedges, failures: failures}
	tracker.hedgeBudget.Store(maxHedgeBudget)
	return tracker
}

func (t *healthTracker) getTime() time.Duration { return time.Since(t.origin) }

func (t *healthTracker) getHealth(node model.NodeID) *nodeHealth {
	health, isKnown := t.nodes.Load(node)
	if !isKnown {
		health, _ = t.nodes.LoadOrStore(node, &nodeHealth{})
	}
	return health.(*nodeHealth)
}

func (h *nodeHealth) isSuspect(now time.Duration) bool {
	return h.lateCount.Load() > 0 || int64(now) < h.avoidUntil.Load()
}

func (t *healthTracker) beginCall(call *nodeCall, node *ring.Node, now time.Duration) {
	call.node, call.health, call.startedAt = node, t.getHealth(node.ID), now
	call.health.pendingCount.Add(1)
}

// markLate reports whether the call is unfinished.
func (c *nodeCall) markLate() bool {
	if c.state.CompareAndSwap(callPending, callLate) {
		c.health.lateCount.Add(1)
	}
	return c.state.Load() == callLate
}

// isNodeSilent reports whether the node has answered nothing for silenceThreshold during the call.
func (c *nodeCall) isNodeSilent(now time.Duration) bool {
	return now-max(c.startedAt, time.Duration(c.health.answeredAt.Load())) >= silenceThreshold
}

func (t *healthTracker) endCall(call *nodeCall, err error) {
	now, health := t.getTime(), call.health
	health.pendingCount.Add(-1)
	health.answeredAt.Store(int64(now))
	if call.state.Swap(callFinished) == callLate {
		health.avoidUntil.Store(int64(now + min(latePenaltyFactor*(now-call.startedAt), maxLatePenalty)))
		health.lateCount.Add(-1)
	}
	if err == nil {
		return
	}
	t.failures.Inc()
	if !concernsOnlyBlob(err) {
		health.avoidUntil.Store(int64(now + failurePenalty))
	}
}

// concernsOnlyBlob reports whether err came from a healthy node.
func concernsOnlyBlob(err error) bool {
	code := model.CodeOf(err)
	return code == model.CodeBlobMissing || code == model.CodeBlobCorrupt || code == model.CodeStalePlacement
}

func getSizeClass(size int) int { return bits.Len(uint(size / callOverhead)) }

func (t *healthTracker) getTypicalLatency(size int) time.Duration {
	return time.Duration(t.typicalLatencies[getSizeClass(size)].Load())
}

// recordSuccess updates the typical latency and the hedge budget. Both are estimates, so a race
// may lose an update or overshoot the limit slightly.
func (t *healthTracker) recordSuccess(size int, latency time.Duration) {
	typical := t.getTypicalLatency(size)
	t.typicalLatencies[getSizeClass(size)].Store(int64(typical + (latency-typical)/latencySmoothing))
	if t.hedgeBudget.Load() < maxHedgeBudget {
		t.hedgeBudget.Add(int64(size+callOverhead) / hedgeBudgetDivisor)
	}
}

// allowHedge limits hedges to a budget, so that they cannot multiply the load on saturated disks.
// A hedge around a frozen node is always allowed: it replaces work and does not add any.
func (t *healthTracker) allowHedge(size int, isNodeFrozen bool) bool {
	if cost := int64(size + callOverhead); !isNodeFrozen && t.hedgeBudget.Add(-cost) < 0 {
		t.hedgeBudget.Add(cost)
		return false
	}
	t.hedges.Inc()
	return true
}
