package model

import "fmt"

const (
	// MaxSlotCount bounds the fragments of a stripe.
	MaxSlotCount = 12
	// MaxGroupCount bounds the stripe groups of a cluster.
	MaxGroupCount = 1 << 17
	// GroupStride is the distance between the partition IDs of equal slots in consecutive stripe groups.
	GroupStride = 16
	// FirstSlotPartition is slot 0 of stripe group 0. It follows every partition of the ring.
	FirstSlotPartition PartitionID = MaxPartitionCount
)

// StripeCode is a Reed-Solomon code. Any DataCount of a stripe's fragments give all others.
type StripeCode struct {
	_                      struct{} `cbor:",toarray"`
	DataCount, ParityCount uint8
}

// GetSlotCount returns the number of a stripe's fragments.
func (c StripeCode) GetSlotCount() int { return int(c.DataCount) + int(c.ParityCount) }

// GetOverhead returns the raw bytes for each coded byte.
func (c StripeCode) GetOverhead() float64 { return float64(c.GetSlotCount()) / float64(c.DataCount) }

func (c StripeCode) String() string { return fmt.Sprintf("%d+%d", c.DataCount, c.ParityCount) }

// Validate returns an error with CodeInvalidArgument unless a stripe group may have the code.
func (c StripeCode) Validate() error {
	if c.DataCount == 0 || c.ParityCount == 0 || c.GetSlotCount() > MaxSlotCount {
		return Errorf(CodeInvalidArgument, "the code %s needs data and parity, and at most %d fragments",
			c, MaxSlotCount)
	}
	return nil
}

// GroupID numbers the stripe groups from zero. A group has one partition, a slot, for each fragment of its stripes.
type GroupID uint32

// GetSlotPartition returns the partition of one of the group's slots.
func (g GroupID) GetSlotPartition(slot int) PartitionID {
	return FirstSlotPartition + PartitionID(int(g)*GroupStride+slot)
}

// IsSlot reports whether the partition belongs to a stripe group, and not to the ring.
func (p PartitionID) IsSlot() bool { return p >= FirstSlotPartition }

// LocateSlot reverses GroupID.GetSlotPartition. It requires IsSlot.
func (p PartitionID) LocateSlot() (group GroupID, slot int) {
	return GroupID((p - FirstSlotPartition) / GroupStride), int(p % GroupStride)
}
