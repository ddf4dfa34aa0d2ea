package undo

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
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
	finishedAt := current.Settings.CollectionResumedAt
	if endedAt := current.Settings.RestoreEndedAt; endedAt != 0 {
		finishedAt = min(finishedAt, endedAt)
	}
	if finishedAt <= current.Settings.Format4UpgradedAt {
		finishedAt = 0 // The upgrade sets RestoreEndedAt to its own time, however old the restore is.
	}
	// A lineage is the time of its restore by the clock of one member, which may be slow.
	restoredAt := max(int64(state.Lineage), finishedAt)
	for _, point := range slices.Backward(result.Restores.Points) {
		if max(point.Time, point.MutationTime) <= targetTime && targetTime < restoredAt {
			return time.UnixMilli(restoredAt).UTC(), nil
		}
		restoredAt = int64(point.Lineage)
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
