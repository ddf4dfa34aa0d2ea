package index

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	deletionsPerGapSample = 128
	// A search reads up to maxRowsPerGapSearch rows, so that the searches of a mass deletion in any order
	// overlap. It reads minRowsPerGapSearch, and one more for each tombstonesPerSearchedRow that it has passed.
	maxRowsPerGapSearch      = 4 * deletionsPerGapSample
	minRowsPerGapSearch      = 8
	tombstonesPerSearchedRow = minRowGapTombstones / 2
)

// gapIterator moves a Pebble iterator forward, and seeks past the gaps of its view.
type gapIterator struct {
	*pebble.Iterator
	gaps rowGaps
	// gapIndex is the first gap after the current row.
	gapIndex int
	// skippedCount sums the tombstones of the gaps that were passed.
	skippedCount int
}

// seekRow is SeekGE.
func (i *gapIterator) seekRow(rowKey []byte) bool {
	for i.gapIndex, _ = i.gaps.findGap(rowKey); i.gapIndex < len(i.gaps); i.gapIndex++ {
		gap := &i.gaps[i.gapIndex]
		if bytes.Compare(rowKey, gap.start) < 0 {
			if state := i.SeekGEWithLimit(rowKey, gap.start); state != pebble.IterAtLimit {
				return i.checkPosition(state)
			}
		}
		rowKey = gap.end
		i.skippedCount += gap.tombstoneCount
	}
	return i.SeekGE(rowKey)
}

// advanceRow is Next.
func (i *gapIterator) advanceRow() bool {
	if i.gapIndex == len(i.gaps) {
		return i.Next()
	}
	limit := i.gaps[i.gapIndex].start
	if state := i.NextWithLimit(limit); state != pebble.IterAtLimit {
		return i.checkPosition(state)
	}
	return i.seekRow(limit)
}

// checkPosition reports whether the iterator is at a row. Pebble may ignore a limit, and so pass gaps.
func (i *gapIterator) checkPosition(state pebble.IterValidityState) bool {
	if state == pebble.IterValid && bytes.Compare(i.Key(), i.gaps[i.gapIndex].start) >= 0 {
		i.gapIndex, _ = i.gaps.findGap(i.Key())
	}
	return state == pebble.IterValid
}

// searchAroundDeletion finds the gaps near a deleted row (step 2 in storage_gaps.go). It only walks
// forward, so it also starts from two of the gaps before the row, which may now reach it.
func (v *view) searchAroundDeletion(rowKey []byte) {
	gaps := v.gapSet.getGaps()
	index, isWithin := gaps.findGap(rowKey)
	if isWithin {
		return
	}
	firstInBucket, _ := gaps.findGap(rowKey[:numberKeySize])
	starts := [][]byte{rowKey}
	if firstInBucket < index {
		starts = [][]byte{gaps[max(firstInBucket, index-maxRowsPerGapSearch/2)].start, gaps[index-1].start, rowKey}
	}
	var searchedEnd []byte
	for _, start := range starts {
		if bytes.Compare(start, searchedEnd) < 0 {
			continue
		}
		var found rowGaps
		found, searchedEnd = v.searchGaps(gaps, start)
		if v.err == nil && len(found) > 0 {
			v.gapSet.addGaps(found)
		}
	}
}

// searchGaps returns the gaps from start to end, where rows became dense or their bucket ended.
func (r *rowReader) searchGaps(known rowGaps, start []byte) (found rowGaps, end []byte) {
	upper := computePrefixEnd(start[:numberKeySize])
	iterator := gapIterator{Iterator: r.openIterator(start, upper), gaps: known}
	if iterator.Iterator == nil {
		return nil, upper
	}
	defer r.closeIterator(iterator.Iterator)
	gapStart, passedCount := slices.Clone(start), 0
	for isValid, rowCount := iterator.seekRow(start), 0; ; isValid, rowCount = iterator.advanceRow(), rowCount+1 {
		end = upper
		if isValid {
			end = iterator.Key()
		}
		stepCount := iterator.Stats().ForwardStepCount[pebble.InternalIterCall]
		tombstoneCount := stepCount + iterator.skippedCount - passedCount
		passedCount += tombstoneCount
		if tombstoneCount >= minRowGapTombstones {
			found = append(found, rowGap{slices.Clone(gapStart), slices.Clone(end), tombstoneCount})
		}
		if !isValid || rowCount >= min(maxRowsPerGapSearch, minRowsPerGapSearch+passedCount/tombstonesPerSearchedRow) {
			return found, slices.Clone(end)
		}
		gapStart = append(append(gapStart[:0], end...), 0)
	}
}
