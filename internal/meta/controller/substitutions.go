package controller

import (
	"math/rand/v2"
	"slices"

	"photostore/internal/cluster/ring"
)

const (
	// When fewer than 1/minWritableDivisor of the partitions are writable, substitutes make up to
	// 1/restoredWritableDivisor of them writable (promise P6). That is enough to spread the writes
	// over all live nodes, and leaves the rest of the map untouched by a short outage.
	minWritableDivisor      = 32
	restoredWritableDivisor = 8
	// substituteSampleSize nodes compete for each substitute, so that the time does not grow with the fleet.
	substituteSampleSize = 32
)

// substitution chooses the partitions that get substitutes, and those substitutes. Its ownerSelector's loads count the
// writable vnodes, because the nodes will share all uploads in that proportion.
type substitution struct {
	*ownerSelector
	writableCount int
	// byUnavailableCount groups the other partitions by their owners that cannot store blobs.
	byUnavailableCount [ring.MaxReplicaCount + 1][]*ring.Partition
}

// listSubstitutions returns the moves that keep enough partitions writable, or nil. It needs no plan.
// They begin no copy, even for a dead owner, because only the dispatcher knows whether one fits.
func listSubstitutions(placementMap *ring.Map) []ring.Move {
	s := substitution{ownerSelector: newOwnerSelector(placementMap)}
	if len(s.candidates) < placementMap.GetReplicaCount() {
		return listFullSubstitution(placementMap)
	}
	if !s.classifyPartitions() {
		return nil
	}
	partitions := s.selectPartitions(min(
		max(1, placementMap.GetPartitionCount()/restoredWritableDivisor-s.writableCount), maxMovesPerChange))
	candidates, random := s.candidates, rand.New(rand.NewPCG(uint64(placementMap.GetEpoch()), 0))
	var moves []ring.Move
	for _, partition := range partitions {
		if len(candidates) > substituteSampleSize {
			s.candidates = drawNodes(candidates, substituteSampleSize, random)
		}
		moves = append(moves, s.buildSubstitution(partition, cannotStore))
	}
	return moves
}

// listFullSubstitution is for a map in which fewer than N nodes can store uploads. Deletes then need one partition
// whose owners are up, because full disks still take the segments of the recovery log. It returns the move that
// makes one, or nil.
func listFullSubstitution(placementMap *ring.Map) []ring.Move {
	isDown := func(node *ring.Node) bool { return node.Health.IsDown }
	selector := newOwnerSelectorWithout(placementMap, isDown)
	if len(selector.candidates) < placementMap.GetReplicaCount() {
		return nil
	}
	var best *ring.Partition
	bestDownCount := ring.MaxReplicaCount + 1
	for partition := range placementMap.Partitions() {
		downCount := 0
		for _, owner := range partition.Owners {
			if isDown(placementMap.GetNode(owner.Node)) {
				downCount++
			}
		}
		if len(partition.Owners) > 0 && downCount < bestDownCount {
			best, bestDownCount = partition, downCount
		}
		if bestDownCount == 0 {
			return nil
		}
	}
	if best == nil {
		return nil
	}
	return []ring.Move{selector.buildSubstitution(best, isDown)}
}

// buildSubstitution returns the move that gives the partition substitutes for its owners that satisfy isUnavailable.
func (o *ownerSelector) buildSubstitution(partition *ring.Partition, isUnavailable func(*ring.Node) bool) ring.Move {
	// While the replica count changes, the partition may have more owners than there are candidates.
	claims := slices.DeleteFunc(o.replaceClaims(listUnchangedClaims(partition), isUnavailable, isUnavailable),
		func(claim ring.Claim) bool { return isUnavailable(o.placementMap.GetNode(claim.Node)) })
	return newMove(partition, claims)
}

// drawNodes moves count random nodes to the front, and returns them.
func drawNodes(nodes []*ring.Node, count int, random *rand.Rand) []*ring.Node {
	for index := range count {
		drawn := index + random.IntN(len(nodes)-index)
		nodes[index], nodes[drawn] = nodes[drawn], nodes[index]
	}
	return nodes[:count]
}

// classifyPartitions reports whether too few partitions are writable. Otherwise it stops early.
func (s *substitution) classifyPartitions() bool {
	for partition := range s.placementMap.Partitions() {
		unavailableCount := 0
		for _, owner := range partition.Owners {
			if cannotStore(s.placementMap.GetNode(owner.Node)) {
				unavailableCount++
			}
		}
		if unavailableCount > 0 {
			s.byUnavailableCount[unavailableCount] = append(s.byUnavailableCount[unavailableCount], partition)
		} else if len(partition.Owners) > 0 {
			s.addLoads(partition)
			s.writableCount++
		}
		if s.writableCount*minWritableDivisor >= s.placementMap.GetPartitionCount() {
			return false
		}
	}
	return true
}

func (s *substitution) addLoads(partition *ring.Partition) {
	for _, owner := range partition.Owners {
		s.loads[owner.Node]++
	}
}

// selectPartitions returns up to count partitions that need the fewest substitutes. It passes over those with an owner
// that has its share of the writable vnodes already, for as long as there are others.
func (s *substitution) selectPartitions(count int) (selected []*ring.Partition) {
	totalWeight := 0.0
	for _, node := range s.candidates {
		totalWeight += float64(node.Weight)
	}
	for _, remaining := range s.byUnavailableCount {
		loadPerWeight := float64((count+s.writableCount)*s.placementMap.GetReplicaCount()) / totalWeight
		hasShare := func(owner ring.Owner) bool {
			node := s.placementMap.GetNode(owner.Node)
			return node.CanStore() && float64(s.loads[node.ID]) >= loadPerWeight*float64(node.Weight)
		}
		for ; len(remaining) > 0 && len(selected) < count; loadPerWeight *= 2 {
			remaining = slices.DeleteFunc(remaining, func(partition *ring.Partition) bool {
				if len(selected) == count || slices.ContainsFunc(partition.Owners, hasShare) {
					return false
				}
				selected = append(selected, partition)
				s.addLoads(partition)
				return true
			})
		}
	}
	return selected
}
