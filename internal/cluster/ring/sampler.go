package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// MaxWriteWeight and its inverse bound the weight of a node.
const MaxWriteWeight = 2.0

// weightScale is the integer weight of a partition whose owners all have the weight 1.
const weightScale = 1 << 12

// maxSubstituteFactor keeps a few leftover substitutes from taking the writes of an unrelated failure.
const maxSubstituteFactor = 16

// WriteWeights is indexed by node ID. A new blob goes to a partition with a probability in proportion
// to the product of its owners' weights. The leader computes them, and only the spread depends on them.
type WriteWeights []float32

// GetWeight returns a value from 1/MaxWriteWeight to MaxWriteWeight, and 1 for a node without a weight.
func (w WriteWeights) GetWeight(node model.NodeID) float64 {
	if int(node) < len(w) && w[node] > 0 {
		return min(max(float64(w[node]), 1/MaxWriteWeight), MaxWriteWeight)
	}
	return 1
}

// PartitionSampler draws the partitions of new blobs from ListWritablePartitions. It is immutable.
type PartitionSampler struct {
	placementMap *Map
	weights      WriteWeights
	partitions   []model.PartitionID
	// cumulativeWeights[i] is the weight of partitions[:i+1]. It is nil for a uniform draw.
	cumulativeWeights []int
}

// NewPartitionSampler scans the whole map. Without weights and substitutes, the sampler draws uniformly.
func (m *Map) NewPartitionSampler(weights WriteWeights) *PartitionSampler {
	partitions := m.ListWritablePartitions()
	substituteFactor := m.computeSubstituteFactor(partitions)
	if len(weights) == 0 && substituteFactor == 1 {
		return &PartitionSampler{placementMap: m, partitions: partitions}
	}
	cumulativeWeights, total := make([]int, len(partitions)), 0
	for index, id := range partitions {
		weight := float64(weightScale)
		if m.GetPartition(id).hasSubstitute() {
			weight *= substituteFactor
		}
		for _, owner := range m.GetPartition(id).Owners {
			weight *= weights.GetWeight(owner.Node)
		}
		total += int(weight)
		cumulativeWeights[index] = total
	}
	return &PartitionSampler{
		placementMap: m, weights: weights, partitions: partitions, cumulativeWeights: cumulativeWeights,
	}
}

// computeSubstituteFactor returns the weight with which the partitions that have a substitute take the writes of those
// that are not listed. Each other partition then keeps its usual share. With equal weights, the first node of a
// returning zone would get 16 times its usual writes.
func (m *Map) computeSubstituteFactor(listed []model.PartitionID) float64 {
	unlistedCount, substitutedCount := m.GetPartitionCount()-len(listed), 0
	for _, id := range listed {
		if unlistedCount > 0 && m.GetPartition(id).hasSubstitute() {
			substitutedCount++
		}
	}
	if substitutedCount == 0 || substitutedCount == len(listed) {
		return 1
	}
	return min(1+float64(unlistedCount)/float64(substitutedCount), maxSubstituteFactor)
}

func (p *Partition) hasSubstitute() bool {
	return slices.ContainsFunc(p.Owners, func(owner Owner) bool { return owner.SubstituteFor != 0 })
}

// Follow returns the sampler for next, with the same weights. It scans the map only if owners or ranks may differ,
// and not for the thousands of confirmations that follow the return of a zone.
func (s *PartitionSampler) Follow(next *Map) *PartitionSampler {
	previous := s.placementMap
	hasSameRank := func(a, b *Node) bool { return a == b || (a.Health == b.Health && a.State == b.State) }
	isSameOwner := func(a, b Owner) bool { return a.Node == b.Node && a.SubstituteFor == b.SubstituteFor }
	hasSameOwners := func(a, b *Partition) bool { return a == b || slices.EqualFunc(a.Owners, b.Owners, isSameOwner) }
	isEqual := func(a, b *chunk) bool { return a == b || slices.EqualFunc(a.partitions, b.partitions, hasSameOwners) }
	if !slices.EqualFunc(previous.nodes, next.nodes, hasSameRank) ||
		!slices.EqualFunc(previous.chunks, next.chunks, isEqual) {
		return next.NewPartitionSampler(s.weights)
	}
	followed := *s
	followed.placementMap = next
	return &followed
}

// GetMap returns the map from which the sampler draws.
func (s *PartitionSampler) GetMap() *Map { return s.placementMap }

// Draw returns nil if no partition is writable. drawIndex returns a uniform number from 0 to count - 1.
func (s *PartitionSampler) Draw(drawIndex func(count int) int) *Partition {
	if len(s.partitions) == 0 {
		return nil
	}
	if s.cumulativeWeights == nil {
		return s.placementMap.GetPartition(s.partitions[drawIndex(len(s.partitions))])
	}
	index, _ := slices.BinarySearch(s.cumulativeWeights, drawIndex(s.cumulativeWeights[len(s.partitions)-1])+1)
	return s.placementMap.GetPartition(s.partitions[index])
}
