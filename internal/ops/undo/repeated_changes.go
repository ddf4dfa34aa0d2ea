package undo

import (
	"cmp"
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// readRestoreTime returns Report.RestoredAt.
func (u *undoer) readRestoreTime(ctx context.Context) (time.Time, error) {
	result, state, err := indexread.RunQuery(ctx, u.index, indexquery.Query{Restores: true})
	if err != nil {
		return time.Time{}, err
	}
	targetTime := u.Time.UnixMilli()
	current, _, err := indexread.RunQuery(ctx, u.index, indexquery.Query{Settings: true})
	if err != nil {
		return time.Time{}, err
	}
	// A lineage is the time of its restore by the clock of one member, which may be slow.
	restoredAt := max(int64(state.Lineage), current.Settings.GetRestoreFinishedAt())
	if state.Format >= model.Format4 && current.Settings.NeedsSalvage(state.Lineage) {
		restoredAt = max(restoredAt, time.Now().UnixMilli(), targetTime+1)
	}
	for _, point := range slices.Backward(result.Restores.Points) {
		if cmp.Or(point.ForkTime, max(point.Time, point.MutationTime)) <= targetTime && targetTime < restoredAt {
			return time.UnixMilli(restoredAt).UTC(), nil
		}
		restoredAt = max(int64(point.Lineage), point.PreviousFinishedAt)
	}
	return time.Time{}, nil
}

// hasRepeatedDelete reports whether a delete marker after source, which may be nil, can stand for a delete
// before u.Time.
func (u *undoer) hasRepeatedDelete(history indexread.KeyHistory, source *indexquery.ListedObject) bool {
	return source != nil && slices.ContainsFunc(history, func(version indexquery.ListedObject) bool {
		return version.IsDeleteMarker && version.Version > source.Version && version.Origin.UndoTarget == 0 &&
			!u.report.RestoredAt.IsZero()
	})
}
