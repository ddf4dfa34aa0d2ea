package indexcmd

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// MaxRecentPlacementCount bounds the maps that RecentPlacements keeps in memory.
const MaxRecentPlacementCount = 8

// Placement is what the index has of the data nodes after the entry at Index, and until the next Placement.
type Placement struct {
	Index    model.LogIndex
	Map      *ring.Map
	LogNodes *LogNodes
}

// RecentPlacements has consecutive placements, oldest first. It is immutable, and is not stored.
type RecentPlacements []Placement

// RecordEntry takes the state after the entry at index. It copies logNodes, and allocates only after a change.
func (p RecentPlacements) RecordEntry(
	index model.LogIndex, placementMap *ring.Map, logNodes *LogNodes,
) RecentPlacements {
	if last := len(p) - 1; placementMap == nil ||
		(last >= 0 && p[last].Map == placementMap && p[last].LogNodes.ChangedAt == logNodes.ChangedAt) {
		return p
	}
	kept := p[max(0, len(p)+1-MaxRecentPlacementCount):]
	return slices.Concat(kept, RecentPlacements{{Index: index, Map: placementMap, LogNodes: new(*logNodes)}})
}
