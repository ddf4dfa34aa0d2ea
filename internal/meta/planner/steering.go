package planner

import (
	"math"
	"slices"

	"photostore/internal/cluster/ring"
)

const (
	// MaxWriteBias is the fraction by which a member's part of the new blobs may differ from its share.
	// The newest photos are read most, so this bounds the load of two equal disks to a ratio of 1.1/0.9.
	MaxWriteBias = 0.1
	// The fit of the weights ends within fitTolerance of every member's part, or after maxFitRounds.
	fitTolerance = 0.005
	maxFitRounds = 12
)

// ComputeWriteWeights returns weights that steer new blobs toward the members below their share, or nil
// while there are too few blobs. The bias is in proportion to the deviation, and greatest from MaxDeviation on.
//
// A member's part of the draws also depends on its vnode count and on its peers' weights, so the weights
// come from iterative proportional fitting.
func (p *Plan) ComputeWriteWeights(balance Balance) ring.WriteWeights {
	if !balance.HasEnoughBlobs {
		return nil
	}
	expected, expectedSum := make([]float64, len(p.targets)), 0.0
	for _, candidate := range p.topology.members {
		id := candidate.node.ID
		bias := -MaxWriteBias * min(max(balance.Nodes[id].getDeviation(0)/MaxDeviation, -1), 1)
		expected[id] = candidate.target * (1 + bias)
		expectedSum += expected[id]
	}
	weights := slices.Repeat(ring.WriteWeights{1}, len(p.targets))
	// All owners of a partition are corrected at once, and a larger exponent could oscillate.
	exponent := 2 / float64(p.replicaCount+1)
	for round, maxError := 0, 1.0; round < maxFitRounds && maxError > fitTolerance; round++ {
		drawn, drawnSum := p.sumPartitionWeights(weights)
		maxError = 0
		for _, candidate := range p.topology.members {
			if id := candidate.node.ID; drawn[id] > 0 {
				ratio := expected[id] / expectedSum * drawnSum / drawn[id]
				weights[id] *= float32(math.Pow(ratio, exponent))
				weights[id], maxError = float32(weights.GetWeight(id)), max(maxError, math.Abs(ratio-1))
			}
		}
	}
	return weights
}

// sumPartitionWeights returns the weight of each node's partitions, and the sum over all nodes.
func (p *Plan) sumPartitionWeights(weights ring.WriteWeights) (byNode []float64, sum float64) {
	byNode = make([]float64, len(weights))
	for owners := range slices.Chunk(p.owners, p.replicaCount) {
		product := 1.0
		for _, id := range owners {
			product *= float64(weights[id])
		}
		for _, id := range owners {
			byNode[id], sum = byNode[id]+product, sum+product
		}
	}
	return byNode, sum
}
