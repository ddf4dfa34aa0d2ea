package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// GroupRedundancy holds lower bounds that apply to every stripe of a group. It rests on the evidence of each slot,
// as evidence.go explains it.
type GroupRedundancy struct {
	// SpareCount is the number of verified fragments on nodes that are up, minus the code's DataCount. Some stripe may
	// be unreadable if it is negative.
	SpareCount int
	// ToleratedCounts are the numbers of further domains, whichever they are, whose loss leaves DataCount fragments.
	ToleratedCounts DomainCounts
	// ToleratesZoneAndHost says the same of any zone together with any host.
	ToleratesZoneAndHost bool
}

// LowerTo lowers each bound to that of other.
func (r *GroupRedundancy) LowerTo(other GroupRedundancy) {
	r.SpareCount = min(r.SpareCount, other.SpareCount)
	for level, count := range other.ToleratedCounts {
		r.ToleratedCounts[level] = min(r.ToleratedCounts[level], count)
	}
	r.ToleratesZoneAndHost = r.ToleratesZoneAndHost && other.ToleratesZoneAndHost
}

// IsAtLeast reports whether no bound is below that of other.
func (r GroupRedundancy) IsAtLeast(other GroupRedundancy) bool {
	r.LowerTo(other)
	return r == other
}

// MeasureGroupRedundancy returns the group's verified redundancy. The nodes in excluded count as down.
//
// While a slot moves, its older fragments are on one node and its newer ones on another. The result is therefore that
// of the least covered epoch, as for replicas. Of several copies of one fragment, only one counts.
func (m *Map) MeasureGroupRedundancy(group Group, excluded ...model.NodeID) GroupRedundancy {
	if group.isUnused() {
		parityCount := int(group.Code.ParityCount)
		return GroupRedundancy{parityCount, NewFullRedundancy(parityCount).DomainCounts, true}
	}
	lowest := m.measureGroupAt(group, 0, excluded)
	for _, slot := range group.Slots {
		for _, retained := range slot.RetainedRanges {
			lowest.LowerTo(m.measureGroupAt(group, retained.Until, excluded))
		}
	}
	return lowest
}

// CheckStripeAcks enforces invariant I1 for a valid stripe. acks has an element for each of its Fragments, which must
// be that of its slot's owner as for CheckAcks. The owners must survive as many node failures as the replicas.
// An error has model.CodeStalePlacement.
func (m *Map) CheckStripeAcks(stripe *model.Stripe, acks []model.Ack, epoch model.Epoch) error {
	id, fragments := stripe.ID.GetGroup(), slices.Collect(stripe.Fragments())
	if int(id) >= m.GetGroupCount() || m.GetGroup(id).Code != stripe.Code || m.GetGroup(id).isUnused() {
		return model.Errorf(model.CodeStalePlacement, "the map has no stripe group %d with owners and the code %s",
			id, stripe.Code)
	}
	if len(acks) != len(fragments) {
		return model.Errorf(model.CodeStalePlacement, "stripe %s has %d acknowledgements for %d fragments",
			stripe.ID, len(acks), len(fragments))
	}
	paths := make([]DomainPath, len(fragments))
	for index, fragment := range fragments {
		if err := m.CheckAcks(fragment.ID, acks[index:index+1], epoch); err != nil {
			return err
		}
		paths[index] = getUnlabelledPath(acks[index].Node)
	}
	counts, failureCount := listFragmentCounts(nil, paths, LevelNode), m.GetTargetReplicaCount()-1
	if countToleratedLosses(counts, int(stripe.Code.ParityCount)) < failureCount {
		return model.Errorf(model.CodeStalePlacement,
			"stripe %s is on %d data nodes, and would not survive the loss of %d", stripe.ID, len(counts), failureCount)
	}
	return nil
}

// isUnused reports whether a slot has never had an owner. No stripe is committed without the owners of all slots.
func (g Group) isUnused() bool {
	return slices.ContainsFunc(g.Slots, func(slot *Partition) bool { return len(slot.Owners) == 0 })
}

// measureGroupAt returns the redundancy of the stripes that were committed at epoch.
func (m *Map) measureGroupAt(group Group, epoch model.Epoch, excluded []model.NodeID) (result GroupRedundancy) {
	paths := make([]DomainPath, 0, model.MaxSlotCount)
	for _, slot := range group.Slots {
		for _, candidate := range m.appendLiveRanges(make([]CopyRange, 0, 4), slot, excluded) {
			if candidate.covers(epoch) {
				paths = append(paths, m.GetDomainPath(candidate.Node))
				break
			}
		}
	}
	if result.SpareCount = len(paths) - int(group.Code.DataCount); result.SpareCount < 0 {
		return result
	}
	var largestCounts DomainCounts
	for level := range LevelCount {
		counts := listFragmentCounts(make([]int, 0, model.MaxSlotCount), paths, level)
		largestCounts[level] = counts[len(counts)-1]
		result.ToleratedCounts[level] = countToleratedLosses(counts, result.SpareCount)
	}
	result.ToleratesZoneAndHost = largestCounts[LevelZone]+largestCounts[LevelHost] <= result.SpareCount
	return result
}

// countToleratedLosses returns how many of the largest of the ascending counts add up to at most spareCount.
func countToleratedLosses(counts []int, spareCount int) (lossCount int) {
	for _, count := range slices.Backward(counts) {
		if spareCount -= count; spareCount >= 0 {
			lossCount++
		}
	}
	return lossCount
}

// listFragmentCounts appends the number of paths in each domain of the level, in ascending order. The unknown zone
// may be any of the others, so it counts for each.
func listFragmentCounts(counts []int, paths []DomainPath, level Level) []int {
	for position, path := range paths {
		isInDomain := func(other DomainPath) bool { return other[level] == path[level] }
		if slices.ContainsFunc(paths[:position], isInDomain) {
			continue
		}
		count := 0
		for _, other := range paths {
			if isInDomain(other) || other[level] == UnknownZone {
				count++
			}
		}
		counts = append(counts, count)
	}
	slices.Sort(counts)
	return counts
}

// countDamagedGroups returns the number of stripe groups that lack a verified copy of some slot, and of those
// that may have an unreadable stripe.
func (m *Map) countDamagedGroups() (incompleteCount, unreadableCount int) {
	for group := range m.Groups() {
		spareCount := m.MeasureGroupRedundancy(group).SpareCount
		if spareCount < int(group.Code.ParityCount) {
			incompleteCount++
		}
		if spareCount < 0 {
			unreadableCount++
		}
	}
	return incompleteCount, unreadableCount
}

// LacksOnlyUnreadableGroups reports whether CheckCollectionSafety objects only to groups that have too few verified
// fragments to decode. Collection deletes no indexed fragment of such a group from any node (IsGroupAtRisk).
func (m *Map) LacksOnlyUnreadableGroups() bool {
	incompleteCount, unreadableCount := m.countDamagedGroups()
	return unreadableCount > 0 && unreadableCount == incompleteCount && m.CountPartitionsBelow(m.GetReplicaCount()) == 0
}

// CountToleratedOwners returns the number of its owners whose loss a new stripe of the group survives.
func (m *Map) CountToleratedOwners(group Group) int {
	var paths []DomainPath
	for _, slot := range group.Slots {
		for _, owner := range slot.Owners {
			paths = append(paths, getUnlabelledPath(owner.Node))
		}
	}
	return countToleratedLosses(listFragmentCounts(nil, paths, LevelNode), int(group.Code.ParityCount))
}

// IsGroupAtRisk reports whether the verified fragments survive fewer node failures than N replicas. A repair may give
// one node several slots, so a slot's verified copy alone does not make an older copy surplus (invariant I5).
func (m *Map) IsGroupAtRisk(group Group) bool {
	redundancy := m.MeasureGroupRedundancy(group)
	return redundancy.SpareCount < 0 || redundancy.ToleratedCounts[LevelNode] < m.GetReplicaCount()-1
}
