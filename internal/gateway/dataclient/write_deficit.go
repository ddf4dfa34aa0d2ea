package dataclient

import (
	"math"
	"math/bits"
	"sync/atomic"

	"photostore/internal/cluster/ring"
)

const (
	// maxWriteDeficit bounds a deficit and a surplus, and so the bytes that a node catches up on after a fault.
	maxWriteDeficit = 128 << 20
	// maxQueueFactor lets the weights apply until the disks are about 90% busy.
	maxQueueFactor = 64
	// shareDrawCount draws estimate each node's share of a blob.
	shareDrawCount = 8
	// goldenRatioStep is 2^64 divided by the golden ratio. Its multiples cover the range of a uint64 evenly.
	goldenRatioStep = 0x9e3779b97f4a7c15
)

// writeDeficit is the bytes that the write weights assign to a node, minus those that it was sent. A preference for
// short queues alone would undo the weights, because a node that gets more writes has a longer queue.
// It is safe for concurrent use, although a race may lose an update.
type writeDeficit struct{ byteCount atomic.Int64 }

func (d *writeDeficit) addBytes(byteCount int64) {
	d.byteCount.Store(min(max(d.byteCount.Load()+byteCount, -maxWriteDeficit), maxWriteDeficit))
}

// getQueueFactor scales the node's queue time. It is below 1 for a deficit, and above 1 for a surplus.
func (d *writeDeficit) getQueueFactor() float64 {
	return math.Pow(maxQueueFactor, -float64(d.byteCount.Load())/maxWriteDeficit)
}

// recordPlacement updates the deficits for a blob of size bytes that is sent to chosen.
func (s *NodeSelector) recordPlacement(placementMap *ring.Map, chosen *ring.Partition, size uint32) {
	if !s.areDisksBusy() {
		return
	}
	sampler, drawBytes := s.getSampler(placementMap), int64(size/shareDrawCount)
	for range shareDrawCount {
		expected := sampler.Draw(s.drawEvenIndex)
		if expected == nil {
			return
		}
		s.addDeficit(expected, drawBytes)
	}
	s.addDeficit(chosen, -drawBytes*shareDrawCount)
}

func (s *NodeSelector) addDeficit(partition *ring.Partition, byteCount int64) {
	for _, owner := range partition.Owners {
		s.writes.getHealth(owner.Node).deficit.addBytes(byteCount)
	}
}

// drawEvenIndex returns a low-discrepancy sequence from 0 to count - 1. Random draws would add noise to the deficits.
func (s *NodeSelector) drawEvenIndex(count int) int {
	index, _ := bits.Mul64(s.shareSequence.Add(goldenRatioStep), uint64(count))
	return int(index)
}
