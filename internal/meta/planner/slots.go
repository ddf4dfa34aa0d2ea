package planner

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// SlotPlan is the intended owner of every slot of the stripe groups. It is immutable.
//
// The groups of one code are planned like the partitions of a ring that has as many replicas as the code has slots.
// Each code and the ring give every member its share, so their sum is even too.
type SlotPlan struct {
	codePlans []*codePlan
	// groups is indexed by group ID.
	groups []plannedGroup
}

// codePlan is a Plan whose partition number i stands for groupIDs[i].
type codePlan struct {
	*Plan
	code     model.StripeCode
	groupIDs []model.GroupID
	// retainedIDs are the result of listRetainedNodes.
	retainedIDs []model.NodeID
	// unreachable are the tolerances of the replicas that the code would lack even if no node were dead.
	unreachable []tolerance
}

type plannedGroup struct {
	owners     []model.NodeID
	redundancy ring.GroupRedundancy
	codePlan   *codePlan
}

// ComputeSlotPlan returns nil if the map has no stripe group, or fewer than N members. usage is indexed by group ID,
// and describes a mean slot.
func ComputeSlotPlan(placementMap *ring.Map, usage Usage) *SlotPlan {
	nodes := ListMembers(placementMap)
	if placementMap.GetGroupCount() == 0 || len(nodes) < placementMap.GetReplicaCount() {
		return nil
	}
	result := &SlotPlan{groups: make([]plannedGroup, placementMap.GetGroupCount())}
	for group := range placementMap.Groups() {
		index := slices.IndexFunc(result.codePlans, func(p *codePlan) bool { return p.code == group.Code })
		if index < 0 {
			index, result.codePlans = len(result.codePlans), append(result.codePlans, &codePlan{code: group.Code})
		}
		result.codePlans[index].groupIDs = append(result.codePlans[index].groupIDs, group.ID)
	}
	for _, p := range result.codePlans {
		input := layoutInput{placementMap: placementMap, usage: p.selectUsage(usage)}
		for number, id := range p.groupIDs {
			group := placementMap.GetGroup(id)
			input.partitions = append(input.partitions, mergeSlots(group, model.PartitionID(number)))
			input.slotRecords = append(input.slotRecords, group.Slots...)
		}
		p.retainedIDs = p.listRetainedNodes(placementMap, usage)
		domains := newSlotTopology(placementMap, addNodes(placementMap, nodes, p.retainedIDs), p.code)
		p.Plan = computeLayout(input, domains)
		p.unreachable = listUnmetTolerances(placementMap, listActiveNodes(placementMap), p.code)
		redundancy := p.topology.computeGroupRedundancy(p.code)
		for number, id := range p.groupIDs {
			owners := p.GetOwners(model.PartitionID(number))
			matchSlots(placementMap, placementMap.GetGroup(id), owners)
			result.groups[id] = plannedGroup{owners: owners, redundancy: redundancy, codePlan: p}
		}
	}
	return result
}

// listRetainedNodes returns the retiring nodes that keep their slots of the code, because its stripes would be less
// safe than replicas without them. That lasts until they have been rewritten into a code for the remaining nodes.
func (p *codePlan) listRetainedNodes(placementMap *ring.Map, usage Usage) (ids []model.NodeID) {
	members := ListMembers(placementMap)
	for node := range placementMap.Nodes() {
		if node.State == ring.NodeRetiring && !node.NeedsRepair() && !slices.Contains(members, node) {
			ids = append(ids, node.ID)
		}
	}
	hasStripes := func(slot model.Digest) bool { return slot.Count > 0 }
	if len(ids) == 0 || len(members) == 0 || !slices.ContainsFunc(p.selectUsage(usage), hasStripes) {
		return nil
	}
	unmet := listUnmetTolerances(placementMap, members, p.code)
	if len(unmet) == 0 {
		return nil
	}
	if choice, err := ChooseCode(placementMap); err != nil || slices.Contains(choice.AdequateCodes, p.code) {
		return nil
	}
	with := newSlotTopology(placementMap, addNodes(placementMap, members, ids), p.code).computeGroupRedundancy(p.code)
	without := newSlotTopology(placementMap, members, p.code).computeGroupRedundancy(p.code)
	if findWeakenedTolerance(unmet, with, without) == nil {
		return nil
	}
	return ids
}

// addNodes leaves nodes unchanged.
func addNodes(placementMap *ring.Map, nodes []*ring.Node, ids []model.NodeID) []*ring.Node {
	nodes = slices.Clip(nodes)
	for _, id := range ids {
		nodes = append(nodes, placementMap.GetNode(id))
	}
	return nodes
}

// HasOutdatedRetention reports whether a new plan would leave slots on other retiring nodes than this one, which may
// be nil. The arguments are as for ComputeSlotPlan.
func (p *SlotPlan) HasOutdatedRetention(placementMap *ring.Map, usage Usage) bool {
	return p != nil && slices.ContainsFunc(p.codePlans, func(planned *codePlan) bool {
		return !slices.Equal(planned.retainedIDs, planned.listRetainedNodes(placementMap, usage))
	})
}

// DelaysRetirement reports whether the group keeps its retiring nodes until the stripes of its code are rewritten.
func (p *SlotPlan) DelaysRetirement(group model.GroupID) bool {
	return len(p.groups[group].codePlan.retainedIDs) > 0
}

func (p *codePlan) selectUsage(usage Usage) (selected Usage) {
	if usage == nil {
		return nil
	}
	for _, id := range p.groupIDs {
		selected = append(selected, usage[id])
	}
	return selected
}

// mergeSlots returns a partition that has the holders of all slots. The owner of a slot without one has node ID zero.
func mergeSlots(group ring.Group, number model.PartitionID) *ring.Partition {
	merged := &ring.Partition{ID: number, Owners: make([]ring.Owner, len(group.Slots))}
	for position, slot := range group.Slots {
		copy(merged.Owners[position:position+1], slot.Owners)
		merged.FormerOwners = append(merged.FormerOwners, slot.FormerOwners...)
	}
	return merged
}

// matchSlots orders the group's planned owners by slot. Unlike replicas, slots differ in their content.
//
// A node keeps the slot that it owns, or else gets back one that it has owned. Any other slot stays in the narrowest
// domain that has a new owner. A domain then only gains or only loses slots, so it respects the larger of its old and
// its new count in whichever order the moves end.
func matchSlots(placementMap *ring.Map, group ring.Group, owners []model.NodeID) {
	unmatched := slices.Clone(owners)
	clear(owners)
	matchRemaining := func(isMatch func(slot *ring.Partition, id model.NodeID) bool) {
		for position, slot := range group.Slots {
			if owners[position] != 0 {
				continue
			}
			index := slices.IndexFunc(unmatched, func(id model.NodeID) bool { return isMatch(slot, id) })
			if index >= 0 {
				owners[position] = unmatched[index]
				unmatched = slices.Delete(unmatched, index, index+1)
			}
		}
	}
	matchRemaining(func(slot *ring.Partition, id model.NodeID) bool { return slot.FindOwner(id) != nil })
	matchRemaining((*ring.Partition).IsHolder)
	for _, level := range []ring.Level{ring.LevelHost, ring.LevelRack, ring.LevelZone} {
		matchRemaining(func(slot *ring.Partition, id model.NodeID) bool {
			return len(slot.Owners) > 0 &&
				placementMap.GetDomainPath(slot.Owners[0].Node)[level] == placementMap.GetDomainPath(id)[level]
		})
	}
	matchRemaining(func(*ring.Partition, model.NodeID) bool { return true })
}

// GetGroupCount returns the number of groups that the plan covers.
func (p *SlotPlan) GetGroupCount() int { return len(p.groups) }

// GetOwners returns the intended owner of each of the group's slots. A node has several only if a domain has too
// few nodes.
func (p *SlotPlan) GetOwners(group model.GroupID) []model.NodeID { return p.groups[group].owners }

// GetRedundancy returns the least redundancy that the group has once its intended owners have confirmed.
func (p *SlotPlan) GetRedundancy(group model.GroupID) ring.GroupRedundancy {
	return p.groups[group].redundancy
}

// IsSpreadSufficient reports whether a measured redundancy of the group is as planned. A plan may fall short of the
// replicas because of dead nodes, but not because the group's code does not suit the cluster.
func (p *SlotPlan) IsSpreadSufficient(group model.GroupID, measured ring.GroupRedundancy) bool {
	return measured.IsAtLeast(p.GetRedundancy(group)) && !slices.ContainsFunc(p.groups[group].codePlan.unreachable,
		func(required tolerance) bool { return !required.isMetBy(measured) })
}

// GetTarget returns the node's ideal number of slots.
func (p *SlotPlan) GetTarget(node model.NodeID) (target float64) {
	for _, codePlan := range p.codePlans {
		target += codePlan.GetTarget(node)
	}
	return target
}

// MeasureBalance sums the balances of all codes, and has their largest drift. Its arguments are as for ComputeSlotPlan.
func (p *SlotPlan) MeasureBalance(placementMap *ring.Map, usage Usage) Balance {
	total := Balance{Nodes: make([]NodeBalance, placementMap.GetMaxNodeID()+1)}
	for _, codePlan := range p.codePlans {
		balance := codePlan.MeasureBalance(placementMap, codePlan.selectUsage(usage))
		for id, node := range balance.Nodes {
			total.Nodes[id].Bytes += node.Bytes
			total.Nodes[id].ShareBytes += node.ShareBytes
		}
		total.TotalBytes, total.Drift = total.TotalBytes+balance.TotalBytes, max(total.Drift, balance.Drift)
		total.HasEnoughBlobs = total.HasEnoughBlobs || balance.HasEnoughBlobs
	}
	return total
}
