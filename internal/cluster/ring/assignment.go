package ring

import (
	"iter"
	"slices"

	"photostore/internal/cluster/model"
)

// Duty is what a data node has to do about a partition. The values travel between nodes.
type Duty uint8

// The duties.
const (
	// DutyNone means that the node is no holder. Its copies are garbage once invariant I5 allows.
	DutyNone Duty = iota
	// DutyRetain is a former owner's: keep the copies and serve reads.
	DutyRetain
	// DutyDeferred is a substitute's: take writes, and do not backfill yet.
	DutyDeferred
	// DutyBackfill is an unconfirmed owner's: pull what is missing, then confirm.
	DutyBackfill
	// DutyConfirmed is a confirmed owner's.
	DutyConfirmed
)

// AssignedPartition is one entry of an Assignment.
type AssignedPartition struct {
	_         struct{} `cbor:",toarray"`
	Partition model.PartitionID
	Duty      Duty
	// Since is Owner.Since, or zero for a former owner.
	Since model.Epoch
	// IsRepair marks a DutyBackfill of a partition that lacks a live copy. It precedes rebalancing.
	IsRepair bool
}

// Assignment is the part of the map that concerns one data node. It schedules work; a deletion
// or a confirmation rests on a linearizable read of the partition's record.
type Assignment struct {
	Header Header `cbor:"1,keyasint"`
	Node   Node   `cbor:"2,keyasint"`
	// Partitions has every duty other than DutyNone, in partition order.
	Partitions []AssignedPartition `cbor:"3,keyasint,omitempty"`
	// Verifications has the partitions with a Partition.GetVerificationEpoch, and that epoch, in partition order.
	Verifications []Confirmation `cbor:"4,keyasint,omitempty"`
}

// BuildAssignment returns the assignment of a node of this map. candidates is m.PartitionsAndSlots(),
// or a subsequence of it that includes every partition that the node holds.
func (m *Map) BuildAssignment(node *Node, candidates iter.Seq[*Partition]) *Assignment {
	assignment := &Assignment{Header: m.header, Node: *node}
	for partition := range candidates {
		if partition.IsHolder(node.ID) {
			assignment.Partitions = append(assignment.Partitions, m.GetAssignedPartition(partition, node.ID))
		}
		if epoch := partition.GetVerificationEpoch(node.ID); epoch != 0 {
			assignment.Verifications = append(assignment.Verifications,
				Confirmation{Partition: partition.ID, Epoch: epoch})
		}
	}
	return assignment
}

// GetAssignedPartition returns the node's duty in one partition.
func (m *Map) GetAssignedPartition(partition *Partition, node model.NodeID) AssignedPartition {
	assigned := AssignedPartition{Partition: partition.ID}
	owner := partition.FindOwner(node)
	if owner == nil {
		if slices.Contains(partition.FormerOwners, node) {
			assigned.Duty = DutyRetain
		}
		return assigned
	}
	assigned.Since = owner.Since
	switch {
	case m.IsConfirmed(*owner):
		assigned.Duty = DutyConfirmed
	case owner.SubstituteFor != 0:
		assigned.Duty = DutyDeferred
	default:
		assigned.Duty = DutyBackfill
		assigned.IsRepair = m.MeasureRedundancy(partition).CopyCount < m.GetExpectedCopyCount(partition)
	}
	return assigned
}
