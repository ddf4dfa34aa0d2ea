package controller

import (
	"fmt"
	"slices"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// The status warns when less than these fractions of the usable space, or of one disk, are free.
const (
	minFreeFraction     = 0.15
	minNodeFreeFraction = 0.10
)

func measureSpace(placementMap *ring.Map, fleet fleetReport) (space statusapi.Space) {
	getCapacityBytes := func(node *ring.Node) int64 { return fleet.observations[node.ID].report.CapacityBytes }
	getFreeBytes := func(node *ring.Node) int64 {
		if node.Health.IsFull {
			return 0
		}
		return fleet.observations[node.ID].report.FreeBytes
	}
	members := slices.DeleteFunc(planner.ListMembers(placementMap),
		func(node *ring.Node) bool { return getCapacityBytes(node) == 0 })
	if len(members) < placementMap.GetReplicaCount() {
		return space
	}
	space.UsableBytes = planner.ComputeUsableBytes(placementMap, members, getCapacityBytes)
	space.FreeBytes = planner.ComputeUsableBytes(placementMap, members, getFreeBytes)
	for _, node := range members {
		space.UnusableBytes += getCapacityBytes(node)
	}
	space.UnusableBytes = max(0, space.UnusableBytes-space.UsableBytes)
	return space
}

func isNearlyFull(node statusapi.DataNodeStatus) bool {
	return !node.IsRetiring && !hasFailed(node) &&
		float64(node.FreeBytes) < minNodeFreeFraction*float64(node.CapacityBytes)
}

func adviseOnSpace(status *statusapi.Status) (all []statusapi.Advice) {
	if count := status.Movement.SpaceWaitCount; count > 0 {
		all = append(all, statusapi.Advice{
			Problem: fmt.Sprintf("%d partitions are not repaired or moved, because their copies would take the last "+
				"%.0f%% of a disk, which is kept for uploads", count, 100*minNodeFreeFraction),
			Remedy: "start the data nodes that are down, add data nodes, or delete objects", DelaysMoves: true,
		})
	}
	space := status.Space
	if float64(space.FreeBytes) >= minFreeFraction*float64(space.UsableBytes) {
		return all
	}
	advice := statusapi.Advice{
		Problem: fmt.Sprintf("the usable space is %.0f%% full", space.GetUsedPercent()), Remedy: "add data nodes",
	}
	if space.UnusableBytes > space.FreeBytes {
		advice.Remedy += " to the smaller zones, racks or hosts, or in a new one"
	}
	return append(all, advice)
}
