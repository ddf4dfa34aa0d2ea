package blobstore

// A page that the scan of a segment cannot read may hide the header of a record. That record may be a blob's last
// copy, and may be readable at a later start. Such a segment is kept until DiscardHiddenRecords.

import (
	"slices"

	"photostore/internal/data/catalog"
	"photostore/internal/data/segment"
)

// mayHideRecords reports whether one of unreadablePages extends beyond the records that the scan has found.
func mayHideRecords(unreadablePages []segment.Extent, entries []segment.Entry) bool {
	return slices.ContainsFunc(segment.MergeExtents(slices.Clone(unreadablePages)), func(pages segment.Extent) bool {
		return !slices.ContainsFunc(entries, func(e segment.Entry) bool {
			return int64(e.Offset) <= pages.Start && pages.End <= e.GetEndOffset()
		})
	})
}

// MayHaveHiddenRecords reports whether a segment waits for DiscardHiddenRecords. It performs no I/O.
func (s *Store) MayHaveHiddenRecords() bool {
	return s.findChangedSegment(func(seg *catalog.Segment) bool { return seg.HasUnreadablePages }) != nil
}

// DiscardHiddenRecords lets compaction remove the segments with unreadable pages. The caller has shown that
// no blob needs a record that the store does not list.
func (s *Store) DiscardHiddenRecords() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, seg := range s.catalog.Segments {
		seg.HasUnreadablePages = false
	}
}
