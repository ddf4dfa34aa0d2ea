package recoverylog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestSegmentListFollowsTheNewestFrame(t *testing.T) {
	var list SegmentList
	addFrame := func(lineage model.Lineage, checkpointIndex, predecessorIndex, index uint64) (indexes []uint64) {
		frame := &FrameHeader{Lineage: lineage, NewestSegment: SegmentRef{
			Last: model.EntryID{Index: index},
			Header: &SegmentHeader{
				Predecessor: SegmentRef{Last: model.EntryID{Index: predecessorIndex}},
				Checkpoint:  CheckpointRef{Applied: model.EntryID{Index: checkpointIndex}},
			},
		}}
		for _, expected := range []bool{true, false} {
			var isChanged bool
			list, isChanged = list.AddFrame(frame)
			require.Equal(t, expected, isChanged)
		}
		for _, segment := range list.Segments {
			require.Nil(t, segment.Header)
			indexes = append(indexes, segment.Last.Index)
		}
		return indexes
	}
	require.Equal(t, []uint64{10}, addFrame(1, 5, 0, 10))
	require.Equal(t, []uint64{30, 20, 10}, addFrame(1, 5, 20, 30))
	require.Equal(t, []uint64{40, 30, 20}, addFrame(1, 10, 30, 40), "a checkpoint replaces a segment")
	require.Equal(t, []uint64{25, 20}, addFrame(1, 10, 20, 25), "another branch replaces two segments")
	require.Equal(t, []uint64{50}, addFrame(2, 10, 0, 50), "another lineage replaces all segments")
	for index := range uint64(2 * MaxListedSegmentCount) {
		addFrame(2, 10, 50+index, 51+index)
	}
	require.Len(t, list.Segments, MaxListedSegmentCount)

	_, isChanged := list.AddFrame(&FrameHeader{Lineage: 2, NewestSegment: SegmentRef{Last: model.EntryID{Index: 9999}}})
	require.False(t, isChanged, "the frame precedes format 6")
}
