package blobstore

// A page that the scan of a segment cannot read may hide the header of a record. That record may be a blob's last
// copy, and may be readable at a later start. Such a segment is kept until DiscardHiddenRecords.
//
// An upload log that the start has not read hides its records in the same way. While a record may be hidden, the
// absence of a blob from the catalog proves nothing.

import (
	"errors"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/data/catalog"
	"photostore/internal/data/segment"
)

var (
	// ErrUnreadablePages marks an uncertainty that comes from a part of a disk which works otherwise.
	ErrUnreadablePages = errors.New("the disk has unreadable pages")
	// ErrReplacedLog marks an upload log whose directory was emptied, exchanged or removed.
	ErrReplacedLog = errors.New("a former log directory is absent or was emptied")
)

// mayHideRecords reports whether one of unreadablePages extends beyond the records that the scan has found.
func mayHideRecords(unreadablePages []segment.Extent, entries []segment.Entry) bool {
	return slices.ContainsFunc(segment.MergeExtents(slices.Clone(unreadablePages)), func(pages segment.Extent) bool {
		return !slices.ContainsFunc(entries, func(e segment.Entry) bool {
			return int64(e.Offset) <= pages.Start && pages.End <= e.GetEndOffset()
		})
	})
}

// RecordUnreadLog states that an upload log may hold records that the store does not list. Any other cause takes
// precedence over ErrReplacedLog.
func (s *Store) RecordUnreadLog(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreadLogCause == nil || errors.Is(s.unreadLogCause, ErrReplacedLog) {
		s.unreadLogCause = cause
	}
}

// findHiddenRecordCause returns why the store may hold records that it does not list, or nil. It performs no I/O.
func (s *Store) findHiddenRecordCause() error {
	s.mutex.RLock()
	cause := s.unreadLogCause
	s.mutex.RUnlock()
	if (cause == nil || errors.Is(cause, ErrReplacedLog)) &&
		s.findChangedSegment(func(seg *catalog.Segment) bool { return seg.HasUnreadablePages }) != nil {
		return ErrUnreadablePages
	}
	return cause
}

// MayHaveHiddenRecords reports whether a segment or an upload log waits for DiscardHiddenRecords. It performs no I/O.
func (s *Store) MayHaveHiddenRecords() bool { return s.findHiddenRecordCause() != nil }

// CheckAbsenceIsCertain returns CodeUnavailable if the node's devices may hold a blob that the store does not list.
// A replaced log directory is not one of them any more. It performs no I/O.
func (s *Store) CheckAbsenceIsCertain() error {
	if cause := s.findHiddenRecordCause(); cause != nil && !errors.Is(cause, ErrReplacedLog) {
		return model.Errorf(model.CodeUnavailable, "this node may hold a copy that it cannot read: %w", cause)
	}
	return nil
}

// DiscardHiddenRecords lets the store remove the segments and the files of the upload log with unreadable pages. The
// caller has shown that no blob needs a record that the store does not list.
func (s *Store) DiscardHiddenRecords() {
	if d := s.destager.Load(); d != nil {
		d.log.DiscardHiddenRecords()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreadLogCause = nil
	for _, seg := range s.catalog.Segments {
		seg.HasUnreadablePages = false
	}
}
