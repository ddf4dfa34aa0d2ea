package dataclient

import (
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// domainTracker is the gateway's own view of the widest failure domains. It performs no I/O.
//
// A healthTracker learns of each failed node from a late call, so a zone of 1,000 nodes would delay 1,000 requests, and
// each write would try one partition after another. Instead, a domain is suspect as soon as a call is late or fails and
// none of the domain's nodes has answered since that call began. Reads then try it last, and writes do not use it.
//
// A suspicion is cheap: it starts a probe, and any answer ends it. So a healthy domain is avoided for one round trip.
type domainTracker struct {
	// domains maps a ring.DomainID to its *domainHealth.
	domains sync.Map
	// startProbe is nil while nothing would end a suspicion. It does not block, and the probe ends with endProbe.
	startProbe atomic.Pointer[func(*domainHealth, model.NodeID)]
	probeCount atomic.Int32
}

// domainHealth has times as values of Client.getTime.
type domainHealth struct {
	answeredAt atomic.Int64
	// silentSince is the start of the call that began the current probe, or zero without a probe.
	silentSince atomic.Int64
}

// getHealth returns nil for a node without a ring.WidestDomain.
func (t *domainTracker) getHealth(placementMap *ring.Map, node model.NodeID) *domainHealth {
	domain := placementMap.GetWidestDomain(node)
	if domain == nil {
		return nil
	}
	health, isKnown := t.domains.Load(domain.ID)
	if !isKnown {
		health, _ = t.domains.LoadOrStore(domain.ID, &domainHealth{})
	}
	return health.(*domainHealth)
}

func (t *domainTracker) hasProbe() bool { return t.probeCount.Load() > 0 }

// isSuspect reports whether the node's domain is suspect.
func (t *domainTracker) isSuspect(placementMap *ring.Map, node model.NodeID) bool {
	return t.hasProbe() && t.getHealth(placementMap, node).isSuspect()
}

// suspectIfSilent takes a call that is late or has failed.
func (t *domainTracker) suspectIfSilent(call *nodeCall) {
	health, startProbe, startedAt := call.domain, t.startProbe.Load(), int64(call.startedAt)
	if health == nil || startProbe == nil || call.node.Health.IsDown || health.answeredAt.Load() >= startedAt {
		return
	}
	if health.silentSince.CompareAndSwap(0, startedAt) {
		t.probeCount.Add(1)
		(*startProbe)(health, call.node.ID)
	}
}

func (t *domainTracker) endProbe(health *domainHealth) {
	health.silentSince.Store(0)
	t.probeCount.Add(-1)
}

// isSuspect is false for nil.
func (h *domainHealth) isSuspect() bool {
	return h != nil && h.silentSince.Load() > h.answeredAt.Load()
}

// recordAnswer does nothing for nil.
func (h *domainHealth) recordAnswer(now time.Duration) {
	if h != nil {
		h.answeredAt.Store(int64(now))
	}
}
