package planner

import (
	"sort"

	"photostore/internal/cluster/ring"
)

// spaceUnit bytes are the unit of ComputeUsableBytes, in which a float64 sums an exabyte exactly.
const spaceUnit = 1 << 10

// ComputeUsableBytes returns how many of the nodes' bytes replicas can fill within the failure domains.
// It needs at least N nodes of placementMap.
func ComputeUsableBytes(placementMap *ring.Map, nodes []*ring.Node, getBytes func(*ring.Node) int64) int64 {
	replicaCount := countPlannedOwners(placementMap, nodes)
	root, limits, total := newReplicaTopology(placementMap, nodes, replicaCount).root, make([]float64, len(nodes)), 0
	for index, node := range nodes {
		limits[index] = float64(getBytes(node) / spaceUnit)
		total += int(limits[index])
	}
	replicaSize := sort.Search(total, func(size int) bool {
		return root.computeCapacity(float64(size+1), limits) < float64(replicaCount*(size+1))
	})
	return int64(replicaCount*replicaSize) * spaceUnit
}
