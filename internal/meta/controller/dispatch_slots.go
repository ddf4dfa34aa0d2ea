package controller

import (
	"slices"

	"photostore/internal/cluster/ring"
)

// selectSlotClaims is selectClaims for a slot.
//
// A plan's moves are safe in any order, but a later plan does not know where the fragments of an unfinished move lie.
// So a group has one retirement or rebalancing at a time. A repair waits for nothing, and goes to another node if the
// planned one cannot store blobs or has no room. A retirement goes to another node if the planned one has no room.
func (d *dispatcher) selectSlotClaims(pending pendingMove) []ring.Claim {
	slot := pending.partition
	id, position := slot.ID.LocateSlot()
	group, plannedIDs := d.placementMap.GetGroup(id), d.groups.plan.GetOwners(id)
	isOtherMove := func(other *ring.Partition) bool { return other != slot && len(other.FormerOwners) > 0 }
	if pending.kind >= moveRetire && (d.isGroupMoving[id] || slices.ContainsFunc(group.Slots, isOtherMove)) {
		return nil
	}
	// While the owner is briefly down, its successor would have to decode what it can soon copy.
	if pending.kind == moveRebalance && d.placementMap.GetNode(slot.Owners[0].Node).Health.IsDown {
		return nil
	}
	receiver := d.placementMap.GetNode(plannedIDs[position])
	d.lacksSpace = beginsCopy(slot, ring.Claim{Node: receiver.ID}) && !d.space.hasRoom(slot.ID, receiver.ID)
	isOffPlan := !receiver.CanStore() || d.lacksSpace
	if pending.kind == moveRetire && d.lacksSpace {
		if receiver = d.selectRetirementReceiver(pending, group, position); receiver == nil {
			return nil
		}
	} else if isOffPlan {
		if pending.kind != moveRepair || d.isGroupMoving[id] {
			return nil
		}
		claims := make([]ring.Claim, len(plannedIDs))
		for other, planned := range plannedIDs {
			claims[other].Node = planned
		}
		holders := group.ListHolders()
		isHolder := func(node *ring.Node) bool { return slices.Contains(holders, node.ID) }
		if receiver = d.selectReceiver(pending, claims, position, isHolder); receiver == nil {
			return nil
		}
	}
	claims := []ring.Claim{{Node: receiver.ID}}
	if !d.reserveWindows(pending, claims) {
		return nil
	}
	d.selector.loads[receiver.ID]++
	d.isGroupMoving[id], d.isOffPlan = true, d.isOffPlan || isOffPlan
	return claims
}

// selectRetirementReceiver returns a member with room for the slot at position, or nil. The member holds no slot of
// the group, and none of its failure domains gets more slots than the retiring owner's domain of that level has.
func (d *dispatcher) selectRetirementReceiver(pending pendingMove, group ring.Group, position int) *ring.Node {
	claims, paths := make([]ring.Claim, len(group.Slots)), make([]ring.DomainPath, len(group.Slots))
	for index, slot := range group.Slots {
		if len(slot.Owners) == 0 {
			return nil
		}
		claims[index].Node, paths[index] = slot.Owners[0].Node, d.placementMap.GetDomainPath(slot.Owners[0].Node)
	}
	reducesSpread := func(candidate *ring.Node) bool {
		for level, domain := range d.placementMap.GetDomainPath(candidate.ID) {
			surplusCount := 0
			for _, path := range paths {
				if path[level] == domain {
					surplusCount++
				}
				if path[level] == paths[position][level] {
					surplusCount--
				}
			}
			if domain != paths[position][level] && surplusCount >= 0 {
				return true
			}
		}
		return false
	}
	holders := group.ListHolders()
	return d.selectReceiver(pending, claims, position, func(candidate *ring.Node) bool {
		return !candidate.IsMember() || slices.Contains(holders, candidate.ID) || reducesSpread(candidate)
	})
}
