package ring

import (
	"cmp"
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
)

// Header holds the properties of a whole map.
type Header struct {
	Epoch          model.Epoch `cbor:"1,keyasint"`
	PartitionCount int         `cbor:"2,keyasint"`
	ReplicaCount   int         `cbor:"3,keyasint"`
	// TargetReplicaCount is zero unless it exceeds ReplicaCount, which needs format 5.
	TargetReplicaCount int `cbor:"810,keyasint,omitempty"`
}

// Delta holds the records that changed after epoch Since, in ID order. Records are replaced and
// never removed, so a store persists a map by overwriting the header and the rows of each Delta,
// and loads it by passing all rows to LoadMap. The records are shared with maps and immutable.
type Delta struct {
	Header Header `cbor:"1,keyasint"`
	// Since is zero if the delta holds the whole map.
	Since      model.Epoch  `cbor:"2,keyasint,omitempty"`
	Nodes      []*Node      `cbor:"3,keyasint,omitempty"`
	Partitions []*Partition `cbor:"4,keyasint,omitempty"`
}

// DeltaSince returns what a holder of the map at epoch lacks. Epoch zero gives the whole map.
func (m *Map) DeltaSince(epoch model.Epoch) *Delta {
	delta := &Delta{Header: m.header, Since: epoch, Partitions: slices.Collect(m.PartitionsChangedSince(epoch))}
	for _, node := range m.nodes {
		if node.Version > epoch {
			delta.Nodes = append(delta.Nodes, node)
		}
	}
	return delta
}

// LoadMap returns the map that a delta since epoch zero describes.
func LoadMap(delta *Delta) (*Map, error) {
	if delta.Since != 0 {
		return nil, fmt.Errorf("load the placement map from a delta since epoch %d: expected epoch 0", delta.Since)
	}
	empty, err := NewMap(delta.Header.PartitionCount, delta.Header.ReplicaCount)
	if err != nil {
		return nil, err
	}
	return empty.ApplyDelta(delta)
}

// ApplyDelta returns the map at the delta's epoch, or m itself if m is at least as new.
// The delta must belong to the same cluster and lineage as m.
func (m *Map) ApplyDelta(delta *Delta) (*Map, error) {
	targetCount := cmp.Or(delta.Header.TargetReplicaCount, delta.Header.ReplicaCount)
	isHeaderValid := delta.Header.PartitionCount == m.GetPartitionCount() && targetCount >= delta.Header.ReplicaCount &&
		checkReplicaCount(delta.Header.ReplicaCount) == nil && checkReplicaCount(targetCount) == nil
	if delta.Since > m.GetEpoch() || !isHeaderValid {
		return nil, fmt.Errorf("delta %+v since epoch %d does not follow placement map %+v",
			delta.Header, delta.Since, m.header)
	}
	if delta.Header.Epoch <= m.GetEpoch() {
		return m, nil
	}
	next := newMapBuilder(m, delta.Header.Epoch)
	next.putReplicaCounts(delta.Header.ReplicaCount, targetCount)
	for _, node := range delta.Nodes {
		if node == nil || node.ID == 0 || node.ID > next.GetMaxNodeID()+1 {
			return nil, fmt.Errorf("delta to epoch %d lacks node %d", next.GetEpoch(), next.GetMaxNodeID()+1)
		}
		next.putNode(node)
	}
	for _, partition := range delta.Partitions {
		if partition != nil && partition.ID.IsSlot() {
			next.prepareSlot(partition)
		}
		if partition == nil || !next.isPartitionValid(partition) {
			return nil, fmt.Errorf("delta to epoch %d has the invalid partition record %+v", next.GetEpoch(), partition)
		}
		next.putPartition(partition)
	}
	return next.build(), nil
}

// isPartitionValid reports whether a received record names only partitions and nodes of this map.
func (m *Map) isPartitionValid(partition *Partition) bool {
	isUnknown := func(id model.NodeID) bool { return m.GetNode(id) == nil }
	isOfOtherNode := func(retained CopyRange) bool { return !partition.IsHolder(retained.Node) }
	maxOwnerCount := MaxReplicaCount
	if partition.ID.IsSlot() {
		maxOwnerCount = 1
	}
	return m.HasPartition(partition.ID) && partition.Code == m.GetPartition(partition.ID).Code &&
		len(partition.Owners) <= maxOwnerCount &&
		!slices.ContainsFunc(partition.ListHolders(), isUnknown) &&
		!slices.ContainsFunc(partition.RetainedRanges, isOfOtherNode)
}
