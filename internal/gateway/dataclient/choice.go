package dataclient

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/average"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// maxPartitionDraws finds a partition without suspect owners with probability 0.96 even if only
// one in twenty qualifies, as with three suspect nodes of six.
const maxPartitionDraws = 64

// A write prefers any number of busy owners to a slow one, and of those to one that has failed or stalled.
const (
	busyOwnerPenalty    = 1
	slowOwnerPenalty    = ring.MaxReplicaCount + 1
	failingOwnerPenalty = slowOwnerPenalty * slowOwnerPenalty
)

const (
	// negligibleWriteLatency is a tenth of the clients' latency limit for a PUT. Avoiding a node that is within it
	// would only make the bytes uneven.
	negligibleWriteLatency = 25 * time.Millisecond
	// saturatedQueueLength is the number of pending writes that fill one commit of photos.
	saturatedQueueLength = 4
	// queueComparisonCount is the number of partitions that a write compares while the disks are busy.
	queueComparisonCount = 4
)

// NodeSelector chooses the nodes for reads and writes, from the map and the gateway's own
// observations. It performs no I/O, and is safe for concurrent use.
type NodeSelector struct {
	random Randomness
	// zone is nil for a gateway without one.
	zone *ring.LocalZone
	// A node can be healthy for reads and not for writes, so each has its own tracker.
	reads, writes *healthTracker
	domains       *domainTracker
	// fastestAckLatency is the usual time until the first owner has acknowledged a write.
	fastestAckLatency average.Latency
	// redirectLatency is the round trip of a call that a data node refuses at once.
	redirectLatency average.Latency
	redirects       prometheus.Counter
	run             partitionRun
	slots           writeSlots
	// shareSequence is the state of drawEvenIndex.
	shareSequence atomic.Uint64

	steering
}

// Randomness is the source of a NodeSelector's draws. The simulation supplies a seeded one.
type Randomness struct {
	// DrawIndex returns a number from 0 to count - 1.
	DrawIndex func(count int) int
	// FillBytes supplies the random part of a blob ID.
	FillBytes func(destination []byte)
}

func newSystemRandomness() Randomness {
	return Randomness{DrawIndex: rand.IntN, FillBytes: func(destination []byte) { cryptorand.Read(destination) }}
}

// NewNodeSelector returns a selector without observations. checkRoute gets the address of a node whose
// call is late or unanswered, and does not block. registerer may be nil.
func NewNodeSelector(
	random Randomness, checkRoute func(address string), registerer prometheus.Registerer,
) *NodeSelector {
	metrics := promauto.With(registerer)
	hedges := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "photostore_gateway_blob_hedges_total",
		Help: "Blob reads and writes that were repeated elsewhere because a data node was late.",
	}, []string{"operation"})
	failures := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "photostore_gateway_blob_call_failures_total", Help: "Calls to data nodes that failed.",
	}, []string{"operation"})
	disks, domains := new(sync.Map), new(domainTracker)
	newTracker := func(operation string) *healthTracker {
		return &healthTracker{
			checkRoute: checkRoute, disks: disks, domains: domains,
			hedges: hedges.WithLabelValues(operation), failures: failures.WithLabelValues(operation),
		}
	}
	return &NodeSelector{
		random: random, reads: newTracker("read"), writes: newTracker("write"), domains: domains,
		redirects: metrics.NewCounter(prometheus.CounterOpts{
			Name: "photostore_gateway_blob_redirects_total",
			Help: "Blob reads that a data node declined because another disk might have a shorter queue.",
		}),
	}
}

// choosePartition is drawPartition, but prefers short queues while the disks are busy. Random choices alone let
// some queues run empty and others grow until their nodes count as late.
func (s *NodeSelector) choosePartition(
	now time.Duration, placementMap *ring.Map, excluded []model.NodeID,
) (chosen *ring.Partition, penalty int) {
	chosen, penalty = s.drawPartition(now, placementMap, excluded)
	if chosen == nil || !s.areDisksBusy() {
		return chosen, penalty
	}
	load := s.measureWriteLoad(now, chosen)
	for range queueComparisonCount - 1 {
		candidate, candidatePenalty := s.drawPartition(now, placementMap, excluded)
		if candidate == nil || candidatePenalty > penalty {
			continue
		}
		if candidateLoad := s.measureWriteLoad(now, candidate); candidateLoad < load {
			chosen, penalty, load = candidate, candidatePenalty, candidateLoad
		}
	}
	return chosen, penalty
}

func (s *NodeSelector) areDisksBusy() bool {
	return s.fastestAckLatency.Get() >= negligibleWriteLatency
}

// measureWriteLoad sums the squares of the owners' queue times, because a write waits for the longest queue.
func (s *NodeSelector) measureWriteLoad(now time.Duration, partition *ring.Partition) (load float64) {
	for _, owner := range partition.Owners {
		health := s.writes.getHealth(owner.Node)
		queueTime := float64(health.disk.estimateQueueTime(now)) * health.deficit.getQueueFactor()
		load += queueTime * queueTime
	}
	return load
}

// drawPartition draws a writable partition with the lowest sum of penalties that it can find, and no owner
// in excluded or in a suspect domain. It tries that of the current run first, and returns nil if there is none.
func (s *NodeSelector) drawPartition(
	now time.Duration, placementMap *ring.Map, excluded []model.NodeID,
) (chosen *ring.Partition, penalty int) {
	sampler := s.getSampler(placementMap)
	candidate := s.run.getPartition(placementMap)
	for drawIndex := range maxPartitionDraws {
		if drawIndex > 0 || candidate == nil {
			candidate = sampler.Draw(s.random.DrawIndex)
		}
		if candidate == nil {
			break
		}
		candidatePenalty, isExcluded := 0, false
		for _, owner := range candidate.Owners {
			isExcluded = isExcluded || slices.Contains(excluded, owner.Node) ||
				s.domains.isSuspect(placementMap, owner.Node)
			candidatePenalty += s.computePenalty(now, s.writes.getHealth(owner.Node))
		}
		if !isExcluded && (chosen == nil || candidatePenalty < penalty) {
			chosen, penalty = candidate, candidatePenalty
			if candidatePenalty == 0 {
				break
			}
		}
	}
	return chosen, penalty
}

// computePenalty returns zero for a node that should take a write.
func (s *NodeSelector) computePenalty(now time.Duration, health *nodeHealth) int {
	usualLatency := s.fastestAckLatency.Get()
	latency := health.writeLatency.predictLatency(now, health.pendingCount.Load())
	busyQueueTime := negligibleWriteLatency
	if s.areDisksBusy() {
		// A surplus lowers no limit: beside a failed node all others have one, and busy owners prevent a hedge.
		busyQueueTime = time.Duration(float64(usualLatency) / min(health.deficit.getQueueFactor(), 1))
	}
	switch {
	case health.isFailing(now) || health.disk.mayExceed(now, s.getStallDelay()):
		return failingOwnerPenalty
	case latency > max(lateFactor*usualLatency, negligibleWriteLatency):
		return slowOwnerPenalty
	case health.disk.mayExceed(now, busyQueueTime) || health.hadFullLog(now, fullLogPenalty):
		return busyOwnerPenalty
	}
	return 0
}

// getStallDelay returns the wait for one disk that outlasts a whole write to others. The slowest of several equal
// owners takes about twice as long as the fastest.
func (s *NodeSelector) getStallDelay() time.Duration {
	return max(2*s.fastestAckLatency.Get(), minHungDelay)
}
