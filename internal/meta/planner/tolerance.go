package planner

import (
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// tolerance is a loss that the replicas survive, and that the stripes should therefore survive too. The choice of a
// code, the placement of its slots, the status and the refusal of a change all compare with the same list.
type tolerance struct {
	level ring.Level
	// lossCount of the level's domainCount domains fail, and with includesHost any one host too.
	lossCount, domainCount int
	includesHost           bool
}

// listTolerances returns one for each level, from the narrowest on. The last is a zone and a host, with three zones.
func listTolerances(placementMap *ring.Map, nodes []*ring.Node) (all []tolerance) {
	replicas := newReplicaTopology(placementMap, nodes, countPlannedOwners(placementMap, nodes))
	for level, count := range slices.Backward(new(replicas.countMinDomains())[:]) {
		required := tolerance{level: ring.Level(level), lossCount: count - 1, domainCount: replicas.domainCounts[level]}
		if required.level == ring.LevelZone {
			required.lossCount = min(required.lossCount, 1)
		}
		all = append(all, required)
	}
	if zoneCount := replicas.domainCounts[ring.LevelZone]; zoneCount >= 3 && !replicas.isSingleHost {
		all = append(all, tolerance{level: ring.LevelZone, lossCount: 1, domainCount: zoneCount, includesHost: true})
	}
	return all
}

// countSurvivedLosses returns at most lossCount.
func (t tolerance) countSurvivedLosses(redundancy ring.GroupRedundancy) int {
	if t.includesHost && !redundancy.ToleratesZoneAndHost {
		return 0
	}
	return min(t.lossCount, redundancy.ToleratedCounts[t.level])
}

func (t tolerance) isMetBy(redundancy ring.GroupRedundancy) bool {
	return t.countSurvivedLosses(redundancy) == t.lossCount
}

func (t tolerance) describeLoss() string {
	switch {
	case t.includesHost:
		return "a zone and one more host"
	case t.level == ring.LevelZone:
		return "a zone"
	}
	return fmt.Sprintf("any %d of its %d %ss", t.lossCount, t.domainCount, t.level)
}

// describeRemedy returns what the operator should add.
func (t tolerance) describeRemedy() string {
	return [...]string{"hosts to the smallest zone", "racks", "hosts", "data nodes"}[t.level]
}

// newSlotTopology is newTopology for the groups of a code. It allows a node, host or rack more slots than necessary if
// the stripes then meet a further tolerance, and lose none.
//
// Example: the code is 6+6, and the zones have five and seven nodes. With one slot on each node, the larger zone has
// seven. With up to two, each zone has six, and the stripes survive a zone as well as three nodes.
func newSlotTopology(placementMap *ring.Map, nodes []*ring.Node, code model.StripeCode) *topology {
	result, tolerances := newTopology(placementMap, nodes, code.GetSlotCount()), listTolerances(placementMap, nodes)
	best, bestLimits := result.computeGroupRedundancy(code), ring.DomainCounts{}
	if !slices.ContainsFunc(tolerances, func(required tolerance) bool { return !required.isMetBy(best) }) {
		return result
	}
	maxLimit := int(code.ParityCount)
	for nodeLimit := 1; nodeLimit <= maxLimit; nodeLimit++ {
		for hostLimit := nodeLimit; hostLimit <= maxLimit; hostLimit++ {
			for rackLimit := hostLimit; rackLimit <= maxLimit; rackLimit++ {
				limits := ring.DomainCounts{
					ring.LevelRack: rackLimit, ring.LevelHost: hostLimit, ring.LevelNode: nodeLimit,
				}
				result.setOwnerLimits(limits)
				candidate := result.computeGroupRedundancy(code)
				if findWeakenedTolerance(tolerances, best, candidate) == nil &&
					findWeakenedTolerance(tolerances, candidate, best) != nil {
					best, bestLimits = candidate, limits
				}
			}
		}
	}
	result.setOwnerLimits(bestLimits)
	return result
}

// findWeakenedTolerance returns the first of tolerances from which after is further than before, or nil.
func findWeakenedTolerance(tolerances []tolerance, before, after ring.GroupRedundancy) *tolerance {
	for _, required := range tolerances {
		if required.countSurvivedLosses(after) < required.countSurvivedLosses(before) {
			return &required
		}
	}
	return nil
}

// listUnmetTolerances returns those that the stripes of a code lack when a plan has placed them on nodes.
func listUnmetTolerances(placementMap *ring.Map, nodes []*ring.Node, code model.StripeCode) []tolerance {
	if len(nodes) == 0 {
		return nil
	}
	redundancy := newSlotTopology(placementMap, nodes, code).computeGroupRedundancy(code)
	return slices.DeleteFunc(listTolerances(placementMap, nodes),
		func(required tolerance) bool { return required.isMetBy(redundancy) })
}

// CheckStoredCodes returns the reason to refuse the retirement or the higher replica count that leads from before to
// after, or nil: the stored stripes would survive the loss of fewer hosts, racks or zones than the replicas, and the
// cluster would have no code into which to rewrite them. The map itself counts only nodes.
// usage is indexed by group ID.
func CheckStoredCodes(before, after *ring.Map, usage Usage) error {
	nodesBefore, nodesAfter := ListMembers(before), ListMembers(after)
	if _, err := ChooseCode(after); err == nil || len(nodesBefore) == 0 {
		return nil
	}
	for _, code := range listStoredCodes(before, usage) {
		unmet := listUnmetTolerances(after, nodesAfter, code)
		if len(unmet) == 0 {
			continue
		}
		// A change that takes nothing from the stripes, like the retirement of a dead node, is allowed.
		previous := newSlotTopology(before, nodesBefore, code).computeGroupRedundancy(code)
		if after.GetTargetReplicaCount() > before.GetTargetReplicaCount() {
			previous.ToleratedCounts = ring.NewFullRedundancy(model.MaxSlotCount).DomainCounts
		}
		planned := newSlotTopology(after, nodesAfter, code).computeGroupRedundancy(code)
		if weakened := findWeakenedTolerance(unmet, previous, planned); weakened != nil {
			return model.Errorf(model.CodeInvalidRequest,
				"the cluster's objects in the erasure code %s would not survive the loss of %s, as replicas would: "+
					"add %s first, or copy the objects to STANDARD",
				code, weakened.describeLoss(), weakened.describeRemedy())
		}
	}
	return nil
}

// listStoredCodes returns the codes of the groups that have a stripe.
func listStoredCodes(placementMap *ring.Map, usage Usage) (codes []model.StripeCode) {
	for group := range placementMap.Groups() {
		if usage[group.ID].Count > 0 && !slices.Contains(codes, group.Code) {
			codes = append(codes, group.Code)
		}
	}
	return codes
}
