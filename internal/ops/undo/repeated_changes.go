package undo

import (
	"context"
	"math"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/ops/indexread"
)

// readRepetitionEnd returns undoer.repetitionEnd.
func (u *undoer) readRepetitionEnd(ctx context.Context) (repetitionEnd int64, err error) {
	results, state, err := u.index.QueryAll(ctx, []indexquery.Query{{Restores: true}, {Settings: true}})
	if err != nil {
		return 0, err
	}
	points, targetTime := results[0].Restores.Points, u.Time.UnixMilli()
	restoredAt := int64(state.Lineage) // A lineage is the time of its restore.
	for index, point := range slices.Backward(points) {
		if max(point.Time, point.MutationTime) <= targetTime && targetTime < restoredAt {
			if index == len(points)-1 && results[1].Settings.IsClosed {
				return math.MaxInt64, nil
			}
			repetitionEnd = max(repetitionEnd, point.OpenedAt)
		}
		restoredAt = int64(point.Lineage)
	}
	return repetitionEnd, nil
}

// hasRepeatedDelete reports whether a delete marker after source, which may be nil, can stand for a delete
// before u.Time.
func (u *undoer) hasRepeatedDelete(history indexread.KeyHistory, source *indexquery.ListedObject) bool {
	return source != nil && slices.ContainsFunc(history, func(version indexquery.ListedObject) bool {
		return version.IsDeleteMarker && version.Version > source.Version && version.Origin.UndoTarget == 0 &&
			version.ModifiedAt <= u.repetitionEnd
	})
}
