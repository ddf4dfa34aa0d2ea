package planner

import (
	"cmp"
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// A degraded read and a repair read DataCount fragments, so maxDataCount bounds their cost. Below minDataCount the
	// saving would not be worth them.
	minDataCount, maxDataCount = 4, 7
	// A code must need less than maxRelativeOverhead of the replicas' space.
	maxRelativeOverhead = 0.9
	// Up to affordableOverhead, a code has one more parity fragment than the replicas' tolerance requires, since
	// a stripe is on more disks and its repair takes longer. The small blobs' replicas raise that overhead to 1.56.
	affordableOverhead = 1.45
	// slotsPerMember gives a member enough slots to be within MaxDeviation of its share, and as many peers in a repair.
	slotsPerMember = 48
)

// codeCandidate is a code, and what every stripe survives when a plan has placed it.
type codeCandidate struct {
	model.StripeCode
	redundancy ring.GroupRedundancy
}

// CodeChoice is the erasure code for new stripes.
type CodeChoice struct {
	model.StripeCode
	// Redundancy is what every stripe survives when a plan has placed it on all active nodes.
	Redundancy ring.GroupRedundancy
	// AdequateCodes would also be safe enough. The stripes of any other code need a rewrite.
	AdequateCodes []model.StripeCode
}

// ChooseCode returns the erasure code for new stripes, or an error that says why the cluster keeps its replicas.
//
// The code survives the loss of as many nodes, hosts and racks as the replicas, and of a zone if they do. With three or
// more zones it survives a zone together with a host. Dead nodes count until they are retired, so that an outage
// changes no code.
func ChooseCode(placementMap *ring.Map) (CodeChoice, error) {
	nodes, replicaCount := listActiveNodes(placementMap), placementMap.GetTargetReplicaCount()
	candidates, err := listCodeCandidates(placementMap, nodes, replicaCount)
	if err != nil {
		return CodeChoice{}, err
	}
	for _, required := range listTolerances(placementMap, nodes) {
		candidates = slices.DeleteFunc(candidates,
			func(candidate codeCandidate) bool { return !required.isMetBy(candidate.redundancy) })
		if len(candidates) == 0 {
			return CodeChoice{}, fmt.Errorf(
				"in this cluster no erasure code that saves space survives the loss of %s: add %s",
				required.describeLoss(), required.describeRemedy())
		}
	}
	rankMargin := func(candidate codeCandidate) int {
		if int(candidate.ParityCount) >= replicaCount && candidate.GetOverhead() <= affordableOverhead {
			return 0
		}
		return 1
	}
	best := slices.MinFunc(candidates, func(a, b codeCandidate) int {
		return cmp.Or(rankMargin(a)-rankMargin(b), cmp.Compare(a.GetOverhead(), b.GetOverhead()),
			cmp.Compare(b.ParityCount, a.ParityCount))
	})
	choice := CodeChoice{StripeCode: best.StripeCode, Redundancy: best.redundancy}
	for _, candidate := range candidates {
		choice.AdequateCodes = append(choice.AdequateCodes, candidate.StripeCode)
	}
	return choice, nil
}

// listActiveNodes returns the members, and the dead nodes that have not been retired.
func listActiveNodes(placementMap *ring.Map) []*ring.Node {
	return slices.DeleteFunc(slices.Collect(placementMap.Nodes()),
		func(node *ring.Node) bool { return node.State != ring.NodeActive || node.NeedsZone })
}

// listCodeCandidates returns the codes that save space, and for which there are enough nodes: one for each slot, and
// so many that the repair of a node restores the replicas' tolerance.
func listCodeCandidates(placementMap *ring.Map, nodes []*ring.Node, replicaCount int) ([]codeCandidate, error) {
	var candidates []codeCandidate
	var neededCounts []int
	for slotCount := minDataCount + 1; slotCount <= model.MaxSlotCount; slotCount++ {
		var domains *topology
		for dataCount := minDataCount; dataCount <= min(maxDataCount, slotCount-1); dataCount++ {
			code := model.StripeCode{DataCount: uint8(dataCount), ParityCount: uint8(slotCount - dataCount)}
			minCount, isPossible := ring.CountMinNodes(code, replicaCount)
			if !isPossible || code.GetOverhead() >= maxRelativeOverhead*float64(replicaCount) {
				continue
			}
			neededCount := max(slotCount, minCount+1)
			if neededCounts = append(neededCounts, neededCount); len(nodes) < neededCount {
				continue
			}
			if domains == nil {
				domains = newTopology(placementMap, nodes, slotCount)
			}
			candidates = append(candidates, codeCandidate{code, domains.computeGroupRedundancy(code)})
		}
	}
	switch {
	case len(neededCounts) == 0:
		return nil, fmt.Errorf("no erasure code saves space against a replica count of %d", replicaCount)
	case len(candidates) == 0:
		return nil, fmt.Errorf("erasure coding needs at least %d data nodes, and the cluster has %d",
			slices.Min(neededCounts), len(nodes))
	}
	return candidates, nil
}

// computeGroupRedundancy returns the least redundancy of a group that respects the limits of the topology.
func (t *topology) computeGroupRedundancy(code model.StripeCode) ring.GroupRedundancy {
	result := ring.GroupRedundancy{SpareCount: int(code.ParityCount)}
	limits := t.ownerLimits
	if t.isSingleHost {
		limits[ring.LevelHost] = code.GetSlotCount()
	}
	for level, limit := range limits {
		result.ToleratedCounts[level] = result.SpareCount / limit
	}
	result.ToleratesZoneAndHost = limits[ring.LevelZone]+limits[ring.LevelHost] <= result.SpareCount
	return result
}

// CountMissingGroups returns the number of stripe groups of the code that the map lacks for its members.
func CountMissingGroups(placementMap *ring.Map, code model.StripeCode) int {
	slotCount := code.GetSlotCount()
	missingCount := (slotsPerMember*len(ListMembers(placementMap)) + slotCount - 1) / slotCount
	for group := range placementMap.Groups() {
		if group.Code == code {
			missingCount--
		}
	}
	return max(0, min(missingCount, model.MaxGroupCount-placementMap.GetGroupCount()))
}
