package logchain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/test/knownbug"
)

// buildSegments returns the segments that end at the entries 1 to count, by that index. The leader changes before the
// one at electionIndex.
func buildSegments(count, electionIndex uint64) (_ map[uint64]Segment, newest recoverylog.SegmentRef) {
	segments, chain := map[uint64]Segment{}, &recoverylog.Chain{}
	var ancestors []recoverylog.SegmentRef
	for index := uint64(1); index <= count; index++ {
		if index == electionIndex {
			ancestors = nil
		}
		header := buildSegmentHeader(chain, chain.Newest.Last, ancestors)
		segments[index] = Segment{SegmentHeader: header, Last: model.EntryID{Index: index}}
		ancestors, header.Ancestors = header.Ancestors, nil
		chain.Former, chain.Newest = chain.Newest, recoverylog.SegmentRef{Last: segments[index].Last, Header: &header}
	}
	return segments, chain.Newest
}

func TestWalkFindsTheSegmentsBeforeTheFirstLostOne(t *testing.T) {
	segments, newest := buildSegments(30, 20)
	require.Len(t, segments[30].Ancestors, maxAncestorCount)
	for _, lostIndexes := range [][]uint64{
		{1}, {2}, {15}, {29}, {30}, {4, 17, 30}, {18, 19}, {3, 4, 5, 6, 7, 8, 9, 10}, {5, 7, 9, 11, 13, 15},
	} {
		open := func(ref recoverylog.SegmentRef) (Segment, error) {
			if slices.Contains(lostIndexes, ref.Last.Index) {
				return Segment{}, ErrGap
			}
			return segments[ref.Last.Index], nil
		}
		found, err := listSegments(newest, 0, true, nil, open)
		require.ErrorIs(t, err, ErrGap)
		require.Len(t, found, int(lostIndexes[0]-1), lostIndexes)
		for position, segment := range found {
			require.EqualValues(t, position+1, segment.Last.Index)
			require.Nil(t, segment.Predecessor.Header)
		}
		found, err = listSegments(newest, 0, false, nil, open)
		require.ErrorIs(t, err, ErrGap)
		require.Empty(t, found)
	}
}

func TestKnownSegmentsLeadPastAnyRunOfLostSegments(t *testing.T) {
	const segmentCount = 30
	segments, newest := buildSegments(segmentCount, 20)
	var known []recoverylog.SegmentRef
	for index := uint64(segmentCount); index > 0; index-- {
		known = append(known, recoverylog.SegmentRef{Last: segments[index].Last})
	}
	for firstLost := uint64(1); firstLost <= segmentCount; firstLost++ {
		for lastLost := firstLost; lastLost <= segmentCount; lastLost++ {
			found, err := listSegments(newest, 0, true, known, func(ref recoverylog.SegmentRef) (Segment, error) {
				if ref.Last.Index >= firstLost && ref.Last.Index <= lastLost {
					return Segment{}, ErrGap
				}
				return segments[ref.Last.Index], nil
			})
			require.ErrorIs(t, err, ErrGap)
			require.Len(t, found, int(firstLost-1), "segments %d to %d are lost", firstLost, lastLost)
		}
	}
}

// A log node looks at its newest frame once a second, and three segments are written in each second.
func TestKnownBugFrequentSegmentsAreMissingFromTheList(t *testing.T) {
	const segmentCount, firstLost = 30, 8
	segments, newest := buildSegments(segmentCount, 20)
	var known recoverylog.SegmentList
	for index := uint64(3); index <= segmentCount; index += 3 {
		seen := recoverylog.SegmentRef{Last: segments[index].Last, Header: new(segments[index].SegmentHeader)}
		known, _ = known.AddFrame(&recoverylog.FrameHeader{NewestSegment: seen})
	}
	found, err := listSegments(newest, 0, true, known.Segments, func(ref recoverylog.SegmentRef) (Segment, error) {
		if ref.Last.Index >= firstLost {
			return Segment{}, ErrGap
		}
		return segments[ref.Last.Index], nil
	})
	require.ErrorIs(t, err, ErrGap)
	var violation error
	if len(found) != firstLost-1 {
		violation = fmt.Errorf("the walk has found %d of %d intact segments", len(found), firstLost-1)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestForwardTraceEndsAtAGapOrAFork(t *testing.T) {
	buildRun := func(start model.EntryID, term, lastIndex uint64) Run {
		run := Run{Start: start}
		for index := start.Index + 1; index <= lastIndex; index++ {
			run.Entries = append(run.Entries, model.LogEntry{ID: model.EntryID{Term: term, Index: index}})
		}
		return run
	}
	start, frames := model.EntryID{Term: 1, Index: 10}, frameSet{}
	frames.addRun(buildRun(start, 1, 15))
	frames.addRun(buildRun(model.EntryID{Term: 1, Index: 17}, 1, 20))
	require.Equal(t, buildRun(start, 1, 15), frames.traceForward(start, 20))
	require.Equal(t, buildRun(start, 1, 12), frames.traceForward(start, 12))
	require.Empty(t, frames.traceForward(model.EntryID{Term: 2, Index: 10}, 20).Entries)
	frames.addRun(buildRun(model.EntryID{Term: 1, Index: 13}, 2, 14))
	require.Equal(t, buildRun(start, 1, 13), frames.traceForward(start, 20))
}
