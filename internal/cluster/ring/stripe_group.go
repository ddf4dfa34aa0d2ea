package ring

import (
	"iter"
	"slices"

	"photostore/internal/cluster/model"
)

// A stripe group stores stripes of one erasure code. It has a slot for each fragment of a stripe, and a slot is a
// Partition with one owner, whose blobs are fragments. Acknowledgements, moves, confirmations, losses and the release
// of former owners therefore follow the rules of any other partition. Only the redundancy belongs to the whole group.
//
// Groups are added and never removed, and a cluster that has coded nothing has none. journal/erasure-coding.md has
// the design.

// AddGroups appends Count stripe groups, whose slots have no owners yet. It is skipped unless First is the next ID.
type AddGroups struct {
	First model.GroupID    `cbor:"1,keyasint"`
	Count int              `cbor:"2,keyasint"`
	Code  model.StripeCode `cbor:"3,keyasint"`
}

// Group is a stripe group of one map. It is immutable.
type Group struct {
	ID   model.GroupID
	Code model.StripeCode
	// Slots has Code.GetSlotCount() records.
	Slots []*Partition
}

// ListHolders returns the holders of all slots, each once.
func (g Group) ListHolders() (holders []model.NodeID) {
	for _, slot := range g.Slots {
		holders = append(holders, slot.ListHolders()...)
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// GetGroupCount returns the number of stripe groups.
func (m *Map) GetGroupCount() int {
	if len(m.chunks) == m.countRingChunks() {
		return 0
	}
	last := m.chunks[len(m.chunks)-1].partitions
	group, _ := last[len(last)-1].ID.LocateSlot()
	return int(group) + 1
}

// GetGroup requires an ID below GetGroupCount.
func (m *Map) GetGroup(id model.GroupID) Group {
	first := id.GetSlotPartition(0)
	slots := m.chunks[m.locateChunk(first)].partitions[first%chunkSize:]
	return Group{ID: id, Code: slots[0].Code, Slots: slices.Clip(slots[:slots[0].Code.GetSlotCount()])}
}

// Groups yields the stripe groups in ID order.
func (m *Map) Groups() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for id := range model.GroupID(m.GetGroupCount()) {
			if !yield(m.GetGroup(id)) {
				return
			}
		}
	}
}

// GetExpectedCopyCount returns the number of verified copies that the partition should have: N, or 1 for a slot.
func (m *Map) GetExpectedCopyCount(partition *Partition) int {
	if partition.ID.IsSlot() {
		return 1
	}
	return m.GetReplicaCount()
}

// CountMinNodes returns the fewest nodes on which stripes of the code survive the loss of as many nodes as replicaCount
// replicas do. isPossible is false if no number suffices.
func CountMinNodes(code model.StripeCode, replicaCount int) (nodeCount int, isPossible bool) {
	slotsPerNode := int(code.ParityCount) / max(1, replicaCount-1)
	if slotsPerNode == 0 {
		return 0, false
	}
	return (code.GetSlotCount() + slotsPerNode - 1) / slotsPerNode, true
}

// checkStripeTolerance returns an error if the stored stripes, on the present members, would survive the loss of fewer
// nodes than replicaCount replicas.
func (b *mapBuilder) checkStripeTolerance(replicaCount int) error {
	memberCount := b.countNodes((*Node).IsMember)
	for group := range b.Groups() {
		minCount, isPossible := CountMinNodes(group.Code, replicaCount)
		switch {
		case (isPossible && memberCount >= minCount) || b.isGroupEmpty(group):
		case isPossible:
			return model.Errorf(model.CodeInvalidRequest,
				"the objects in the erasure code %s need %d data nodes to be as safe as %d replicas, "+
					"and the cluster would have %d: add nodes first", group.Code, minCount, replicaCount, memberCount)
		default:
			return model.Errorf(model.CodeInvalidRequest,
				"the objects in the erasure code %s cannot be as safe as %d replicas: copy them to STANDARD first",
				group.Code, replicaCount)
		}
	}
	return nil
}

func (b *mapBuilder) isGroupEmpty(group Group) bool {
	isEmpty := b.environment.IsPartitionEmpty
	return isEmpty != nil && !slices.ContainsFunc(group.Slots, func(slot *Partition) bool { return !isEmpty(slot.ID) })
}

func (b *mapBuilder) addGroups(change *AddGroups) error {
	if err := change.Code.Validate(); err != nil {
		return err
	}
	if int(change.First) != b.GetGroupCount() {
		return nil
	}
	if room := model.MaxGroupCount - b.GetGroupCount(); change.Count < 1 || change.Count > room {
		return model.Errorf(model.CodeInvalidArgument, "the count of new stripe groups is %d, expected 1 to %d",
			change.Count, room)
	}
	for id := change.First; id < change.First+model.GroupID(change.Count); id++ {
		b.appendGroup(id, change.Code)
	}
	return nil
}

// appendGroup requires the next ID and a valid code.
func (b *mapBuilder) appendGroup(id model.GroupID, code model.StripeCode) {
	for slot := range code.GetSlotCount() {
		b.putPartition(&Partition{ID: id.GetSlotPartition(slot), Code: code, Version: b.GetEpoch()})
	}
}

// prepareSlot adds the group of a received record if that is the first slot of the next group. The other slots follow.
func (b *mapBuilder) prepareSlot(partition *Partition) {
	next := model.GroupID(b.GetGroupCount())
	if partition.ID == next.GetSlotPartition(0) && next < model.MaxGroupCount && partition.Code.Validate() == nil {
		b.appendGroup(next, partition.Code)
	}
}
