// Package ring defines the placement map: which data nodes hold each partition of the
// consistent-hash ring. It performs no I/O, and equal inputs give equal results on every node.
package ring

import (
	"iter"
	"math/bits"
	"slices"

	"photostore/internal/cluster/model"
)

const (
	// MaxReplicaCount bounds N, and the number of owners of a partition.
	MaxReplicaCount = 8
	// chunkSize is the number of partitions that a change copies together. At 65,536 partitions a
	// change of one partition copies 4 KiB of chunk pointers and 1 KiB of partition pointers.
	chunkSize = 128
)

type chunk struct {
	// version is the highest Partition.Version in the chunk.
	version model.Epoch
	// partitions is indexed by ID modulo chunkSize. It has nil between the slots of two stripe groups.
	partitions []*Partition
}

// Map is one epoch of the placement map. It is immutable and safe for concurrent use. A change
// returns a new Map that shares every unchanged chunk of partitions with the old one.
type Map struct {
	header Header
	// nodes[id-1] is the node with that ID.
	nodes []*Node
	// chunks has the partitions of the ring, and then the slots of the stripe groups.
	chunks  []*chunk
	domains *domainCache
}

// NewMap returns the map of a new cluster, at epoch 1 and without nodes.
func NewMap(partitionCount, replicaCount int) (*Map, error) {
	if partitionCount < 1 || partitionCount > model.MaxPartitionCount || bits.OnesCount(uint(partitionCount)) != 1 {
		return nil, model.Errorf(model.CodeInvalidArgument, "partition count %d is not a power of two from 1 to %d",
			partitionCount, model.MaxPartitionCount)
	}
	if err := checkReplicaCount(replicaCount); err != nil {
		return nil, err
	}
	partitions := make([]*Partition, partitionCount)
	for index := range partitions {
		partitions[index] = &Partition{ID: model.PartitionID(index)}
	}
	created := &Map{
		header: Header{Epoch: 1, PartitionCount: partitionCount, ReplicaCount: replicaCount}, domains: &domainCache{},
	}
	for group := range slices.Chunk(partitions, chunkSize) {
		created.chunks = append(created.chunks, &chunk{partitions: group})
	}
	return created, nil
}

// GetEpoch returns the version of the map.
func (m *Map) GetEpoch() model.Epoch { return m.header.Epoch }

// GetPartitionCount returns the number of partitions.
func (m *Map) GetPartitionCount() int { return m.header.PartitionCount }

// GetReplicaCount returns N.
func (m *Map) GetReplicaCount() int { return m.header.ReplicaCount }

// GetMaxNodeID returns the highest ID that has been assigned, for sizing a slice indexed by node ID.
func (m *Map) GetMaxNodeID() model.NodeID { return model.NodeID(len(m.nodes)) }

// GetNode returns the node with the given ID, or nil. It is never nil for a partition's holder.
func (m *Map) GetNode(id model.NodeID) *Node {
	if id == 0 || id > m.GetMaxNodeID() || m.nodes[id-1].State == nodeForgotten {
		return nil
	}
	return m.nodes[id-1]
}

// Nodes yields the nodes in ID order.
func (m *Map) Nodes() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, node := range m.nodes {
			if node.State != nodeForgotten && !yield(node) {
				return
			}
		}
	}
}

// SumCopiedBytes returns the total of Node.CopiedBytes, forgotten nodes included.
func (m *Map) SumCopiedBytes() (total int64) {
	for _, node := range m.nodes {
		total += node.CopiedBytes
	}
	return total
}

// FindNodeByName returns the node that holds the name now, or nil.
func (m *Map) FindNodeByName(name string) *Node {
	return m.findNode(func(node *Node) bool { return node.Name == name && node.State != NodeReplaced })
}

// FindNodeByDisk returns the node that has the given disk, or nil.
func (m *Map) FindNodeByDisk(disk model.DiskID) *Node {
	return m.findNode(func(node *Node) bool { return node.Disk == disk })
}

func (m *Map) findNode(matches func(*Node) bool) *Node {
	for node := range m.Nodes() {
		if matches(node) {
			return node
		}
	}
	return nil
}

// HasPartition reports whether id is below the partition count, or is a slot of a stripe group.
func (m *Map) HasPartition(id model.PartitionID) bool {
	if !id.IsSlot() {
		return int(id) < m.header.PartitionCount
	}
	group, slot := id.LocateSlot()
	return int(group) < m.GetGroupCount() && slot < len(m.GetGroup(group).Slots)
}

func (m *Map) countRingChunks() int { return (m.header.PartitionCount + chunkSize - 1) / chunkSize }

func (m *Map) locateChunk(id model.PartitionID) int {
	if id.IsSlot() {
		return m.countRingChunks() + int(id-model.FirstSlotPartition)/chunkSize
	}
	return int(id / chunkSize)
}

// GetPartition returns the record of a partition of the ring, or of a slot. A slot that the map lacks has no owners.
func (m *Map) GetPartition(id model.PartitionID) *Partition {
	if id.IsSlot() && !m.HasPartition(id) {
		return &Partition{ID: id}
	}
	return m.chunks[m.locateChunk(id)].partitions[id%chunkSize]
}

// LocateBlob returns the record of the partition that contains the blob.
func (m *Map) LocateBlob(id model.BlobID) *Partition {
	return m.GetPartition(id.Partition(m.header.PartitionCount))
}

// Partitions yields every partition of the ring in ID order.
func (m *Map) Partitions() iter.Seq[*Partition] {
	return yieldPartitions(m.chunks[:m.countRingChunks()])
}

// PartitionsAndSlots yields the partitions of the ring and then the slots of the stripe groups, in ID order.
func (m *Map) PartitionsAndSlots() iter.Seq[*Partition] { return yieldPartitions(m.chunks) }

func yieldPartitions(chunks []*chunk) iter.Seq[*Partition] {
	return func(yield func(*Partition) bool) {
		for _, group := range chunks {
			for _, partition := range group.partitions {
				if partition != nil && !yield(partition) {
					return
				}
			}
		}
	}
}

// PartitionsChangedSince yields the partitions and slots whose record changed after epoch, in ID order.
func (m *Map) PartitionsChangedSince(epoch model.Epoch) iter.Seq[*Partition] {
	return func(yield func(*Partition) bool) {
		for _, group := range m.chunks {
			if group.version <= epoch {
				continue
			}
			for _, partition := range group.partitions {
				if partition != nil && partition.Version > epoch && !yield(partition) {
					return
				}
			}
		}
	}
}

// mapBuilder builds the successor of a map. It copies a chunk, or the node list, at the first write.
type mapBuilder struct {
	*Map
	base           *Map
	environment    Environment
	hasCopiedNodes bool
	isChanged      bool
}

func newMapBuilder(base *Map, epoch model.Epoch) *mapBuilder {
	next := &Map{header: base.header, nodes: base.nodes, chunks: slices.Clone(base.chunks), domains: base.domains}
	next.header.Epoch = epoch
	return &mapBuilder{Map: next, base: base}
}

// putNode stores a record whose ID is at most MaxNodeID()+1.
func (b *mapBuilder) putNode(node *Node) {
	if !b.hasCopiedNodes {
		b.nodes, b.domains, b.hasCopiedNodes = slices.Clone(b.nodes), &domainCache{}, true
	}
	if node.ID > b.GetMaxNodeID() {
		b.nodes = append(b.nodes, nil)
	}
	b.nodes[node.ID-1], b.isChanged = node, true
}

// putPartition stores the record of a partition that exists, or of the next slot.
func (b *mapBuilder) putPartition(partition *Partition) {
	index := b.locateChunk(partition.ID)
	if index == len(b.chunks) {
		b.chunks = append(b.chunks, &chunk{})
	}
	group := b.chunks[index]
	if index < len(b.base.chunks) && group == b.base.chunks[index] {
		group = &chunk{version: group.version, partitions: slices.Clone(group.partitions)}
		b.chunks[index] = group
	}
	for len(group.partitions) <= int(partition.ID%chunkSize) {
		group.partitions = append(group.partitions, nil)
	}
	group.version = max(group.version, partition.Version)
	group.partitions[partition.ID%chunkSize], b.isChanged = partition, true
}

// editNode stores and returns a mutable copy of the record.
func (b *mapBuilder) editNode(node *Node) *Node {
	edited := *node
	edited.Version = b.GetEpoch()
	b.putNode(&edited)
	return &edited
}

// editPartition stores and returns a mutable copy of the record.
func (b *mapBuilder) editPartition(partition *Partition) *Partition {
	edited := *partition
	edited.Owners, edited.FormerOwners = slices.Clone(partition.Owners), slices.Clone(partition.FormerOwners)
	edited.RetainedRanges = slices.Clone(partition.RetainedRanges)
	edited.Version = b.GetEpoch()
	b.putPartition(&edited)
	return &edited
}

// startIncarnation revokes all evidence of a node that editNode returned.
func (b *mapBuilder) startIncarnation(node *Node) {
	node.Incarnation++
	if b.environment.Format >= model.Format2 {
		node.IncarnationSince = b.GetEpoch()
	}
}
