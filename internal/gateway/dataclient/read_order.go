package dataclient

import (
	"cmp"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// maxRedirects lets a read learn the queue times of three owners before it joins the shortest queue.
	maxRedirects = 3
	// A redirect must save redirectGainFactor times its own round trip.
	redirectGainFactor = 2
	// Random arrivals alone leave up to pendingCallSlack calls pending on a node.
	pendingCallSlack = 4
	// minLocalReadSize is the shortest read for which a seek in this zone is worth more than a hit on flash in
	// another. In a photo feed, 15% of the reads are that long, and they carry most of the bytes.
	minLocalReadSize = 256 << 10
)

// readOrder decides which holder of a blob a read asks next. It performs no I/O and reads no clock.
//
// The blob's preferred reader comes first, so that the owners' caches hold different blobs. Only that
// node knows whether the read needs its disk, and how long the disk's queue is now. So the call names
// the queue time that the gateway expects at the next owner, and a node whose queue is longer refuses
// at once and reports its own (MittOS; Hao et al., SOSP 2017). That is a redirect. The node remains a
// candidate, and the owner with the shortest known queue is next.
//
// For example, the queues of A, B and C are 30, 10 and 20 ms long, and the gateway knows only that of C.
// It asks A with a limit near 0, and A redirects. It asks B with a limit of 20 ms, and B serves the read.
type readOrder struct {
	selector *NodeSelector
	// unasked[:healthyCount] are confirmed owners that are not suspect. The others are a last resort.
	unasked       []*ring.Node
	healthyCount  int
	storage       [ring.MaxReplicaCount]*ring.Node
	redirectCount int
	// redirectSource is the first node that has redirected the read, or nil. No other node's flash caches the blob.
	redirectSource *ring.Node
	preferred      model.NodeID
	// idleOnlyNode, unless nil, is asked before the preferred reader, and serves only if its disk is idle.
	idleOnlyNode *ring.Node
}

func (o *readOrder) listHolders(selector *NodeSelector, placementMap *ring.Map, id model.BlobID, now time.Duration) {
	holders, confirmedCount := placementMap.AppendReadOrder(o.storage[:0], placementMap.LocateBlob(id))
	o.selector, o.unasked = selector, holders
	preferred, unsuspectedCount := placementMap.GetPreferredReader(id), 0
	o.preferred = preferred
	for index, node := range holders {
		health := o.getHealth(node)
		isSuspect := health.isSuspect(now) && (node.ID != preferred || !health.mayHaveOnlyMissedCache(now))
		if node.Health.IsDown || isSuspect || selector.domains.isSuspect(placementMap, node.ID) {
			continue
		}
		moveElement(holders, index, unsuspectedCount)
		unsuspectedCount++
		if index < confirmedCount {
			o.healthyCount++
		}
	}
	if o.healthyCount < 2 {
		return
	}
	healthy := holders[:o.healthyCount]
	moveElement(healthy, selector.random.DrawIndex(len(healthy)), 0)
	o.sortByQueueTime(now)
	index := slices.IndexFunc(healthy, func(node *ring.Node) bool { return node.ID == preferred })
	if index > 0 && !o.isCongested(healthy[index], healthy[0], now) {
		moveElement(healthy, index, 0)
	}
}

// appendOtherNodes adds the live nodes that are not holders.
func (o *readOrder) appendOtherNodes(placementMap *ring.Map) {
	holders := o.unasked
	for node := range placementMap.Nodes() {
		if !node.Health.IsDown && !slices.Contains(holders, node) {
			o.unasked = append(o.unasked, node)
		}
	}
}

// preferLocalZone moves a healthy owner in the gateway's zone to the front, unless that would waste the flash.
//
// If each zone read from its own owner, all N flash caches would hold the same blobs. So where the preferred reader
// has flash, it stays the only one that caches the blob, and it serves all short reads. A long read goes to the local
// owner while that disk is idle, and otherwise to the preferred reader. Locality thus uses only spare disk time.
func (o *readOrder) preferLocalZone(length int, now time.Duration) {
	healthy := o.unasked[:o.healthyCount]
	index := slices.IndexFunc(healthy, o.selector.zone.IsLocal)
	if index <= 0 || o.isCongested(healthy[index], healthy[0], now) {
		return
	}
	if first := healthy[0]; first.ID == o.preferred && first.HasFlash {
		if length < minLocalReadSize {
			return
		}
		o.idleOnlyNode, o.redirectSource = healthy[index], first
	}
	moveElement(healthy, index, 0)
}

// moveElement moves nodes[from] to the lower index to, and keeps the order of the others.
func moveElement(nodes []*ring.Node, from, to int) {
	moved := nodes[from]
	copy(nodes[to+1:], nodes[to:from])
	nodes[to] = moved
}

func (o *readOrder) getHealth(node *ring.Node) *nodeHealth {
	return o.selector.reads.getHealth(node.ID)
}

func (o *readOrder) estimateQueueTime(node *ring.Node, now time.Duration) time.Duration {
	return o.getHealth(node).disk.estimateQueueTime(now)
}

// isCongested reports whether node has over twice as many pending calls as other although its disk is
// idle. Its CPU or its link is then the limit, as with a hot blob, and no redirect would relieve it.
func (o *readOrder) isCongested(node, other *ring.Node, now time.Duration) bool {
	return o.getHealth(node).pendingCount.Load() > 2*(o.getHealth(other).pendingCount.Load()+pendingCallSlack) &&
		o.estimateQueueTime(node, now) == 0
}

func (o *readOrder) sortByQueueTime(now time.Duration) {
	slices.SortStableFunc(o.unasked[:o.healthyCount], func(left, right *ring.Node) int {
		return cmp.Compare(o.estimateQueueTime(left, now), o.estimateQueueTime(right, now))
	})
}

func (o *readOrder) isRedirectTarget(node *ring.Node) bool {
	return o.redirectSource != nil && o.redirectSource != node
}

func (o *readOrder) hasNext() bool { return len(o.unasked) > 0 }

// takeNext returns the holder to ask, and the queue time above which it should redirect, or zero.
func (o *readOrder) takeNext(now time.Duration) (node *ring.Node, maxQueueTime time.Duration) {
	node = o.unasked[0]
	o.unasked, o.healthyCount = slices.Delete(o.unasked, 0, 1), max(o.healthyCount-1, 0)
	if o.healthyCount == 0 || o.redirectCount >= maxRedirects {
		return node, 0
	}
	minGain := max(redirectGainFactor*o.selector.redirectLatency.Get(), time.Microsecond)
	if node == o.idleOnlyNode && o.redirectCount == 0 {
		return node, minGain
	}
	return node, o.estimateQueueTime(o.unasked[0], now) + minGain
}

// recordRedirect takes a refused call that had a maxQueueTime.
func (o *readOrder) recordRedirect(call *nodeCall, now time.Duration) {
	// The bound keeps a pause from raising the minimum gain so far that no redirect ever corrects it.
	o.selector.redirectLatency.AddSample(min(now-call.startedAt, minLateDelay))
	o.selector.redirects.Inc()
	o.unasked = slices.Insert(o.unasked, o.healthyCount, call.node)
	o.healthyCount++
	o.redirectCount++
	o.redirectSource = cmp.Or(o.redirectSource, call.node)
	// The preferred reader is next whatever its queue, because it may have the blob on flash.
	if call.node != o.idleOnlyNode || o.redirectCount > 1 {
		o.sortByQueueTime(now)
	}
}
