package logchain

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/lognodes"
)

// ListDoubtfulNodes returns the sorted names of the silent nodes of placementMap, or nil if a restore tolerates them.
//
// The log can leave lost log nodes without telling them, and only the nodes that were up then know of it. So every
// silent node counts, also one that the map has as dead. See journal/end-of-the-log.md for what remains undetected.
func ListDoubtfulNodes(placementMap *ring.Map, hasAnswered func(model.DiskID) bool) (names []string) {
	if lognodes.IsSilenceTolerated(placementMap, func(disk model.DiskID) bool { return !hasAnswered(disk) }) {
		return nil
	}
	for node := range placementMap.Nodes() {
		if !node.IsRemoved() && !hasAnswered(node.Disk) {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}
