package segment

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/model"
)

// indexEntrySize is the size of an entry in an index file: ID, offset, CRC and the packed sizes.
const indexEntrySize = 28

// EncodeIndexFile returns the content of an index file, without its checksum.
func EncodeIndexFile(entries []Entry) []byte {
	content := make([]byte, 0, len(entries)*indexEntrySize+ChecksumSize)
	for _, e := range entries {
		content = append(content, e.ID[:]...)
		content = binary.LittleEndian.AppendUint32(content, e.Offset)
		content = binary.LittleEndian.AppendUint32(content, e.CRC)
		content = binary.LittleEndian.AppendUint32(content, e.packed)
	}
	return content
}

// DecodeIndexFile appends the entries in content to entries.
func DecodeIndexFile(entries []Entry, number Number, content []byte) []Entry {
	entries = slices.Grow(entries, len(content)/indexEntrySize)
	for ; len(content) >= indexEntrySize; content = content[indexEntrySize:] {
		entries = append(entries, Entry{
			ID:      model.BlobID(content),
			Segment: number,
			Offset:  binary.LittleEndian.Uint32(content[16:]),
			CRC:     binary.LittleEndian.Uint32(content[20:]),
			packed:  binary.LittleEndian.Uint32(content[24:]),
		})
	}
	return entries
}
