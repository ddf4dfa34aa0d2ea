package segment

import (
	"encoding/binary"
	"math/bits"

	"photostore/internal/cluster/model"
)

// Entry locates one blob. It takes 32 bytes and holds no pointer, so 20 million entries take 640 MB
// and cost the garbage collector no scanning.
type Entry struct {
	ID      model.BlobID
	Segment Number
	Offset  uint32
	CRC     uint32
	// packed holds the blob's size in bits 0 to 23, the size class of its label in bits 24 to 30,
	// and corruptFlag.
	packed uint32
}

const (
	labelClassShift = 24
	corruptFlag     = 1 << 31
)

// NewEntry returns the entry of the record at address.
func NewEntry(ref model.BlobRef, labelSize int, address Address) Entry {
	packed := uint32(computeLabelClass(labelSize))<<labelClassShift | ref.Size
	return Entry{ID: ref.ID, Segment: address.Segment, Offset: address.Offset, CRC: ref.CRC, packed: packed}
}

// GetSize returns the number of data bytes.
func (e Entry) GetSize() int { return int(e.packed & (1<<labelClassShift - 1)) }

// IsCorrupt reports whether the copy has failed a verification.
func (e Entry) IsCorrupt() bool { return e.packed&corruptFlag != 0 }

// WithCorruptFlag returns e with the flag set to isCorrupt.
func (e Entry) WithCorruptFlag(isCorrupt bool) Entry {
	e.packed &^= corruptFlag
	if isCorrupt {
		e.packed |= corruptFlag
	}
	return e
}

// GetRef returns the ID, size and checksum of the blob.
func (e Entry) GetRef() model.BlobRef {
	return model.BlobRef{ID: e.ID, Size: uint32(e.GetSize()), CRC: e.CRC}
}

// GetRecordSize returns the size of the whole record in bytes.
func (e Entry) GetRecordSize() int {
	return computeRecordSize(e.GetSize(), computePaddedLabelSize(int(e.packed>>labelClassShift&maxLabelClass)))
}

// GetEndOffset returns the offset of the first byte after the record.
func (e Entry) GetEndOffset() int64 { return int64(e.Offset) + int64(e.GetRecordSize()) }

// GetExtent returns the bytes of the record in its segment.
func (e Entry) GetExtent() Extent { return Extent{Start: int64(e.Offset), End: e.GetEndOffset()} }

// IsSameRecord reports whether both entries have the same position.
func (e Entry) IsSameRecord(other Entry) bool {
	return e.Segment == other.Segment && e.Offset == other.Offset
}

// UpdateDigest adds the entry to digest (sign 1) or removes it (sign -1). A corrupt copy counts
// with another hash, so its partition matches the index neither with the blob nor without it. The
// two hashes differ by a random value, so the differences of several corrupt copies do not cancel.
func (e Entry) UpdateDigest(digest *model.Digest, sign int) {
	id := e.ID
	if e.IsCorrupt() {
		binary.BigEndian.PutUint64(id[8:], bits.RotateLeft64(binary.BigEndian.Uint64(id[8:]), 1)^1)
	}
	if sign > 0 {
		digest.Add(id, uint32(e.GetSize()))
	} else {
		digest.Remove(id, uint32(e.GetSize()))
	}
}
