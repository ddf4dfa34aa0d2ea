package planner

import (
	"math"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// MaxDeviation is the fraction by which a member's bytes may differ from its share before vnodes move.
	// It leaves a margin below the documented 2% for the writes between two measurements.
	MaxDeviation = 0.018
	// targetDeviation is where those moves end. The gap between the two is the hysteresis.
	targetDeviation = 0.005
	// Below a mean of minBlobsPerMember, plans count vnodes: a few dozen uploads would exceed
	// MaxDeviation by chance, and start moves again and again.
	minBlobsPerMember = 500
	// residualLifetime is the change of the stored bytes, as a fraction, after which a deviation that a
	// plan could not correct is tried again.
	residualLifetime = 0.1
)

// Usage holds the index's count and bytes of each partition's blobs. Nil means that there are none.
//
// The disks' own usage would not do: it includes garbage, and does not fall after a move until collection.
type Usage []model.Digest

// GetBytes returns the size of one replica of the partition.
func (u Usage) GetBytes(partition model.PartitionID) int64 {
	if u == nil {
		return 0
	}
	return u[partition].Bytes
}

// measure returns the size of one replica of everything, and whether there are enough blobs to balance it.
func (u Usage) measure(replicaCount, memberCount int) (totalBytes int64, hasEnoughBlobs bool) {
	var blobCount int64
	for _, digest := range u {
		blobCount, totalBytes = blobCount+digest.Count, totalBytes+digest.Bytes
	}
	return totalBytes, totalBytes > 0 && blobCount*int64(replicaCount) >= minBlobsPerMember*int64(memberCount)
}

// NodeBalance compares a node's bytes with its share.
type NodeBalance struct {
	Bytes int64
	// ShareBytes is positive for a member, and otherwise zero.
	ShareBytes float64
}

// getDeviation returns the relative surplus of a member that gains addedBytes.
func (b NodeBalance) getDeviation(addedBytes int64) float64 {
	return float64(max(1, b.Bytes+addedBytes))/b.ShareBytes - 1
}

// assignShares sets the ShareBytes of balances, which is indexed by member. A member that cannot store
// blobs in placementMap gets no more than it has, so that the others are even among themselves.
func (t *topology) assignShares(placementMap *ring.Map, totalBytes int64, balances []NodeBalance) {
	shares, limits := make([]float64, len(t.members)), slices.Repeat([]float64{math.Inf(1)}, len(t.members))
	for index, candidate := range t.members {
		if !placementMap.GetNode(candidate.node.ID).CanStore() {
			limits[index] = float64(balances[index].Bytes)
		}
	}
	t.root.distribute(float64(totalBytes)*float64(t.replicaCount), float64(totalBytes), limits, shares)
	for index, share := range shares {
		balances[index].ShareBytes = max(1, share)
	}
}

// Balance says how even the bytes are once a plan has been executed.
type Balance struct {
	// Nodes is indexed by node ID.
	Nodes []NodeBalance
	// TotalBytes is the size of one replica of everything.
	TotalBytes     int64
	HasEnoughBlobs bool
	// Drift is the largest deviation for which a new plan is due, or zero.
	Drift float64
}

// MeasureBalance needs a map that has the plan's members.
func (p *Plan) MeasureBalance(placementMap *ring.Map, usage Usage) Balance {
	members := p.topology.members
	balance := Balance{Nodes: make([]NodeBalance, placementMap.GetMaxNodeID()+1)}
	balance.TotalBytes, balance.HasEnoughBlobs = usage.measure(p.replicaCount, len(members))
	for partition, digest := range usage {
		for _, id := range p.GetOwners(model.PartitionID(partition)) {
			balance.Nodes[id].Bytes += digest.Bytes
		}
	}
	byMember := make([]NodeBalance, len(members))
	for index, candidate := range members {
		byMember[index] = balance.Nodes[candidate.node.ID]
	}
	p.topology.assignShares(placementMap, balance.TotalBytes, byMember)
	hasResiduals := math.Abs(float64(balance.TotalBytes-p.totalBytes)) < residualLifetime*float64(p.totalBytes)
	for index, measured := range byMember {
		balance.Nodes[members[index].node.ID] = measured
		limit := MaxDeviation
		if hasResiduals && p.residuals[index] > MaxDeviation {
			limit = p.residuals[index] + targetDeviation
		}
		if deviation := math.Abs(measured.getDeviation(0)); balance.HasEnoughBlobs && deviation > limit {
			balance.Drift = max(balance.Drift, deviation)
		}
	}
	return balance
}
