package stripeplan

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/planner"
)

// destinations are the stripe groups that take new stripes in one epoch of the map.
type destinations struct {
	placementMap *ring.Map
	// choice is valid unless choiceErr is set.
	choice    planner.CodeChoice
	choiceErr error
	// groups all have code. If isFallback is set, they are less safe than the choice or there is none, and they take
	// only rewrites: a deleted blob's parity must not outlive an outage or the shrinking of the cluster.
	groups     []model.GroupID
	code       model.StripeCode
	isFallback bool
	// hasUnreadableGroup means that some stripe may be undecodable, so that its intact members have a single copy.
	hasUnreadableGroup bool
	// takesSingleMembers means that the groups have too few owners for a stripe with more than one member.
	takesSingleMembers bool
}

// The ranks of a group as a destination. Within each, one without a slow or retiring owner is better.
const (
	rankUnusable = iota * 2
	rankOtherCode
	rankUnderSpread
	rankAsPlanned
)

func findDestinations(placementMap *ring.Map) *destinations {
	d := &destinations{placementMap: placementMap}
	d.choice, d.choiceErr = planner.ChooseCode(placementMap)
	bestRank := rankOtherCode
	// Of other codes, the newest is the most likely to suit the cluster.
	for _, group := range slices.Backward(slices.Collect(placementMap.Groups())) {
		redundancy := placementMap.MeasureGroupRedundancy(group)
		d.hasUnreadableGroup = d.hasUnreadableGroup || redundancy.SpareCount < 0
		rank := d.rankGroup(group, redundancy)
		if rank > bestRank || (rank == bestRank && len(d.groups) == 0) {
			bestRank, d.groups, d.code = rank, nil, group.Code
		}
		if rank == bestRank && group.Code == d.code {
			d.groups = append(d.groups, group.ID)
		}
	}
	d.isFallback = bestRank < rankAsPlanned
	if len(d.groups) == 0 && d.hasUnreadableGroup {
		d.selectGroupsForSingleMembers()
	}
	return d
}

// selectGroupsForSingleMembers serves a cluster that has lost most of its nodes. Any one fragment gives the only member
// of a stripe, so such a stripe is as safe as N replicas on N nodes. It is replaced when nodes have joined.
func (d *destinations) selectGroupsForSingleMembers() {
	for _, group := range slices.Backward(slices.Collect(d.placementMap.Groups())) {
		if (len(d.groups) == 0 || group.Code == d.code) && d.getWritability(group) != ring.Unwritable &&
			countSingleMemberOwners(group) >= d.placementMap.GetTargetReplicaCount() {
			d.groups, d.code, d.takesSingleMembers = append(d.groups, group.ID), group.Code, true
		}
	}
}

// countSingleMemberOwners returns the most nodes that a stripe with one member can have. Its parity and its member
// lie in consecutive slots, from any on. Every slot must have an owner.
func countSingleMemberOwners(group ring.Group) (maxCount int) {
	for first := range group.Slots {
		owners := map[model.NodeID]bool{}
		for offset := range int(group.Code.ParityCount) + 1 {
			owners[group.Slots[(first+offset)%len(group.Slots)].Owners[0].Node] = true
		}
		maxCount = max(maxCount, len(owners))
	}
	return maxCount
}

// newRewriteFormer returns the former of the stripes that the groups take.
func (d *destinations) newRewriteFormer() stripeFormer {
	former := stripeFormer{d.code, d.placementMap.GetTargetReplicaCount()}
	if d.takesSingleMembers {
		former.code.DataCount = 1
	}
	return former
}

func (d *destinations) getWritability(group ring.Group) ring.Writability {
	writability := ring.Writable
	for _, slot := range group.Slots {
		writability = min(writability, d.placementMap.GetWritability(slot))
	}
	return writability
}

func (d *destinations) rankGroup(group ring.Group, redundancy ring.GroupRedundancy) int {
	writability := d.getWritability(group)
	if writability == ring.Unwritable {
		return rankUnusable
	}
	bonus := int(writability - ring.Degraded)
	switch {
	case !d.hasEnoughOwners(group):
		return rankUnusable
	case d.choiceErr != nil || group.Code != d.choice.StripeCode:
		return rankOtherCode + bonus
	case redundancy.IsAtLeast(d.choice.Redundancy):
		return rankAsPlanned + bonus
	}
	return rankUnderSpread + bonus
}

// hasEnoughOwners reports whether the index would accept a full stripe in the group (invariant I1).
func (d *destinations) hasEnoughOwners(group ring.Group) bool {
	return d.placementMap.CountToleratedOwners(group) >= d.placementMap.GetTargetReplicaCount()-1
}

// takeEmptiestGroup requires a group, and returns one of preferred if it can. usage is indexed by group ID, and grows
// by slotBytes for the result.
func (d *destinations) takeEmptiestGroup(
	usage planner.Usage, preferred map[model.GroupID]bool, slotBytes int64,
) model.GroupID {
	groups := d.groups
	if slices.ContainsFunc(groups, func(id model.GroupID) bool { return preferred[id] }) {
		groups = slices.DeleteFunc(slices.Clone(groups), func(id model.GroupID) bool { return !preferred[id] })
	}
	emptiest := slices.MinFunc(groups, func(a, b model.GroupID) int {
		return cmp.Compare(usage[a].Bytes, usage[b].Bytes)
	})
	usage[emptiest].Bytes += slotBytes
	return emptiest
}

// planGroups returns the command that adds the missing groups of the chosen code, or nil.
func (d *destinations) planGroups() *indexcmd.Command {
	if d.choiceErr != nil {
		return nil
	}
	count := planner.CountMissingGroups(d.placementMap, d.choice.StripeCode)
	if count == 0 {
		return nil
	}
	return &indexcmd.Command{MapChange: &ring.Change{AddGroups: &ring.AddGroups{
		First: model.GroupID(d.placementMap.GetGroupCount()), Count: count, Code: d.choice.StripeCode,
	}}}
}

// isAddingGroups reports whether the chosen code has no group yet, or the newest group no owners.
func (d *destinations) isAddingGroups() bool {
	groupCount := d.placementMap.GetGroupCount()
	if groupCount == 0 {
		return true
	}
	newest := d.placementMap.GetGroup(model.GroupID(groupCount - 1))
	return (newest.Code != d.choice.StripeCode && d.planGroups() != nil) ||
		slices.ContainsFunc(newest.Slots, func(slot *ring.Partition) bool { return len(slot.Owners) == 0 })
}

// findOutdatedGroup returns the first group from from on that has stripes in a code that is no longer safe enough.
func (d *destinations) findOutdatedGroup(usage planner.Usage, from model.GroupID) (_ model.GroupID, isFound bool) {
	for id := from; int(id) < len(usage) && !d.isFallback; id++ {
		if usage[id].Bytes > 0 && !slices.Contains(d.choice.AdequateCodes, d.placementMap.GetGroup(id).Code) {
			return id, true
		}
	}
	return 0, false
}
