package recoverylog

import (
	"slices"

	"photostore/internal/cluster/model"
)

// MaxListedSegmentCount bounds a SegmentList to about 25 kB.
const MaxListedSegmentCount = 256

// SegmentList holds the segments after the newest checkpoint that the frames of one log node have named.
type SegmentList struct {
	Lineage model.Lineage `cbor:"1,keyasint,omitempty"`
	// Segments is sorted from the newest to the oldest, and may omit some.
	Segments []SegmentRef `cbor:"2,keyasint,omitempty"`
}

// AddFrame returns the list that ends with the newest segment of frame, which is the greatest frame so far. A listed
// segment that ends later belongs to a history that was given up. A frame from before model.Format6 changes nothing.
func (l SegmentList) AddFrame(frame *FrameHeader) (_ SegmentList, isChanged bool) {
	newest, header := frame.NewestSegment, frame.NewestSegment.Header
	if l.Lineage != frame.Lineage {
		l = SegmentList{Lineage: frame.Lineage}
	}
	if header == nil || (len(l.Segments) > 0 && l.Segments[0].Last == newest.Last) {
		return l, false
	}
	newest.Header = nil
	candidates := slices.Concat([]SegmentRef{header.Predecessor}, l.Segments)
	l.Segments = AppendEarlierSegments([]SegmentRef{newest}, candidates, newest.Last.Index,
		header.Checkpoint, MaxListedSegmentCount)
	return l, true
}

// AppendEarlierSegments appends the candidates that end between checkpoint and beforeIndex, without their headers,
// until refs has maxCount elements. It skips each candidate that does not precede the last appended one.
func AppendEarlierSegments(
	refs, candidates []SegmentRef, beforeIndex uint64, checkpoint CheckpointRef, maxCount int,
) []SegmentRef {
	for _, ref := range candidates {
		if ref.Header = nil; ref.Last.Index < beforeIndex && ref.Last.Index > checkpoint.Applied.Index &&
			len(refs) < maxCount {
			refs, beforeIndex = append(refs, ref), ref.Last.Index
		}
	}
	return refs
}
