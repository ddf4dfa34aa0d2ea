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
//  3. It repeats step 4 on those gaps for the transactions since its view, and adds them to the newest one.
//  4. Each transaction passes the gaps on to its view, joined at the keys that it has deleted and split
//     at those that it has set.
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

// joinAt returns the gaps in which every two that only one of the deleted rowKeys separated are one.
func (g rowGaps) joinAt(rowKeys [][]byte) rowGaps {
	var isJoined []bool
	for _, rowKey := range rowKeys {
		index, _ := g.findGap(rowKey)
		if index == 0 || index == len(g) || !bytes.Equal(g[index-1].end, rowKey) ||
			!bytes.Equal(g[index].start, computeSuccessor(rowKey)) {
			continue
		}
		if isJoined == nil {
			isJoined = make([]bool, len(g))
		}
		isJoined[index] = true
	}
	if isJoined == nil {
		return g
	}
	joined := make(rowGaps, 0, len(g))
	for index, gap := range g {
		if !isJoined[index] {
			joined = append(joined, gap)
			continue
		}
		last := &joined[len(joined)-1]
		last.end, last.tombstoneCount = gap.end, last.tombstoneCount+gap.tombstoneCount
	}
	return joined
}

// merge returns the union of two sets of gaps of one view. It drops the smallest if they are too many.
func (g rowGaps) merge(found rowGaps) rowGaps {
	merged := make(rowGaps, 0, len(g)+len(found))
	for len(g) > 0 || len(found) > 0 {
		if len(g) == 0 || (len(found) > 0 && bytes.Compare(found[0].start, g[0].start) < 0) {
			g, found = found, g
		}
		gap, last := g[0], len(merged)-1
		g = g[1:]
		if last < 0 || bytes.Compare(merged[last].end, gap.start) < 0 {
			merged = append(merged, gap)
			continue
		}
		merged[last].end = slices.MaxFunc([][]byte{merged[last].end, gap.end}, bytes.Compare)
		merged[last].tombstoneCount = max(merged[last].tombstoneCount, gap.tombstoneCount)
	}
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
	// next is nil for the newest view. changes are those of its transaction.
	next    *gapSet
	changes rowChanges
}

// rowChanges has the keys that a transaction set and deleted in listedTables. A key may be in both.
type rowChanges struct{ setKeys, deletedKeys [][]byte }

// applyChanges returns the gaps as of the end of a transaction.
func (g rowGaps) applyChanges(changes rowChanges) rowGaps {
	return g.joinAt(changes.deletedKeys).splitAt(changes.setKeys)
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
		found = found.applyChanges(newest.changes)
	}
	newest.gaps.Store(new(newest.getGaps().merge(found)))
	newest.foundAt = time.Now()
}

// deriveNext is step 4. It returns the set of the view that differs from that of s by one transaction.
func (s *gapSet) deriveNext(changes rowChanges) *gapSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.next, s.changes = &gapSet{mutex: s.mutex, foundAt: s.foundAt}, changes
	if gaps := s.getGaps(); len(gaps) > 0 && time.Since(s.foundAt) < rowGapRetention {
		s.next.gaps.Store(new(gaps.applyChanges(changes)))
	}
	return s.next
}
