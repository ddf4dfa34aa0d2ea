package blobstore

import (
	"photostore/internal/data/catalog"
	"photostore/internal/data/segment"
)

// writeIndexFile stores the entries of a sealed segment, in ascending order of offset. The file is
// a cache, so it is not synced and a failure costs only a scan at the next start.
func (s *Store) writeIndexFile(number segment.Number, entries []segment.Entry) {
	content := segment.EncodeIndexFile(entries)
	if err := s.directory.writeChecksummedFile(number.FormatFileName(segment.IndexSuffix), content, false); err != nil {
		s.options.Logger.Warn("cannot write index file; the next start scans the segment",
			"segment", number, "error", err)
	}
}

// saveCorruptFlags copies the changed corrupt flags to the index files, so that a restart does not
// count a known bad copy as a good one. The caller holds maintenanceMutex.
func (s *Store) saveCorruptFlags() {
	for s.getFailure() == nil {
		seg := s.findChangedSegment(func(seg *catalog.Segment) bool { return seg.HasUnsavedFlags })
		if seg == nil {
			return
		}
		s.sealSegment(seg)
		// A segment without a valid index file is scanned, which finds the same damage.
		content, err := s.directory.readChecksummedFile(seg.Number.FormatFileName(segment.IndexSuffix), nil)
		entries := segment.DecodeIndexFile(nil, seg.Number, content)
		s.mutex.Lock()
		seg.HasUnsavedFlags = false
		for index, e := range entries {
			if current, found := s.catalog.FindEntry(e.ID); found && current.IsSameRecord(e) {
				entries[index] = current
			}
		}
		s.mutex.Unlock()
		if err == nil {
			s.writeIndexFile(seg.Number, entries)
		}
	}
}
