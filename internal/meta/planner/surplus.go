package planner

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// surplusRemover chooses the owners that partitions lose when the replica count falls. A good choice leaves every
// member at its new share, so that nothing has to be copied.
//
// It takes the partitions in turn, and removes the owner that must give up the largest fraction of its undecided ones.
type surplusRemover struct {
	*layout
	// excesses and undecided are indexed by member. The first is the load above the member's share, and the second its
	// load in the partitions that have yet to lose an owner.
	excesses, undecided []float64
}

// removeSurplusOwners sets l.keptOwners. It evens the bytes if l.usage is not nil, and otherwise the vnodes.
func (l *layout) removeSurplusOwners() {
	getLoad := func(partition *ring.Partition) float64 { return float64(1 + l.usage.GetBytes(partition.ID)) }
	var oversized []*ring.Partition
	for _, partition := range l.partitions {
		if len(partition.Owners) > l.replicaCount {
			oversized = append(oversized, partition)
		}
	}
	if len(oversized) == 0 {
		return
	}
	r := &surplusRemover{layout: l}
	r.excesses, r.undecided = make([]float64, len(l.members)), make([]float64, len(l.members))
	totalLoad := 0.0
	for _, partition := range l.partitions {
		totalLoad += getLoad(partition)
		r.addLoad(r.excesses, partition, partition.Owners, getLoad(partition))
	}
	for index, candidate := range l.members {
		r.excesses[index] -= candidate.target * totalLoad / float64(len(l.partitions))
	}
	for _, partition := range oversized {
		r.addLoad(r.undecided, partition, partition.Owners, getLoad(partition))
	}
	// The small partitions come last, and correct what the large ones have left.
	slices.SortStableFunc(oversized, func(a, b *ring.Partition) int { return cmp.Compare(getLoad(b), getLoad(a)) })
	l.keptOwners = map[model.PartitionID][]ring.Owner{}
	for _, partition := range oversized {
		kept := slices.Clone(partition.Owners)
		for len(kept) > l.replicaCount {
			position := r.findLeastNeeded(partition, kept)
			r.addLoad(r.excesses, partition, kept[position:position+1], -getLoad(partition))
			kept = slices.Delete(kept, position, position+1)
		}
		r.addLoad(r.undecided, partition, partition.Owners, -getLoad(partition))
		l.keptOwners[partition.ID] = kept
	}
}

func (r *surplusRemover) addLoad(loads []float64, partition *ring.Partition, owners []ring.Owner, load float64) {
	for _, owner := range owners {
		if index := r.findMember(partition, owner); index != vacant {
			loads[index] += load
		}
	}
}

// findLeastNeeded returns the position of an owner that is no member, or else of one in the most crowded domain that is
// over its limit, or else of one that has not copied the partition yet. The load decides among equals.
// The only owner in a domain that needs one comes last.
func (r *surplusRemover) findLeastNeeded(partition *ring.Partition, owners []ring.Owner) (bestPosition int) {
	var bestRank []float64
	for position, owner := range owners {
		index := r.findMember(partition, owner)
		if index == vacant {
			return position
		}
		rank := make([]float64, ring.LevelCount, ring.LevelCount+2)
		for level := range ring.LevelCount {
			count := 0
			for _, other := range owners {
				peer := r.findMember(partition, other)
				if peer != vacant && r.members[peer].domains[level] == r.members[index].domains[level] {
					count++
				}
			}
			if level != r.coveredLevel || count > 1 {
				rank[level] = float64(max(count, r.ownerLimits[level]))
			}
		}
		isUncopied := 0.0
		if owner.Confirmed == 0 && owner.SubstituteFor == 0 {
			isUncopied = 1
		}
		rank = append(rank, isUncopied, r.excesses[index]/max(1, r.undecided[index]))
		if slices.Compare(rank, bestRank) > 0 {
			bestPosition, bestRank = position, rank
		}
	}
	return bestPosition
}
