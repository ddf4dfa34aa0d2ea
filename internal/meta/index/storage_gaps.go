package index

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// Compacting the tombstones of a mass deletion takes seconds, and until then a listing would step
// over each of them. So a member remembers gaps, key ranges that have tombstones but no row, and a
// listing seeks past them. Gaps are only in memory and change no result.
//
//  1. After each transaction, a sample of its deletions is queued.
//  2. A goroutine walks the rows around each sample in the newest view, and finds the gaps between them.
//     It skips the known gaps, so it steps over each tombstone of a long run only once.
//  3. It splits those gaps at each key that was written since its view, and adds them to the newest one.
//  4. Each transaction passes the gaps on to its view, split at the keys that it has written.
//
// Invariant: a view has no row within one of its own gaps.
//
// Example: of the keys a to z, b to y are deleted, and a sample finds the gap from after a to z in the
// view at log index 10. Index 11 has meanwhile written m, so its view gets a to m and m to z, both
// exclusive. A listing in it reads a, seeks to m, and seeks to z.

const (
	// minRowGapTombstones take about as long to step over as one seek.
	minRowGapTombstones = 32
	maxRowGapCount      = 1 << 15
	// rowGapRetention is far longer than the compactions take that replace the gaps.
	rowGapRetention = time.Minute
)

// rowGap is the range of row keys from start to before end.
type rowGap struct {
	start, end []byte
	// tombstoneCount is an estimate. It only decides whether the gap is worth keeping.
	tombstoneCount int
}

// rowGaps is sorted and disjoint. It is replaced, never modified.
type rowGaps []rowGap

// findGap returns the index of the first gap that ends after rowKey, and whether it contains rowKey.
func (g rowGaps) findGap(rowKey []byte) (index int, isWithin bool) {
	index = sort.Search(len(g), func(i int) bool { return bytes.Compare(g[i].end, rowKey) > 0 })
	return index, index < len(g) && bytes.Compare(g[index].start, rowKey) <= 0
}

// splitAt returns the gaps without rowKeys. Each part of a gap is credited with a quarter of its
// tombstones, so that new rows dissolve a gap, and do not multiply it.
func (g rowGaps) splitAt(rowKeys [][]byte) rowGaps {
	isCopied := false
	for _, rowKey := range rowKeys {
		index, isWithin := g.findGap(rowKey)
		if !isWithin {
			continue
		}
		var parts rowGaps
		if gap := g[index]; gap.tombstoneCount/4 >= minRowGapTombstones {
			after := computeSuccessor(rowKey)
			parts = rowGaps{
				{gap.start, after[:len(rowKey)], gap.tombstoneCount / 4}, {after, gap.end, gap.tombstoneCount / 4},
			}
		}
		if !isCopied {
			g, isCopied = slices.Clone(g), true
		}
		g = slices.Replace(g, index, index+1, parts...)
	}
	return g
}

// merge returns the gaps with found in place of those in its range. It drops the smallest if they are too many.
func (g rowGaps) merge(found rowGaps) rowGaps {
	if len(found) == 0 {
		return g
	}
	first, _ := g.findGap(found[0].start)
	end := first
	for end < len(g) && bytes.Compare(g[end].start, found[len(found)-1].end) < 0 {
		end++
	}
	merged := slices.Concat(g[:first], found, g[end:])
	for minCount := 2 * minRowGapTombstones; len(merged) > maxRowGapCount; minCount *= 2 {
		merged = slices.DeleteFunc(merged, func(gap rowGap) bool { return gap.tombstoneCount < minCount })
	}
	return merged
}

// gapSet holds the gaps of one view, and leads to those of all later views.
type gapSet struct {
	// mutex is shared by the whole chain. It guards the writes to gaps, and the fields after it.
	mutex *sync.Mutex
	gaps  atomic.Pointer[rowGaps]
	// foundAt is the time at which a gap was last added.
	foundAt time.Time
	// next is nil for the newest view. writtenKeys are the listed rows that next's transaction wrote.
	next        *gapSet
	writtenKeys [][]byte
}

func newGapSet() *gapSet { return &gapSet{mutex: new(sync.Mutex)} }

func (s *gapSet) getGaps() rowGaps {
	if gaps := s.gaps.Load(); gaps != nil {
		return *gaps
	}
	return nil
}

// addGaps is step 3, for gaps that were found in the view of s.
func (s *gapSet) addGaps(found rowGaps) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest := s
	for ; newest.next != nil; newest = newest.next {
		found = found.splitAt(newest.writtenKeys)
	}
	newest.gaps.Store(new(newest.getGaps().merge(found)))
	newest.foundAt = time.Now()
}

// deriveNext is step 4. It returns the set of the view that differs from that of s by one transaction.
func (s *gapSet) deriveNext(writtenKeys [][]byte) *gapSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.next, s.writtenKeys = &gapSet{mutex: s.mutex, foundAt: s.foundAt}, writtenKeys
	if gaps := s.getGaps(); len(gaps) > 0 && time.Since(s.foundAt) < rowGapRetention {
		s.next.gaps.Store(new(gaps.splitAt(writtenKeys)))
	}
	return s.next
}
