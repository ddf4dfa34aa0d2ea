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
			case node.NeedsRepair() || isDead[holder]:
				isRepairStarted = true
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
