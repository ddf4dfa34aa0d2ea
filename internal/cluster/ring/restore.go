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

// IsRemoved reports whether the node is retired or replaced, so that it receives no new blob.
func (n *Node) IsRemoved() bool { return n.State == NodeRetired || n.State == NodeReplaced }

// MarkRemovedNodes returns the map with Node.WasRemovedBeforeBackup updated. isBackup is false for the map of a
// forked log, whose other branches may have had other nodes.
func (m *Map) MarkRemovedNodes(isBackup bool) *Map {
	next := newMapBuilder(m, m.GetEpoch()+1)
	for node := range m.Nodes() {
		next.editNode(node).WasRemovedBeforeBackup = isBackup && node.IsRemoved()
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
