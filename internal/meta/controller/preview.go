package controller

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// PreviewChange returns what would move after the change, or the error that would refuse it.
func (c *Controller) PreviewChange(view View, change *ring.Change) (*statusapi.Preview, error) {
	groupUsage := view.readGroupUsage()
	placementMap, err := view.Map.Apply(change, ring.Environment{
		Format: view.State.Format, IsCollectionOff: !view.Settings.CollectionEnabled,
		IsPartitionEmpty: func(partition model.PartitionID) bool {
			group, _ := partition.LocateSlot()
			return partition.IsSlot() && groupUsage[group].Count == 0
		},
	})
	if err != nil {
		return nil, err
	}
	if err := planner.CheckStoredCodes(view.Map, placementMap, groupUsage); err != nil {
		return nil, err
	}
	usage := view.ReadUsage()
	plan := planner.ComputePlan(placementMap, usage)
	if plan == nil {
		return nil, model.Errorf(model.CodeInvalidRequest,
			"the cluster would have fewer than %d data nodes: add a node first",
			placementMap.GetReplicaCount())
	}
	s, fleet := summarizePlacement(placementMap, plan), c.detector.buildFleetReport(view.Map)
	s.addGroups(planner.ComputeSlotPlan(placementMap, groupUsage), groupUsage)
	balance, vnodesAfter := plan.MeasureBalance(placementMap, usage), make([]int, len(s.nodes))
	for partition := range placementMap.Partitions() {
		for _, id := range plan.GetOwners(partition.ID) {
			vnodesAfter[id]++
		}
	}
	slotCount := 0
	for group := range placementMap.Groups() {
		for _, id := range s.groups.plan.GetOwners(group.ID) {
			vnodesAfter[id]++
			slotCount++
		}
	}
	for id, coded := range s.measureGroupBalance().Nodes {
		balance.Nodes[id].Bytes += coded.Bytes
	}
	replicaCount := max(view.Map.GetTargetReplicaCount(), placementMap.GetTargetReplicaCount())
	preview := &statusapi.Preview{
		MovedVnodes: s.plannedVnodes, TotalVnodes: placementMap.GetPartitionCount()*replicaCount + slotCount,
		MovedBytes: s.sumBytes(usage, s.plannedCopies), Nodes: []statusapi.NodePreview{},
	}
	if replicaCount > view.Map.GetTargetReplicaCount() {
		preview.Shortage = s.explainReplicaShortage(fleet, usage)
	}
	for node := range placementMap.Nodes() {
		if before, after := s.nodes[node.ID].owned, vnodesAfter[node.ID]; before != after {
			preview.Nodes = append(preview.Nodes, statusapi.NodePreview{
				Name:          node.Name,
				VnodesBefore:  before,
				VnodesAfter:   after,
				BytesAfter:    balance.Nodes[node.ID].Bytes,
				CapacityBytes: fleet.observations[node.ID].report.CapacityBytes,
			})
		}
	}
	return preview, nil
}
