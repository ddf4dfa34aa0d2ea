package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/model"
)

const (
	// DeletionSize is the size of an element of a deletion file: a record's offset and a checksum.
	DeletionSize = 8
	// ErasedMarker is the element that follows the deletions whose records are erased. Like
	// StrayBytesMarker, it has an offset that no segment reaches.
	ErasedMarker = "\xff\xff\xff\xffDONE"
	// StrayBytesMarker says that the segment may hold bytes outside its records, such as a torn write.
	StrayBytesMarker = "\xff\xff\xff\xffGAPS"
)

// computeDeletionCRC binds a deletion to one record, so that a torn element deletes nothing.
func computeDeletionCRC(e *Entry) uint32 { return model.UpdateCRC(e.Offset, e.ID[:]) }

// EncodeDeletions returns the elements that delete the given records.
func EncodeDeletions(deletions []Entry) []byte {
	content := make([]byte, 0, len(deletions)*DeletionSize)
	for index := range deletions {
		content = binary.LittleEndian.AppendUint32(content, deletions[index].Offset)
		content = binary.LittleEndian.AppendUint32(content, computeDeletionCRC(&deletions[index]))
	}
	return content
}

// Unerased describes the deletions that follow the last ErasedMarker of a deletion file.
type Unerased struct {
	Records []Extent
	// HasStrayBytes is set if an element matches no record, so that its extent is unknown.
	HasStrayBytes bool
}

// ApplyDeletions removes the records that a deletion file names from entries, which are in
// ascending order of offset.
func ApplyDeletions(entries []Entry, content []byte) (remaining []Entry, pending Unerased) {
	deleted := make([]bool, len(entries))
	for ; len(content) >= DeletionSize; content = content[DeletionSize:] {
		index, found := slices.BinarySearchFunc(entries, binary.LittleEndian.Uint32(content),
			func(e Entry, offset uint32) int { return cmp.Compare(e.Offset, offset) })
		switch {
		case bytes.HasPrefix(content, []byte(ErasedMarker)):
			pending = Unerased{}
		case found && computeDeletionCRC(&entries[index]) == binary.LittleEndian.Uint32(content[4:]):
			deleted[index] = true
			pending.Records = append(pending.Records, entries[index].GetExtent())
		default:
			pending.HasStrayBytes = true
		}
	}
	remaining = entries[:0]
	for index, e := range entries {
		if !deleted[index] {
			remaining = append(remaining, e)
		}
	}
	return remaining, pending
}
