package logchain

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// minDomainCount is the number of failure domains from which a restore tolerates the loss of one.
	minDomainCount = 3
	// nodesPerExtraFailure tolerates one more silent node for each so many nodes, as a wide set of log nodes does.
	nodesPerExtraFailure = 9
)

// ListDoubtfulNodes returns the sorted names of the silent nodes of placementMap, or nil if a restore tolerates them.
//
// The log can leave lost log nodes without telling them, and only the nodes that were up then know of it. So every
// silent node counts, also one that the map has as dead. See journal/end-of-the-log.md for what remains undetected.
func ListDoubtfulNodes(placementMap *ring.Map, hasAnswered func(model.DiskID) bool) (names []string) {
	nodes := slices.DeleteFunc(slices.Collect(placementMap.Nodes()), (*ring.Node).IsRemoved)
	silent := slices.DeleteFunc(slices.Clone(nodes), func(node *ring.Node) bool { return hasAnswered(node.Disk) })
	if len(silent) < placementMap.GetReplicaCount() {
		return nil
	}
	for level := range ring.LevelCount {
		silentCounts, largestCount := map[ring.DomainID]int{}, 0
		for _, node := range nodes {
			domain := placementMap.GetDomainPath(node.ID)[level]
			count := silentCounts[domain]
			if !hasAnswered(node.Disk) {
				count++
			}
			silentCounts[domain], largestCount = count, max(largestCount, count)
		}
		if len(silentCounts) >= minDomainCount && len(silent)-largestCount <= len(nodes)/nodesPerExtraFailure {
			return nil
		}
	}
	for _, node := range silent {
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return names
}
