package index

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// GetLogNodes returns the log nodes as of appliedIndex, without a lock or a read. The caller must not modify them.
func (x *Index) GetLogNodes() (logNodes *indexcmd.LogNodes, appliedIndex model.LogIndex) {
	state := x.state.Load()
	return &state.LogNodes, state.Position.Index
}

// ListRecentPlacements returns the last changes of the placement map and the log nodes, without a lock or a read.
func (x *Index) ListRecentPlacements() indexcmd.RecentPlacements {
	return x.state.Load().RecentPlacements
}
