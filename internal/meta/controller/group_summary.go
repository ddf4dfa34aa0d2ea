package controller

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// groupSummary is the part of a placementSummary that concerns the stripe groups. Their slots also count as vnodes, as
// backfills and as pending moves there.
type groupSummary struct {
	// plan is nil without groups or with fewer than N members, and counts is nil without groups.
	plan   *planner.SlotPlan
	counts *statusapi.GroupCounts
	// usage is indexed by group ID, and has the size of a mean slot.
	usage planner.Usage
	// vacated is the result of listVacatedGroups, and lowest the minimum over all other groups.
	vacated []model.GroupID
	lowest  ring.GroupRedundancy
}

// readGroupUsage returns an element for each group of the view's map, which may be older than the index.
func (v View) readGroupUsage() planner.Usage {
	usage := make(planner.Usage, v.Map.GetGroupCount())
	if len(usage) > 0 {
		copy(usage, v.ReadGroupUsage())
	}
	return usage
}

// listVacatedGroups returns the empty groups of the codes that are no longer safe enough, in ascending order. Groups
// are never removed, so these would otherwise lower the reported tolerance for ever.
func listVacatedGroups(placementMap *ring.Map, usage planner.Usage) (vacated []model.GroupID) {
	for group := range placementMap.Groups() {
		if usage[group.ID].Count == 0 {
			vacated = append(vacated, group.ID)
		}
	}
	if len(vacated) == 0 {
		return nil
	}
	choice, err := planner.ChooseCode(placementMap)
	return slices.DeleteFunc(vacated, func(id model.GroupID) bool {
		return err == nil && slices.Contains(choice.AdequateCodes, placementMap.GetGroup(id).Code)
	})
}

// refreshVacatedGroups completes refreshSummary. A group gains its first stripe, or loses its last, within one epoch.
func (c *Controller) refreshVacatedGroups(view View) {
	s := c.summary
	view.Map = s.placementMap
	if usage := view.readGroupUsage(); !slices.Equal(listVacatedGroups(s.placementMap, usage), s.groups.vacated) {
		c.setSummary(s.placementMap, s.plan, s.groups.plan, usage)
	}
}

// addGroups completes the result of summarizePlacement. plan is nil, or covers all groups of the map.
func (s *placementSummary) addGroups(plan *planner.SlotPlan, usage planner.Usage) {
	if s.placementMap.GetGroupCount() == 0 {
		return
	}
	s.groups = groupSummary{plan: plan, usage: usage, counts: &statusapi.GroupCounts{Total: len(usage)}}
	s.groups.vacated = listVacatedGroups(s.placementMap, usage)
	s.groups.lowest = ring.GroupRedundancy{
		SpareCount: model.MaxSlotCount, ToleratedCounts: ring.NewFullRedundancy(model.MaxSlotCount).DomainCounts,
		ToleratesZoneAndHost: true,
	}
	for group := range s.placementMap.Groups() {
		redundancy := s.placementMap.MeasureGroupRedundancy(group)
		if _, isVacated := slices.BinarySearch(s.groups.vacated, group.ID); !isVacated {
			s.recordGroupRedundancy(group, redundancy)
		}
		if plan != nil && plan.DelaysRetirement(group.ID) {
			s.groups.counts.DelayingRetirement++
		}
		// This many fragments are as far from a loss as that many replicas.
		copyCount := max(0, redundancy.SpareCount+1)
		for position, slot := range group.Slots {
			s.countHolders(slot, copyCount)
			if plan != nil {
				s.compareSlotWithPlan(slot, plan.GetOwners(group.ID)[position], copyCount)
			}
		}
	}
	s.groups.counts.ToleratedNodes = s.groups.lowest.ToleratedCounts[ring.LevelNode]
	s.groups.counts.ToleratesZoneAndHost = s.groups.lowest.ToleratesZoneAndHost
	s.sortPending()
}

func (s *placementSummary) recordGroupRedundancy(group ring.Group, redundancy ring.GroupRedundancy) {
	g, toleratedCount := &s.groups, redundancy.ToleratedCounts[ring.LevelNode]
	g.lowest.LowerTo(redundancy)
	switch {
	case redundancy.SpareCount < 0:
		g.counts.Incomplete++
		g.counts.Unreadable++
		s.unavailable = append(s.unavailable, group.Slots[0].ID)
		for _, id := range group.ListHolders() {
			s.nodes[id].unavailable++
		}
	case redundancy.SpareCount < int(group.Code.ParityCount):
		g.counts.Incomplete++
		if toleratedCount == 0 {
			s.lastCopies = append(s.lastCopies, group.Slots[0].ID)
		}
	case g.usage[group.ID].Count == 0: // It gets no stripe while it is in too few domains.
	case toleratedCount < s.placementMap.GetReplicaCount()-1,
		g.plan != nil && !g.plan.IsSpreadSufficient(group.ID, redundancy):
		g.counts.UnderSpread++
	}
}

func (s *placementSummary) compareSlotWithPlan(slot *ring.Partition, planned model.NodeID, copyCount int) {
	if slot.FindOwner(planned) != nil {
		return
	}
	move := pendingMove{partition: slot, kind: moveRestore, copyCount: copyCount}
	if s.plannedVnodes++; len(slot.Owners) > 0 && !slot.IsHolder(planned) {
		s.plannedCopies = append(s.plannedCopies, slot.ID)
		switch owner := s.placementMap.GetNode(slot.Owners[0].Node); {
		case owner.NeedsRepair() || isFullReceiver(slot, owner):
			move.kind = moveRepair
			s.repairVnodes++
		case owner.State == ring.NodeRetiring:
			move.kind = moveRetire
		default:
			move.kind = moveRebalance
		}
	}
	// As for a partition, a retirement or a rebalancing waits for a source.
	if move.kind < moveRetire || copyCount > 0 || slot.AreRemainingBlobsConfirmed(s.placementMap.GetNode) {
		s.pending = append(s.pending, move)
	}
}

// getDigest returns the count and bytes of a partition in usage, or those of a slot.
func (s *placementSummary) getDigest(usage planner.Usage, partition model.PartitionID) model.Digest {
	if partition.IsSlot() {
		group, _ := partition.LocateSlot()
		return s.groups.usage[group]
	}
	if usage == nil {
		return model.Digest{}
	}
	return usage[partition]
}

// listSourceHolders returns the nodes from which a partition can be repaired: its holders, or those of a slot's group.
func (s *placementSummary) listSourceHolders(partition model.PartitionID) []model.NodeID {
	if !partition.IsSlot() {
		return s.placementMap.GetPartition(partition).ListHolders()
	}
	group, _ := partition.LocateSlot()
	return s.placementMap.GetGroup(group).ListHolders()
}

// listSourcePartitions returns the partition, or all slots of a slot's group.
func (s *placementSummary) listSourcePartitions(partition model.PartitionID) []*ring.Partition {
	if !partition.IsSlot() {
		return []*ring.Partition{s.placementMap.GetPartition(partition)}
	}
	group, _ := partition.LocateSlot()
	return s.placementMap.GetGroup(group).Slots
}

// measureGroupBalance has only zeros if the groups have no plan.
func (s *placementSummary) measureGroupBalance() planner.Balance {
	if s.groups.plan == nil {
		return planner.Balance{Nodes: make([]planner.NodeBalance, len(s.nodes))}
	}
	return s.groups.plan.MeasureBalance(s.placementMap, s.groups.usage)
}
