package logchain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// buildRun returns one entry after start for each of terms.
func buildRun(start model.EntryID, terms ...uint64) Run {
	run := Run{Start: start}
	for _, term := range terms {
		id := model.EntryID{Term: term, Index: run.GetLast().Index + 1}
		run.Entries = append(run.Entries, model.LogEntry{ID: id, Proposal: []byte{byte(term), byte(id.Index)}})
	}
	return run
}

func TestRunIsSlicedOnlyAfterAnEntryOfItsOwn(t *testing.T) {
	run := buildRun(model.EntryID{Term: 1, Index: 10}, 1, 2, 2)
	for skippedCount := range 4 {
		position := Run{run.Start, run.Entries[:skippedCount]}.GetLast()
		sliced, err := run.SliceAfter(position)
		require.NoError(t, err)
		require.Equal(t, Run{position, run.Entries[skippedCount:]}, sliced)
	}
	later := model.EntryID{Term: 3, Index: 14}
	sliced, err := run.SliceAfter(later)
	require.NoError(t, err)
	require.Equal(t, Run{Start: later}, sliced)
	for _, position := range []model.EntryID{{Term: 1, Index: 9}, {Term: 5, Index: 10}, {Term: 1, Index: 13}} {
		_, err := run.SliceAfter(position)
		require.ErrorIs(t, err, ErrGap, position)
	}
}

func TestSplitKeepsEveryEntryInOrder(t *testing.T) {
	run := buildRun(model.EntryID{}, 1, 1, 1, 1, 1)
	for maxBytes, expectedCount := range map[int]int{1: 5, 4: 3, 10: 1, 100: 1} {
		groups := slices.Collect(run.SplitEntries(maxBytes))
		require.Len(t, groups, expectedCount)
		require.Equal(t, run.Entries, slices.Concat(groups...))
	}
}

func TestFramesOfAnAbandonedBranchAreNeverReached(t *testing.T) {
	run := buildRun(model.EntryID{Term: 1, Index: 10}, 1, 1, 3, 3)
	fork := run.Entries[1].ID
	frames := frameSet{}
	frames.addRun(Run{fork, run.Entries[2:]})
	frames.addRun(buildRun(fork, 2, 2, 2))
	require.Equal(t, fork, frames.traceBack(run.GetLast(), 10).Start, "the first frame is missing")

	frames.addRun(Run{run.Start, run.Entries[:3]})
	require.Equal(t, run, frames.traceBack(run.GetLast(), 0))
	require.Equal(t, Run{run.Entries[0].ID, run.Entries[1:]}, frames.traceBack(run.GetLast(), 11))
}

func TestSegmentRefusesAMissingEntryAndEveryTruncation(t *testing.T) {
	run := buildRun(model.EntryID{Term: 1, Index: 10}, 1, 2, 2)
	header := recoverylog.SegmentHeader{Start: run.Start}
	content := encodeSegment(header, run.Entries)
	decoded, err := decodeSegment(content)
	require.NoError(t, err)
	require.Equal(t, run, decoded)
	for length := range len(content) {
		_, err := decodeSegment(content[:length])
		require.Error(t, err, length)
	}
	_, err = decodeSegment(encodeSegment(header, slices.Delete(run.Entries, 1, 2)))
	require.ErrorContains(t, err, "has entry 13, expected 12")
}

func FuzzDecodeSegment(f *testing.F) {
	run := buildRun(model.EntryID{Term: 1, Index: 10}, 1, 2)
	f.Add(encodeSegment(recoverylog.SegmentHeader{Start: run.Start}, run.Entries), uint64(11))
	f.Fuzz(func(t *testing.T, content []byte, index uint64) {
		decoded, err := decodeSegment(content)
		if err != nil {
			return
		}
		position := model.EntryID{Term: 1, Index: index}
		if sliced, err := decoded.SliceAfter(position); err == nil && len(sliced.Entries) > 0 {
			require.Equal(t, index+1, sliced.Entries[0].ID.Index)
		}
	})
}
