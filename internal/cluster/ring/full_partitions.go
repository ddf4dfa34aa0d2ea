package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// ListFullPartitions returns the partitions that are Unwritable only for lack of space, and have no owner in excluded.
// They still take the blobs of the recovery log. It scans the whole map.
func (m *Map) ListFullPartitions(excluded []model.NodeID) (partitions []*Partition) {
	isFull := func(owner Owner) bool { return m.GetNode(owner.Node).Health.IsFull }
	isAbsent := func(owner Owner) bool {
		return m.GetNode(owner.Node).Health.IsDown || slices.Contains(excluded, owner.Node)
	}
	for partition := range m.Partitions() {
		if slices.ContainsFunc(partition.Owners, isFull) && !slices.ContainsFunc(partition.Owners, isAbsent) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}
