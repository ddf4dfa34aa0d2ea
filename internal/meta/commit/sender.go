package commit

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

const (
	// hedgeDelay is the wait after which a delivery calls further nodes, twice as many each time.
	hedgeDelay = 50 * time.Millisecond
	// The first wait is hedgeFactor times the nodes' usual latency, from minHedgeDelay to maxHedgeDelay. Every commit
	// waits for the one delivery, so it is short unless a hedge would cost a busy hard disk a seek.
	hedgeFactor   = 3
	minHedgeDelay = 10 * time.Millisecond
	maxHedgeDelay = 200 * time.Millisecond
	// retryDelay follows a failed call to a node.
	retryDelay = 100 * time.Millisecond
	// probeInterval is the silence after which a log node is asked for its state.
	probeInterval = 250 * time.Millisecond
	// silenceTimeout is the time without an answer after which a node no longer counts as working.
	silenceTimeout = 2500 * time.Millisecond
	// maxCallsPerNode keeps the deliveries from waiting for a frozen node again and again.
	maxCallsPerNode = 2
	// latencySpread is the ratio of latencies within which nodes share the deliveries.
	latencySpread = 4
	// wideSpareCount gives each of the three domains of a wide set's smallest quorum a spare node. With a single spare,
	// the only called node of either other domain would delay every commit. journal/waits-of-a-request.md has the gain.
	wideSpareCount = 3
)

// sender stores one request at a time on a write quorum. It calls the fastest quorum and spare nodes, so that a
// single slow disk delays nothing.
type sender struct {
	readClock func() time.Time
	random    *rand.Rand
	// locate returns the addresses at which a node may run, the most likely first.
	locate func(recoverylog.Node) []string
	peers  map[recoverylog.TailID]*peer
	// current is nil between deliveries.
	current *delivery
}

// peer is what a sender has measured of one node.
type peer struct {
	pendingCount int
	// endedAt is the end of the last call, and failure is its error.
	endedAt time.Time
	failure error
	// silentSince is the later of endedAt and the start of the oldest pending call.
	silentSince time.Time
	// failureCount selects the address.
	failureCount int
	latency      time.Duration
}

func (p *peer) isAnswering() bool { return !p.endedAt.IsZero() && p.failure == nil }

// sendFunc calls the node, and passes nil to done if it has stored the request.
type sendFunc func(node recoverylog.Node, address string, done func(error))

// delivery is one request on its way. It has no timeout.
type delivery struct {
	nodes recoverylog.NodeSet
	send  sendFunc
	// isLost, unless nil, selects the nodes that are expected never to answer a seal again. If the others cannot form a
	// quorum, the delivery ends once every seal quorum that is left contains a node that has the request.
	isLost func(recoverylog.Node) bool
	// complete is told whether a write quorum has the request without them.
	complete func(isStored bool)
	// hasBusyDisks replaces the spare nodes by refusals (busy_disks.go).
	hasBusyDisks bool

	states        map[recoverylog.TailID]callState
	refusalCounts map[recoverylog.TailID]int
	hedgeAt       time.Time
	hedgeCount    int
}

type callState int

const (
	callIdle callState = iota
	callPending
	callStored
)

func newSender(readClock func() time.Time, random *rand.Rand, locate func(recoverylog.Node) []string) *sender {
	return &sender{readClock: readClock, random: random, locate: locate, peers: map[recoverylog.TailID]*peer{}}
}

func (s *sender) getPeer(node recoverylog.Node) *peer {
	if s.peers[node.Tail] == nil {
		s.peers[node.Tail] = &peer{}
	}
	return s.peers[node.Tail]
}

func (s *sender) isAnswering(node recoverylog.Node) bool { return s.getPeer(node).isAnswering() }

func (s *sender) isNotFailing(node recoverylog.Node) bool { return s.getPeer(node).failure == nil }

// isFull reports whether the node has refused the last call for lack of space.
func (s *sender) isFull(node recoverylog.Node) bool {
	return model.CodeOf(s.getPeer(node).failure) == model.CodeDiskFull
}

// assessQuorum returns a problem if the nodes that may work contain no write quorum. If needsAnswers is set, it also
// refuses writes until enough nodes have answered once.
func (s *sender) assessQuorum(set recoverylog.NodeSet, needsAnswers bool) (problem, writeRefusal error) {
	now := s.readClock()
	mayWork := func(node recoverylog.Node) bool {
		peer := s.getPeer(node)
		return peer.failure == nil && (peer.pendingCount == 0 || now.Sub(peer.silentSince) < silenceTimeout)
	}
	if !set.IsWriteQuorum(mayWork) {
		var silentNames, fullNames []string
		for _, node := range set.Nodes {
			if s.isFull(node) {
				fullNames = append(fullNames, node.Name)
			} else if !mayWork(node) {
				silentNames = append(silentNames, node.Name)
			}
		}
		slices.Sort(silentNames)
		slices.Sort(fullNames)
		problem = newWriteQuorumError(silentNames, fullNames)
		return problem, problem
	} else if needsAnswers && !set.IsWriteQuorum(s.isAnswering) {
		return nil, errStarting
	}
	return nil, nil
}

func (s *sender) startDelivery(started *delivery) {
	started.states, started.refusalCounts = map[recoverylog.TailID]callState{}, map[recoverylog.TailID]int{}
	s.current = started
	spareCount := 1
	if started.hasBusyDisks {
		spareCount = 0
	} else if started.nodes.IsWide {
		spareCount = wideSpareCount
	}
	s.extendDelivery(spareCount)
	started.hedgeAt = s.readClock().Add(min(s.computeHedgeDelay(started), maxHedgeDelay))
}

// computeHedgeDelay follows the median of the called nodes, because the slowest is the one that a hedge replaces.
func (s *sender) computeHedgeDelay(d *delivery) time.Duration {
	var latencies []time.Duration
	for _, node := range d.nodes.Nodes {
		if d.states[node.Tail] == callPending {
			latencies = append(latencies, s.getPeer(node).latency)
		}
	}
	slices.Sort(latencies)
	switch {
	case len(latencies) == 0:
		return hedgeDelay
	case d.hasBusyDisks:
		return max(hedgeFactor*slices.Max(latencies), hedgeDelay)
	}
	return max(hedgeFactor*latencies[(len(latencies)-1)/2], minHedgeDelay)
}

// advance completes the current delivery, or starts its calls that are due.
func (s *sender) advance() {
	d := s.current
	if d == nil {
		return
	}
	isStored := func(node recoverylog.Node) bool { return d.states[node.Tail] == callStored }
	if !d.nodes.IsWriteQuorum(isStored) {
		extraCount := 0
		if now := s.readClock(); !now.Before(d.hedgeAt) {
			extraCount = 1 << min(d.hedgeCount, 4)
			d.hedgeAt, d.hedgeCount = now.Add(hedgeDelay), d.hedgeCount+1
		}
		s.extendDelivery(extraCount)
		mayStillStore := func(node recoverylog.Node) bool { return !isStored(node) && s.isNotFailing(node) }
		isCovered := func(node recoverylog.Node) bool { return isStored(node) || d.isLost(node) }
		if d.isLost == nil || slices.ContainsFunc(d.nodes.Nodes, mayStillStore) || !d.nodes.IsWriteQuorum(isCovered) {
			return
		}
	}
	s.current = nil
	d.complete(d.nodes.IsWriteQuorum(isStored))
}

// extendDelivery calls nodes until a write quorum can be expected, and then extraCount more.
func (s *sender) extendDelivery(extraCount int) {
	d := s.current
	isExpected := func(node recoverylog.Node) bool {
		return d.states[node.Tail] == callStored || (d.states[node.Tail] == callPending && s.isNotFailing(node))
	}
	for {
		isSufficient := d.nodes.IsWriteQuorum(isExpected)
		if isSufficient && extraCount == 0 {
			return
		}
		node, isFound := s.chooseNode(isExpected)
		if !isFound {
			return
		}
		if isSufficient {
			extraCount--
		}
		d.states[node.Tail] = callPending
		startedAt := s.readClock()
		s.callNode(node, d.send, func(err error) {
			if d.states[node.Tail] = callIdle; err == nil {
				d.states[node.Tail] = callStored
				peer := s.getPeer(node)
				peer.latency += (s.readClock().Sub(startedAt) - peer.latency) / 4
			}
		})
	}
}

// chooseNode prefers a node that works, then an idle one, then one with few refusals, then a domain with few calls,
// and then a fast node.
func (s *sender) chooseNode(isExpected func(recoverylog.Node) bool) (chosen recoverylog.Node, isFound bool) {
	d, now := s.current, s.readClock()
	countsByDomain := map[int]int{}
	for _, node := range d.nodes.Nodes {
		if isExpected(node) {
			countsByDomain[node.Domain]++
		}
	}
	var bestRank [5]float64
	for _, node := range d.nodes.Nodes {
		peer := s.getPeer(node)
		isBackingOff := peer.failure != nil && (peer.pendingCount > 0 || now.Sub(peer.endedAt) < retryDelay)
		if d.states[node.Tail] != callIdle || peer.pendingCount >= maxCallsPerNode || isBackingOff {
			continue
		}
		latency := float64(peer.latency+time.Millisecond) * (1 + (latencySpread-1)*s.random.Float64())
		rank := [5]float64{
			0, float64(peer.pendingCount), float64(d.refusalCounts[node.Tail]), float64(countsByDomain[node.Domain]),
			latency,
		}
		if peer.failure != nil {
			rank[0] = 1
		}
		if !isFound || slices.CompareFunc(rank[:], bestRank[:], cmp.Compare) < 0 {
			chosen, isFound, bestRank = node, true, rank
		}
	}
	return chosen, isFound
}

// probeNodes calls the nodes that have been silent for probeInterval. That also lowers their latency, so that a
// node which was slow gets another delivery in time.
func (s *sender) probeNodes(nodes []recoverylog.Node, send sendFunc) {
	for _, node := range nodes {
		if peer := s.getPeer(node); peer.pendingCount == 0 && s.readClock().Sub(peer.endedAt) >= probeInterval {
			peer.latency -= peer.latency / 16
			s.callNode(node, send, func(error) {})
		}
	}
}

func (s *sender) callNode(node recoverylog.Node, send sendFunc, done func(error)) {
	peer, addresses := s.getPeer(node), s.locate(node)
	if peer.pendingCount++; peer.pendingCount == 1 {
		peer.silentSince = s.readClock()
	}
	failureCount := peer.failureCount
	send(node, addresses[failureCount%len(addresses)], func(err error) {
		peer.pendingCount--
		peer.endedAt, peer.silentSince = s.readClock(), s.readClock()
		if peer.failure = nil; err != nil && !errors.Is(err, errQueueTooLong) {
			peer.failure = err
			peer.failureCount = failureCount + 1
		}
		done(err)
		s.advance()
	})
}
