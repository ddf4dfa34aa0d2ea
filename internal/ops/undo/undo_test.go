package undo

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// singleKeyIndex has the bucket "photos" with one key, and answers each command with commitResult.
type singleKeyIndex struct {
	history      indexread.KeyHistory
	commitResult indexcmd.CommandResult
}

func (i singleKeyIndex) QueryAll(
	_ context.Context, queries []indexquery.Query,
) (results []indexquery.QueryResult, _ indexquery.State, _ error) {
	for _, query := range queries {
		result := indexquery.QueryResult{
			Restores: &indexquery.RestoreHistory{}, Settings: &model.Settings{}, LastID: uint64(i.history[0].Version),
			Objects: &indexquery.ObjectPage{Objects: slices.Clone(i.history)},
		}
		if query.Resolve != nil && query.Resolve.Bucket == "photos" {
			result.Bucket = &model.Bucket{Name: "photos", Versioning: model.VersioningEnabled}
		}
		results = append(results, result)
	}
	return results, indexquery.State{Format: model.Format4}, nil
}

func (i singleKeyIndex) CommitAll(_ context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error) {
	return slices.Repeat([]indexcmd.CommandResult{i.commitResult}, len(commands)), nil
}

func (i singleKeyIndex) runUndo(t *testing.T, target time.Time) (action Action, _ *Report) {
	report, err := Run(t.Context(), i, Options{
		Bucket: "photos", Time: target,
		OnKey: func(_ string, reported Action) { action = reported }, OnProgress: func(*Report) {},
	})
	require.NoError(t, err)
	return action, report
}

func TestUndoUsesTheWriteTimeOfAVersionWithARaisedDate(t *testing.T) {
	futureTime := time.Now().Add(time.Hour).UnixMilli()
	for _, isDeleteMarker := range []bool{false, true} {
		origin := model.VersionOrigin{IsKnown: true, Predecessor: 1, TimeOffset: futureTime - 2000}
		index := singleKeyIndex{history: indexread.KeyHistory{
			{Version: 2, ModifiedAt: futureTime, Origin: origin, IsDeleteMarker: isDeleteMarker},
			{Version: 1, ModifiedAt: futureTime},
		}}
		for _, targetTime := range []int64{3000, 8500} {
			action, _ := index.runUndo(t, time.UnixMilli(targetTime))
			require.Empty(t, action, "isDeleteMarker=%t targetTime=%d", isDeleteMarker, targetTime)
		}
	}
}

func TestUndoOfAVersionFromAFastClockIsReversible(t *testing.T) {
	index := singleKeyIndex{
		history:      indexread.KeyHistory{{Version: 1, ModifiedAt: 8000}},
		commitResult: indexcmd.CommandResult{ModifiedAt: 9000, TimeOffset: 7000},
	}
	action, report := index.runUndo(t, time.UnixMilli(1000))
	require.Equal(t, ActionHide, action)
	require.EqualValues(t, 1999, report.ReversalTime.UnixMilli())
	index.history = slices.Insert(index.history, 0, indexquery.ListedObject{
		Version: 2, ModifiedAt: 9000, IsDeleteMarker: true,
		Origin: model.VersionOrigin{IsKnown: true, Predecessor: 1, UndoTarget: 1000, TimeOffset: 7000},
	})
	action, _ = index.runUndo(t, report.ReversalTime)
	require.Equal(t, ActionUndelete, action)
}

// Version 2 may come from a fast clock, or version 3 from a slow one.
func TestKeyIsUnknownBetweenInvertedWriteTimes(t *testing.T) {
	for _, isDeleteMarker := range []bool{false, true} {
		origin := model.VersionOrigin{IsKnown: true, Predecessor: 2, TimeOffset: 7000}
		index := singleKeyIndex{history: indexread.KeyHistory{
			{Version: 3, ModifiedAt: 9000, Origin: origin, IsDeleteMarker: isDeleteMarker},
			{Version: 2, ModifiedAt: 8000}, {Version: 1, ModifiedAt: 1000},
		}}
		for targetTime, expected := range map[int64]Action{2000: ActionUnknown, 7999: ActionUnknown, 8000: ""} {
			action, _ := index.runUndo(t, time.UnixMilli(targetTime))
			require.Equal(t, expected, action, "isDeleteMarker=%t targetTime=%d", isDeleteMarker, targetTime)
		}
	}
}

func TestAttributesAreUnknownBetweenInvertedChangeTimes(t *testing.T) {
	source := &model.Object{ModifiedAt: 1000}
	source.RecordAttributeChange(8000, nil, true)
	for offset := range int64(2 * model.MaxFormerAttributesCount) {
		source.RecordAttributeChange(2000+offset, nil, true)
		for targetTime, expected := range map[int64]bool{1500: false, 5000: true, 8000: false} {
			var planned change
			(&undoer{Options: Options{Time: time.UnixMilli(targetTime)}}).selectAttributes(&planned, source)
			require.Equal(t, expected, planned.hasUnknownAttributes, "offset=%d targetTime=%d", offset, targetTime)
		}
	}
}

func TestChangesFromAFastClockEvictNoValidAttributes(t *testing.T) {
	source := &model.Object{ModifiedAt: 1000}
	for offset := range int64(model.MaxFormerAttributesCount) {
		source.RecordAttributeChange(602_000+offset, nil, true)
	}
	source.RecordAttributeChange(3000, nil, true)
	var planned change
	(&undoer{Options: Options{Time: time.UnixMilli(1500)}}).selectAttributes(&planned, source)
	require.False(t, planned.hasUnknownAttributes)
}
