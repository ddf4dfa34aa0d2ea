package blobstore

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/model"
)

// indexEntrySize is the size of an entry in an index file: ID, offset, CRC and the packed sizes.
const indexEntrySize = 28

// writeIndexFile stores the entries of a sealed segment, in ascending order of offset. The file is
// a cache, so it is not synced and a failure costs only a scan at the next start.
func (s *Store) writeIndexFile(number segmentNumber, entries []entry) {
	content := make([]byte, 0, len(entries)*indexEntrySize+checksumSize)
	for _, e := range entries {
		content = append(content, e.id[:]...)
		content = binary.LittleEndian.AppendUint32(content, e.offset)
		content = binary.LittleEndian.AppendUint32(content, e.crc)
		content = binary.LittleEndian.AppendUint32(content, e.packed)
	}
	if err := s.directory.writeChecksummedFile(number.formatFileName(indexSuffix), content, false); err != nil {
		s.options.Logger.Warn("cannot write index file; the next start scans the segment",
			"segment", number, "error", err)
	}
}

// saveCorruptFlags copies the changed corrupt flags to the index files, so that a restart does not
// count a known bad copy as a good one. The caller holds maintenanceMutex.
func (s *Store) saveCorruptFlags() {
	for s.getFailure() == nil {
		seg := s.findChangedSegment(func(seg *segment) bool { return seg.hasUnsavedFlags })
		if seg == nil {
			return
		}
		s.sealSegment(seg)
		// A segment without a valid index file is scanned, which finds the same damage.
		content, err := s.directory.readChecksummedFile(seg.number.formatFileName(indexSuffix), nil)
		entries := decodeIndexFile(nil, seg.number, content)
		s.mutex.Lock()
		seg.hasUnsavedFlags = false
		for index, e := range entries {
			if current, found := s.catalog.findEntry(e.id); found && current.isSameRecord(e) {
				entries[index] = current
			}
		}
		s.mutex.Unlock()
		if err == nil {
			s.writeIndexFile(seg.number, entries)
		}
	}
}

// decodeIndexFile appends the entries in content to entries.
func decodeIndexFile(entries []entry, number segmentNumber, content []byte) []entry {
	entries = slices.Grow(entries, len(content)/indexEntrySize)
	for ; len(content) >= indexEntrySize; content = content[indexEntrySize:] {
		entries = append(entries, entry{
			id:      model.BlobID(content),
			segment: number,
			offset:  binary.LittleEndian.Uint32(content[16:]),
			crc:     binary.LittleEndian.Uint32(content[20:]),
			packed:  binary.LittleEndian.Uint32(content[24:]),
		})
	}
	return entries
}
