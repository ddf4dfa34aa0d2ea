package dataclient

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/average"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
)

const (
	// failurePenalty is how long a node is avoided after a failed call.
	failurePenalty = 500 * time.Millisecond
	// After a late call, a node is avoided for latePenaltyFactor times the call's latency.
	latePenaltyFactor = 4
	maxLatePenalty    = 2 * time.Second
	// silenceThreshold is how long a node must answer no call at all to count as unresponsive.
	silenceThreshold = 100 * time.Millisecond

	// Hedges may add 1/hedgeBudgetDivisor to the bytes transferred, plus a burst of maxHedgeBudget.
	// callOverhead is the cost of a call, expressed in bytes.
	hedgeBudgetDivisor = 20
	maxHedgeBudget     = 64 << 20
	callOverhead       = 64 << 10

	// sizeClassCount covers the powers of two from callOverhead to model.MaxBlobSize.
	sizeClassCount = 9
)

// healthTracker is the gateway's own view of the data nodes, for reads or for writes. It reacts
// within one hedge delay, whereas the placement map takes a heartbeat timeout and a commit.
//
// A late call is never cancelled. Its node is avoided until the call ends, so the call is also the
// probe that tells when a frozen node has resumed, and no further request pays for finding out.
type healthTracker struct {
	// checkRoute gets the address of a node whose call is late or unanswered. It does not block.
	checkRoute func(address string)
	// nodes maps a model.NodeID to its *nodeHealth.
	nodes            sync.Map
	meanLatencies    [sizeClassCount]average.Latency
	hedgeBudget      atomic.Int64
	hedges, failures prometheus.Counter
}

// nodeHealth has times as values of Client.getTime.
type nodeHealth struct {
	pendingCount atomic.Int32
	lateCount    atomic.Int32
	answeredAt   atomic.Int64
	// The node is avoided until these times, after a failed call and after a late one.
	failedUntil, lateUntil atomic.Int64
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

func newHealthTracker(hedges, failures prometheus.Counter, checkRoute func(address string)) *healthTracker {
	tracker := &healthTracker{checkRoute: checkRoute, hedges: hedges, failures: failures}
	tracker.hedgeBudget.Store(maxHedgeBudget)
	return tracker
}

func (t *healthTracker) getHealth(node model.NodeID) *nodeHealth {
	health, isKnown := t.nodes.Load(node)
	if !isKnown {
		health, _ = t.nodes.LoadOrStore(node, &nodeHealth{})
	}
	return health.(*nodeHealth)
}

func (h *nodeHealth) isSuspect(now time.Duration) bool {
	return h.isFailing(now) || int64(now) < h.lateUntil.Load()
}

// isFailing is isSuspect without the penalty for a late call that has ended.
func (h *nodeHealth) isFailing(now time.Duration) bool {
	return h.lateCount.Load() > 0 || int64(now) < h.failedUntil.Load()
}

func (t *healthTracker) beginCall(call *nodeCall, node *ring.Node, now time.Duration) {
	call.node, call.health, call.startedAt = node, t.getHealth(node.ID), now
	call.health.pendingCount.Add(1)
}

// markLate reports whether the call is unfinished.
func (t *healthTracker) markLate(call *nodeCall) bool {
	if call.state.CompareAndSwap(callPending, callLate) {
		call.health.lateCount.Add(1)
	}
	if !call.isLate() {
		return false
	}
	t.checkRoute(call.node.Address)
	return true
}

func (c *nodeCall) isLate() bool { return c.state.Load() == callLate }

func (c *nodeCall) isFinished() bool { return c.state.Load() == callFinished }

// getSilence returns for how much of the call its node has answered nothing.
func (c *nodeCall) getSilence(now time.Duration) time.Duration {
	return now - max(c.startedAt, time.Duration(c.health.answeredAt.Load()))
}

func (t *healthTracker) endCall(call *nodeCall, now time.Duration, err error) {
	health := call.health
	health.pendingCount.Add(-1)
	wasLate := call.state.Swap(callFinished) == callLate
	if wasLate {
		defer health.lateCount.Add(-1)
	}
	if errors.Is(err, rpc.ErrWithdrawn) || errors.Is(err, rpc.ErrRerouted) {
		return // Neither says anything about the node.
	}
	health.answeredAt.Store(int64(now))
	if wasLate {
		health.lateUntil.Store(int64(now + min(latePenaltyFactor*(now-call.startedAt), maxLatePenalty)))
	}
	if err == nil {
		return
	}
	t.failures.Inc()
	if !isBlobLevelError(err) {
		health.failedUntil.Store(int64(now + failurePenalty))
		t.checkRoute(call.node.Address)
	}
}

// isBlobLevelError reports whether err came from a healthy node.
func isBlobLevelError(err error) bool {
	code := model.CodeOf(err)
	return code == model.CodeBlobMissing || code == model.CodeBlobCorrupt || code == model.CodeStalePlacement
}

func getSizeClass(size int) int { return bits.Len(uint(size / callOverhead)) }

func (t *healthTracker) getMeanLatency(size int) time.Duration {
	return t.meanLatencies[getSizeClass(size)].Get()
}

// recordSuccess updates the mean latency and the hedge budget. Both are estimates, so a race
// may lose an update or overshoot the limit slightly.
func (t *healthTracker) recordSuccess(size int, latency time.Duration) {
	t.meanLatencies[getSizeClass(size)].AddSample(latency)
	if t.hedgeBudget.Load() < maxHedgeBudget {
		t.hedgeBudget.Add(int64(size+callOverhead) / hedgeBudgetDivisor)
	}
}

// allowHedge limits hedges to a budget, so that they cannot multiply the load on saturated disks.
// A hedge around a frozen node is always allowed: it replaces work and does not add any.
func (t *healthTracker) allowHedge(size int, isNodeUnresponsive bool) bool {
	if cost := int64(size + callOverhead); !isNodeUnresponsive && t.hedgeBudget.Add(-cost) < 0 {
		t.hedgeBudget.Add(cost)
		return false
	}
	t.hedges.Inc()
	return true
}
