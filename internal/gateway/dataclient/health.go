package dataclient

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/average"
	"photostore/internal/base/hedge"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
)

const (
	// A call is late after lateFactor times the usual latency for its size. minLateDelay covers the
	// gateway's own batching and scheduling, and maxLateDelay leaves a hedge time to finish.
	lateFactor   = 3
	minLateDelay = 10 * time.Millisecond
	maxLateDelay = 1500 * time.Millisecond
	// lateChecksPerDelay is how often in that delay a call is considered for a hedge.
	lateChecksPerDelay = 16
	// A node is hung once it has completed no read for hungFactor times that delay, or no write for that delay,
	// which already follows the slowest of several nodes. minHungDelay covers a pause of either process.
	hungFactor   = 2
	minHungDelay = 100 * time.Millisecond

	// failurePenalty is how long a node is avoided after a failed call.
	failurePenalty = 500 * time.Millisecond
	// After a late call, a node is avoided for latePenaltyFactor times as long as the call was overdue.
	latePenaltyFactor = 4
	maxLatePenalty    = 2 * time.Second
	// A node with a cache rarely has maxLateRunLength misses without a hit between them.
	maxLateRunLength = 4

	// sizeClassCount covers the powers of two from smallestClassSize to model.MaxBlobSize.
	sizeClassCount    = 9
	smallestClassSize = 64 << 10
)

// healthTracker is the gateway's own view of the data nodes, for reads or for writes. It reacts
// within one late call, whereas the placement map takes a heartbeat timeout and a commit.
//
// A node with a late call is either busy or hung. A busy node still completes other calls. A hedge
// around it adds load to the cluster, so it must fit the budget. A hung node completes none. A hedge
// around it only replaces work, so it is always allowed.
//
// A node is avoided until its late call has been answered, even if the call was canceled. The call is
// thus the probe that tells when a hung node has resumed, and no further request pays for finding out.
type healthTracker struct {
	// checkRoute gets the address of a node whose call is late or unanswered. It does not block.
	checkRoute func(address string)
	// nodes maps a model.NodeID to its *nodeHealth.
	nodes sync.Map
	// disks maps a model.NodeID to its *diskQueue. The trackers of reads and writes share it.
	disks            *sync.Map
	domains          *domainTracker
	sizeClasses      [sizeClassCount]sizeClass
	hedges, failures prometheus.Counter
}

// sizeClass has the statistics of the calls of similar size, over all nodes.
type sizeClass struct {
	latency     average.Latency
	hedgeBudget hedge.Budget
}

// nodeHealth has times as values of Client.getTime.
type nodeHealth struct {
	disk         *diskQueue
	pendingCount atomic.Int32
	lateCount    atomic.Int32
	// lateRunLength counts the calls that have become late since the last timely answer.
	lateRunLength atomic.Int32
	// pendingSince is when pendingCount was last zero.
	pendingSince, succeededAt atomic.Int64
	// The node is avoided until these times, after a failed call and after a late one.
	failedUntil, lateUntil atomic.Int64
	// fullLogAt is zero, or the time of the last report of a full upload log.
	fullLogAt    atomic.Int64
	writeLatency writeLatency
	deficit      writeDeficit
}

// The states of a nodeCall.
const (
	callPending int32 = iota
	callLate
	callFinished
)

// nodeCall is one call to a data node.
type nodeCall struct {
	node   *ring.Node
	health *nodeHealth
	// domain may be nil. The caller of beginCall sets it.
	domain *domainHealth
	class  *sizeClass
	// The call is late from startedAt + lateDelay on.
	startedAt, lateDelay time.Duration
	// precedingCount is the number of the node's calls that were pending at startedAt.
	precedingCount int32
	// queueTime is what the node's answer reported. It is set before endCall.
	queueTime time.Duration
	state     atomic.Int32
	// sent belongs to the goroutine that runs the read or write.
	sent rpc.Call
	// isCanceled means that an error may be the answer to the cancellation.
	isCanceled atomic.Bool
}

func (t *healthTracker) getHealth(node model.NodeID) *nodeHealth {
	health, isKnown := t.nodes.Load(node)
	if !isKnown {
		disk, _ := t.disks.LoadOrStore(node, &diskQueue{})
		health, _ = t.nodes.LoadOrStore(node, &nodeHealth{disk: disk.(*diskQueue)})
	}
	return health.(*nodeHealth)
}

func (t *healthTracker) getSizeClass(size int) *sizeClass {
	return &t.sizeClasses[bits.Len(uint(size/smallestClassSize))]
}

func (c *sizeClass) getLateDelay() time.Duration {
	latency := c.latency.Get()
	if latency == 0 {
		return minHungDelay
	}
	return min(max(lateFactor*latency, minLateDelay), maxLateDelay)
}

func (c *sizeClass) getCheckInterval() time.Duration {
	return max(c.getLateDelay()/lateChecksPerDelay, minLateDelay)
}

func (h *nodeHealth) isSuspect(now time.Duration) bool {
	return h.isFailing(now) || int64(now) < h.lateUntil.Load()
}

// isFailing is isSuspect without the penalty for a late call that has ended.
func (h *nodeHealth) isFailing(now time.Duration) bool {
	return h.lateCount.Load() > 0 || int64(now) < h.failedUntil.Load()
}

// mayHaveOnlyMissedCache reports whether cache misses explain the node's late calls. Avoiding such a node
// would turn its hits into misses on other nodes, which would then be avoided too.
func (h *nodeHealth) mayHaveOnlyMissedCache(now time.Duration) bool {
	return h.lateRunLength.Load() < maxLateRunLength && int64(now) >= h.failedUntil.Load()
}

func (t *healthTracker) beginCall(call *nodeCall, node *ring.Node, size int, now time.Duration) {
	call.node, call.health, call.class = node, t.getHealth(node.ID), t.getSizeClass(size)
	call.startedAt, call.lateDelay = now, call.class.getLateDelay()
	if call.precedingCount = call.health.pendingCount.Add(1) - 1; call.precedingCount == 0 {
		call.health.pendingSince.Store(int64(now))
	}
}

// markLate reports whether the call is unfinished.
func (t *healthTracker) markLate(call *nodeCall) bool {
	if call.state.CompareAndSwap(callPending, callLate) {
		call.health.lateCount.Add(1)
		call.health.lateRunLength.Add(1)
	}
	if call.isFinished() {
		return false
	}
	t.investigateCall(call)
	return true
}

// investigateCall starts the check of the domain, or else of the route, of a call that is late or has failed.
func (t *healthTracker) investigateCall(call *nodeCall) {
	if t.domains.suspectIfSilent(call); !call.domain.isSuspect() {
		t.checkRoute(call.node.Address)
	}
}

func (c *nodeCall) isFinished() bool { return c.state.Load() == callFinished }

func (c *nodeCall) cancelIfPending() {
	if !c.isFinished() {
		c.isCanceled.Store(true)
		c.sent.Cancel()
	}
}

// isSilentFor reports whether the node has had pending calls, and completed none, for duration and for minHungDelay.
func (h *nodeHealth) isSilentFor(now, duration time.Duration) bool {
	return now-time.Duration(max(h.pendingSince.Load(), h.succeededAt.Load())) >= max(duration, minHungDelay)
}

func (t *healthTracker) endCall(call *nodeCall, now time.Duration, err error) {
	health := call.health
	health.pendingCount.Add(-1)
	wasLate := call.state.Swap(callFinished) == callLate
	if wasLate {
		defer health.lateCount.Add(-1)
		health.disk.lateReadStartedAt.CompareAndSwap(int64(call.startedAt), 0)
	}
	if errors.Is(err, rpc.ErrWithdrawn) || errors.Is(err, rpc.ErrRerouted) {
		return // Neither says anything about the node.
	}
	health.disk.recordReport(now, call.queueTime)
	if wasLate {
		penalty := min(latePenaltyFactor*(now-call.startedAt-call.lateDelay), maxLatePenalty)
		health.lateUntil.Store(max(health.lateUntil.Load(), int64(now+penalty)))
	} else {
		health.lateRunLength.Store(0)
	}
	switch {
	case err == nil:
		health.succeededAt.Store(int64(now))
		call.domain.recordAnswer(now)
	case model.CodeOf(err) == model.CodeOverloaded || call.isCanceled.Load():
	case isBlobLevelError(err):
		t.failures.Inc()
	default:
		t.failures.Inc()
		health.failedUntil.Store(int64(now + failurePenalty))
		t.investigateCall(call)
	}
}

// isBlobLevelError reports whether err came from a healthy node.
func isBlobLevelError(err error) bool {
	code := model.CodeOf(err)
	return code == model.CodeBlobMissing || code == model.CodeBlobCorrupt || code == model.CodeStalePlacement
}

// allowHedge reports whether a late call may be hedged, and counts the hedge if so.
func (t *healthTracker) allowHedge(class *sizeClass, isNodeHung bool) bool {
	if !isNodeHung {
		if !class.hedgeBudget.AllowsHedge() {
			return false
		}
		class.hedgeBudget.RecordHedge()
	}
	t.hedges.Inc()
	return true
}
