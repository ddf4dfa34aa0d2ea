package segment

import (
	"cmp"
	"slices"
)

// Extent is the bytes of a file from Start to before End.
type Extent struct{ Start, End int64 }

// GetSize returns the number of data bytes.
func (e Extent) GetSize() int64 { return e.End - e.Start }

// MergeExtents sorts extents in place and joins those that touch.
func MergeExtents(extents []Extent) []Extent {
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Start, b.Start) })
	merged := extents[:0]
	for _, next := range extents {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// ListGaps returns the parts of a file of the given size that belong to none of entries, which are
// in ascending order of offset.
func ListGaps(entries []Entry, size int64) []Extent {
	var gaps []Extent
	var position int64
	for _, e := range entries {
		if position < int64(e.Offset) {
			gaps = append(gaps, Extent{Start: position, End: int64(e.Offset)})
		}
		position = max(position, e.GetEndOffset())
	}
	if position < size {
		gaps = append(gaps, Extent{Start: position, End: size})
	}
	return gaps
}
