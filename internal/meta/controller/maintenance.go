package controller

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// listLastCopyRepairs returns the changes that start the repair of each partition that has one verified copy while a
// holder is down for maintenance. One of its nodes that are down becomes dead, if possible one without a maintenance.
func (s *placementSummary) listLastCopyRepairs(clusterTime time.Time) (changes []ring.HealthChange) {
	isDead := map[model.NodeID]bool{}
	for _, id := range s.lastCopies {
		var planned, unplanned []*ring.Node
		isRepairStarted := false
		for _, holder := range s.listSourceHolders(id) {
			switch node := s.placementMap.GetNode(holder); {
			case isDead[holder]:
				isRepairStarted = true
			case node.NeedsRepair():
				// A former owner stays a holder after its repair for as long as any owner is down.
				isRepairStarted = isRepairStarted || s.awaitsSuccessor(id, holder) ||
					!s.needsSecondCopy(s.placementMap.GetPartition(id), 1)
			case node.Health.IsDown && node.IsInMaintenance(clusterTime):
				planned = append(planned, node)
			case node.Health.IsDown:
				unplanned = append(unplanned, node)
			}
		}
		// With a single node down, the other copies are only being verified.
		if down := slices.Concat(unplanned, planned); !isRepairStarted && len(planned) > 0 && len(down) > 1 {
			change := ring.HealthChange{Node: down[0].ID, Incarnation: down[0].Incarnation, Health: down[0].Health}
			change.Health.IsDead, isDead[change.Node] = true, true
			changes = append(changes, change)
		}
	}
	return changes
}

// awaitsSuccessor reports whether the node is an owner, or has a substitute, in one of listSourcePartitions.
func (s *placementSummary) awaitsSuccessor(partition model.PartitionID, node model.NodeID) bool {
	return slices.ContainsFunc(s.listSourcePartitions(partition), func(source *ring.Partition) bool {
		return slices.ContainsFunc(source.Owners,
			func(owner ring.Owner) bool { return owner.Node == node || owner.SubstituteFor == node })
	})
}
