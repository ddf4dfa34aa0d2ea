package model

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

const (
	// MinCodedSize is the size from which a blob may enter a stripe. Smaller ones have most of the reads and few of the
	// bytes, and a degraded read takes a seek on many disks.
	MinCodedSize = 256 << 10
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

// fragmentBit is the highest bit of a fragment's ID. No generation reaches it.
const fragmentBit = 1 << 31

// NewStripeID returns the ID of a stripe, which is that of its fragment in slot 0. A fragment's ID has the generation
// with fragmentBit, the number of its slot among those of all groups, and random, which must be uniformly random.
func NewStripeID(generation Generation, group GroupID, random [8]byte) BlobID {
	id := FirstBlobID(generation | fragmentBit)
	binary.BigEndian.PutUint32(id[4:], uint32(group)*GroupStride)
	copy(id[8:], random[:])
	return id
}

// IsFragment reports whether the ID belongs to a stripe.
func (id BlobID) IsFragment() bool { return binary.BigEndian.Uint32(id[:])&fragmentBit != 0 }

// GetSlotPartition returns the slot of a fragment.
func (id BlobID) GetSlotPartition() PartitionID {
	return FirstSlotPartition + PartitionID(binary.BigEndian.Uint32(id[4:])%(MaxGroupCount*GroupStride))
}

// GetGroup returns the stripe group of a fragment.
func (id BlobID) GetGroup() GroupID {
	group, _ := id.GetSlotPartition().LocateSlot()
	return group
}

// GetStripeID returns the ID of a fragment's stripe.
func (id BlobID) GetStripeID() BlobID {
	return NewStripeID(id.GetGeneration(), id.GetGroup(), [8]byte(id[8:]))
}

// Stripe describes whole blobs and their parity. It is immutable.
//
// Shard i is member i, padded with zeros to the size of the largest, and the parity follows the code's data shards.
// A shard is stored as a fragment without that padding, and a shard without a member is not stored at all.
type Stripe struct {
	_    struct{} `cbor:",toarray"`
	ID   BlobID
	Code StripeCode
	// Members has 1 to Code.DataCount blobs, and ParityCRCs has Code.ParityCount checksums.
	Members    []BlobRef
	ParityCRCs []uint32
}

// Validate returns an error with CodeInvalidArgument unless the other methods may be called.
func (s *Stripe) Validate() error {
	if err := s.Code.Validate(); err != nil {
		return err
	}
	if s.ID != s.ID.GetStripeID() {
		return Errorf(CodeInvalidArgument, "%s is not the ID of a stripe", s.ID)
	}
	if len(s.Members) == 0 || len(s.Members) > int(s.Code.DataCount) || len(s.ParityCRCs) != int(s.Code.ParityCount) {
		return Errorf(CodeInvalidArgument, "stripe %s has %d members and %d parity fragments, but the code %s",
			s.ID, len(s.Members), len(s.ParityCRCs), s.Code)
	}
	for shard, member := range s.Members {
		if member.Size == 0 || member.Size > MaxBlobSize || member.ID.IsFragment() || s.FindMember(member.ID) != shard {
			return Errorf(CodeInvalidArgument, "member %s of stripe %s is a fragment, is repeated, or has %d bytes",
				member.ID, s.ID, member.Size)
		}
	}
	return nil
}

// FindMember returns the shard of a blob, or -1.
func (s *Stripe) FindMember(id BlobID) int {
	return slices.IndexFunc(s.Members, func(member BlobRef) bool { return member.ID == id })
}

// GetShardSize returns the size of the largest member, which is that of each parity fragment.
func (s *Stripe) GetShardSize() (size uint32) {
	for _, member := range s.Members {
		size = max(size, member.Size)
	}
	return size
}

// GetPaddingFraction returns the fraction of the data shards that no member fills.
func (s *Stripe) GetPaddingFraction() float64 {
	memberBytes := 0
	for _, member := range s.Members {
		memberBytes += int(member.Size)
	}
	return 1 - float64(memberBytes)/float64(int(s.GetShardSize())*int(s.Code.DataCount))
}

// getRotation differs between stripes, so that every slot of a group gets as many reads as the others.
func (s *Stripe) getRotation() int {
	return int(binary.BigEndian.Uint16(s.ID[len(s.ID)-2:])) % s.Code.GetSlotCount()
}

// GetShard returns the shard that lies in a slot of the stripe's group.
func (s *Stripe) GetShard(slot int) int {
	return (slot + s.Code.GetSlotCount() - s.getRotation()) % s.Code.GetSlotCount()
}

// FindShard returns the shard of one of the stripe's fragments.
func (s *Stripe) FindShard(fragment BlobID) int {
	_, slot := fragment.GetSlotPartition().LocateSlot()
	return s.GetShard(slot)
}

// GetFragment returns the blob that stores a shard. Its size is zero for a data shard without a member.
func (s *Stripe) GetFragment(shard int) (fragment BlobRef) {
	if shard < len(s.Members) {
		fragment = s.Members[shard]
	} else if parity := shard - int(s.Code.DataCount); parity >= 0 {
		fragment.Size, fragment.CRC = s.GetShardSize(), s.ParityCRCs[parity]
	}
	fragment.ID = s.ID
	fragment.ID[7] += byte((shard + s.getRotation()) % s.Code.GetSlotCount())
	return fragment
}

// Fragments yields the stored fragments in the order of their shards.
func (s *Stripe) Fragments() iter.Seq[BlobRef] {
	return func(yield func(BlobRef) bool) {
		for shard := range s.Code.GetSlotCount() {
			if fragment := s.GetFragment(shard); fragment.Size > 0 && !yield(fragment) {
				return
			}
		}
	}
}
