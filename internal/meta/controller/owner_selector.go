package controller

import (
	"slices"

	"photostore/internal/cluster/ring"
)

// ownerSelector chooses owners outside the plan, from the nodes that can store blobs now.
type ownerSelector struct {
	placementMap *ring.Map
	candidates   []*ring.Node
	// loads is indexed by node ID, and counts the vnodes that make a node a worse choice.
	loads []int
}

func newOwnerSelector(placementMap *ring.Map) *ownerSelector {
	return newOwnerSelectorWithout(placementMap, cannotStore)
}

// newOwnerSelectorWithout takes its candidates from the nodes that do not satisfy isUnavailable.
func newOwnerSelectorWithout(placementMap *ring.Map, isUnavailable func(*ring.Node) bool) *ownerSelector {
	selector := &ownerSelector{placementMap: placementMap, loads: make([]int, placementMap.GetMaxNodeID()+1)}
	for node := range placementMap.Nodes() {
		if !isUnavailable(node) && (node.State == ring.NodeActive || node.State == ring.NodeRetiring) {
			selector.candidates = append(selector.candidates, node)
		}
	}
	return selector
}

// selectOwner returns the best node for claims[position], or nil. It prefers a member, then
// the fewest failure domains in common with the other claims, then the lowest load for its weight.
func (o *ownerSelector) selectOwner(claims []ring.Claim, position int, isExcluded func(*ring.Node) bool) *ring.Node {
	return o.selectOwnerByLoad(claims, position, isExcluded,
		func(node *ring.Node) float64 { return float64(o.loads[node.ID]+1) / float64(node.Weight) })
}

func (o *ownerSelector) selectOwnerByLoad(
	claims []ring.Claim, position int, isExcluded func(*ring.Node) bool, getLoad func(*ring.Node) float64,
) *ring.Node {
	var best *ring.Node
	var bestPenalty int
	var bestLoad float64
	otherPaths := make([]ring.DomainPath, 0, ring.MaxReplicaCount)
	for index, claim := range claims {
		if index != position {
			otherPaths = append(otherPaths, o.placementMap.GetDomainPath(claim.Node))
		}
	}
	for _, candidate := range o.candidates {
		load := getLoad(candidate)
		if best != nil && bestPenalty == 0 && load >= bestLoad {
			continue
		}
		isClaimed := slices.ContainsFunc(claims, func(claim ring.Claim) bool { return claim.Node == candidate.ID })
		if isClaimed || isExcluded(candidate) {
			continue
		}
		penalty, path := 0, o.placementMap.GetDomainPath(candidate.ID)
		if !candidate.IsMember() {
			penalty = int(ring.LevelCount) * ring.MaxReplicaCount
		}
		for _, other := range otherPaths {
			penalty += path.CountSharedLevels(other)
		}
		if best == nil || penalty < bestPenalty || (penalty == bestPenalty && load < bestLoad) {
			best, bestPenalty, bestLoad = candidate, penalty, load
		}
	}
	return best
}

func newMove(partition *ring.Partition, claims []ring.Claim) ring.Move {
	return ring.Move{Partition: partition.ID, ChangedEpoch: partition.ChangedEpoch, Owners: claims}
}

// isBackfillDeferrable reports whether the partition's substitutes may go on without copying its
// blobs. That requires that the partition regains N verified copies without them, and that no former
// owner waits for its release.
func isBackfillDeferrable(placementMap *ring.Map, partition *ring.Partition) bool {
	isRecoveryExpected := false
	for _, id := range partition.FormerOwners {
		if !placementMap.GetNode(id).IsMember() {
			return false
		}
	}
	for _, id := range partition.ListHolders() {
		isRecoveryExpected = isRecoveryExpected || placementMap.GetNode(id).Health.IsDown
	}
	for _, owner := range partition.Owners {
		isVerifying := owner.SubstituteFor == 0 && !placementMap.IsConfirmed(owner)
		isReturning := owner.SubstituteFor != 0 && placementMap.GetNode(owner.SubstituteFor).CanStore()
		isRecoveryExpected = isRecoveryExpected || isVerifying || isReturning
	}
	return isRecoveryExpected || placementMap.MeasureRedundancy(partition).CopyCount == placementMap.GetReplicaCount()
}

func listUnchangedClaims(partition *ring.Partition) []ring.Claim {
	claims := make([]ring.Claim, len(partition.Owners))
	for position, owner := range partition.Owners {
		claims[position] = ring.Claim{Node: owner.Node, SubstituteFor: owner.SubstituteFor}
	}
	return claims
}

// listCurrentClaims returns the partition's owners. A substitute that may no longer defer its
// backfill becomes an ordinary owner.
func listCurrentClaims(placementMap *ring.Map, partition *ring.Partition) []ring.Claim {
	claims := listUnchangedClaims(partition)
	for position, claim := range claims {
		if claim.SubstituteFor != 0 && !isBackfillDeferrable(placementMap, partition) {
			claims[position].SubstituteFor = 0
		}
	}
	return claims
}

// replaceOwners returns the partition's claims without the owners for which mustReplace holds, as
// far as there are candidates. The replacement of a member is a substitute.
func (o *ownerSelector) replaceOwners(partition *ring.Partition, mustReplace func(*ring.Node) bool) []ring.Claim {
	return o.replaceClaims(listCurrentClaims(o.placementMap, partition), mustReplace, (*ring.Node).IsMember)
}

// replaceClaims edits claims. The replacement of a node for which getsSubstitute holds is a substitute.
func (o *ownerSelector) replaceClaims(
	claims []ring.Claim, mustReplace, getsSubstitute func(*ring.Node) bool,
) []ring.Claim {
	for position, claim := range claims {
		node := o.placementMap.GetNode(claim.Node)
		if !mustReplace(node) {
			continue
		}
		replacement := o.selectOwner(claims, position, mustReplace)
		if replacement == nil {
			break
		}
		if claim.SubstituteFor == 0 && getsSubstitute(node) {
			claims[position].SubstituteFor = node.ID
		}
		claims[position].Node = replacement.ID
		o.loads[replacement.ID]++
	}
	return claims
}

func cannotStore(node *ring.Node) bool { return !node.CanStore() }
