package model

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
)

type (
	// ClusterID is drawn at random when a cluster is created. Zero means unknown.
	ClusterID uint64
	// Lineage increases each time the index is restored from a backup. Log indexes, epochs and
	// generations are comparable only within one lineage.
	Lineage uint64
	// LogIndex is a position in the Raft log.
	LogIndex uint64
	// Epoch is the version of the placement map. Every change to the map increments it.
	Epoch uint64
	// NodeID identifies a data node in the placement map. It is never zero and never reused.
	NodeID uint32
	// DiskID is drawn at random when a data directory is formatted.
	DiskID uint64
	// Incarnation counts the starts of a data node. The first start is 1.
	Incarnation uint32
	// Generation counts the leader's monotonic ticks (invariant I4).
	Generation uint32
	// PartitionID is the index of one of the ring's equal partitions.
	PartitionID uint32
)

const (
	// MaxDescriptorSize is the largest descriptor that a data node stores beside a blob, in bytes.
	MaxDescriptorSize = 24 << 10
	// MaxContentSize is the largest number of a client's bytes in one blob. An ordinary photo is one blob.
	MaxContentSize = 8 << 20
	// MaxBlobSize is the largest stored blob in bytes: MaxContentSize and the tags that sealing adds.
	MaxBlobSize = MaxContentSize + SealTagSize*(MaxContentSize/BlockContentSize+1)
	// MaxPartitionCount is the number of ring positions. A partition count is a power of two
	// that does not exceed it.
	MaxPartitionCount = 1 << 16
	// GenerationsPerGrace is the distance between the current generation and the floor.
	GenerationsPerGrace = 8
)

// BlobID names an immutable blob for all time: a 4-byte big-endian write generation followed by
// 12 uniformly random bytes, of which the first two are the ring position. Byte order therefore
// sorts the blobs of one partition by generation. Only the last 8 bytes are independent of other IDs.
// NewStripeID describes the IDs of fragments.
type BlobID [16]byte

// NewBlobID returns an ID in the given generation and partition. The remaining bits come from
// entropy, which must be uniformly random.
func NewBlobID(generation Generation, partition PartitionID, partitionCount int, entropy [12]byte) BlobID {
	id := FirstBlobID(generation)
	copy(id[4:], entropy[:])
	width := uint32(MaxPartitionCount / partitionCount)
	position := uint32(partition)*width + uint32(binary.BigEndian.Uint16(id[4:]))%width
	binary.BigEndian.PutUint16(id[4:], uint16(position))
	return id
}

// FirstBlobID returns the lower bound of the IDs in a generation.
func FirstBlobID(generation Generation) BlobID {
	var id BlobID
	binary.BigEndian.PutUint32(id[:], uint32(generation))
	return id
}

// recoveryMark replaces four random bytes in the ID of a blob of the recovery log. Only statistics, caches and the
// schedule of checkpoints read it, so an object's blob that has it by chance comes to no harm.
const recoveryMark = "\xb1LOG"

// MarkForRecoveryLog returns an ID of the same generation and partition for which IsOfRecoveryLog is true.
func (id BlobID) MarkForRecoveryLog() BlobID {
	copy(id[8:], recoveryMark)
	return id
}

// IsOfRecoveryLog reports whether the blob belongs to a segment or checkpoint.
func (id BlobID) IsOfRecoveryLog() bool { return string(id[8:12]) == recoveryMark }

// GetGeneration returns the write generation in which the ID was drawn.
func (id BlobID) GetGeneration() Generation {
	return Generation(binary.BigEndian.Uint32(id[:]) &^ fragmentBit)
}

// Partition returns the partition that contains the ID's ring position, or the slot of a fragment.
func (id BlobID) Partition(partitionCount int) PartitionID {
	if id.IsFragment() {
		return id.GetSlotPartition()
	}
	return PartitionID(int(binary.BigEndian.Uint16(id[4:])) * partitionCount / MaxPartitionCount)
}

// JoinRun returns id with the ring position of first and the two random bytes after it. The blobs of a run, which
// a gateway writes consecutively to one partition, so are neighbours in the order of IDs too.
func (id BlobID) JoinRun(first BlobID) BlobID {
	copy(id[4:8], first[4:8])
	return id
}

// GetRun returns the bytes that JoinRun makes equal.
func (id BlobID) GetRun() uint32 { return binary.BigEndian.Uint32(id[4:]) }

// Compare orders IDs by their bytes, but by fragmentBit last. FirstBlobID so bounds the generations of a slot too.
func (id BlobID) Compare(other BlobID) int {
	high, otherHigh := binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(other[:])
	if high<<1 != otherHigh<<1 {
		return cmp.Compare(high<<1, otherHigh<<1)
	}
	return cmp.Or(cmp.Compare(binary.BigEndian.Uint64(id[8:]), binary.BigEndian.Uint64(other[8:])),
		cmp.Compare(high, otherHigh))
}

func (id BlobID) String() string { return hex.EncodeToString(id[:]) }

// BlobRef names a blob and describes its content.
type BlobRef struct {
	_    struct{} `cbor:",toarray"`
	ID   BlobID
	Size uint32
	// CRC is the CRC-32C of the whole blob.
	CRC uint32
}

// ComputeCRC returns the CRC-32C of data.
func ComputeCRC(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// UpdateCRC returns the CRC-32C of the bytes that have crc, followed by data.
func UpdateCRC(crc uint32, data []byte) uint32 { return crc32.Update(crc, castagnoliTable, data) }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Digest summarizes a set of blobs. Equal sets have equal digests in any order of insertion.
type Digest struct {
	_     struct{} `cbor:",toarray"`
	Count int64
	Bytes int64
	// Hash is the exclusive or of the last 8 bytes of every ID, which are uniformly random.
	Hash uint64
}

// Add inserts a blob into the set.
func (d *Digest) Add(id BlobID, size uint32) {
	d.Count++
	d.Bytes += int64(size)
	d.Hash ^= binary.BigEndian.Uint64(id[8:])
}

// Remove takes a blob out of the set.
func (d *Digest) Remove(id BlobID, size uint32) {
	d.Count--
	d.Bytes -= int64(size)
	d.Hash ^= binary.BigEndian.Uint64(id[8:])
}

// Ack states that one incarnation of a data node has made a blob durable.
type Ack struct {
	_           struct{} `cbor:",toarray"`
	Node        NodeID
	Incarnation Incarnation
}

// DrawID returns a random ID that is not zero, since zero stands for none.
func DrawID() uint64 { return rand.Uint64() | 1 }

// FormatHex returns the 16 hexadecimal digits by which operators name the cluster, or "" for zero.
func (id ClusterID) FormatHex() string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(id))
}
