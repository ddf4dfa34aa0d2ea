package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// RevokeAllConfirmations returns the map with a new incarnation for every node. A restored map
// needs it: the disks have changed since the backup, even under processes that never restarted.
func (m *Map) RevokeAllConfirmations(format model.Format) *Map {
	next := newMapBuilder(m, m.GetEpoch()+1)
	next.environment.Format = format
	for node := range m.Nodes() {
		next.startIncarnation(next.editNode(node))
	}
	return next.Map
}

// ListOtherNodes returns the running nodes that are not holders of the partition, newest first. Any of them
// may have the blobs: an old disk that has returned, or after a restore a node that joined after the backup.
func (m *Map) ListOtherNodes(partition *Partition) []*Node {
	var nodes []*Node
	for node := range m.Nodes() {
		if node.IsRunning() && !partition.IsHolder(node.ID) {
			nodes = append(nodes, node)
		}
	}
	slices.Reverse(nodes)
	return nodes
}
