package undo

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// readRestoreTime returns Report.RestoredAt. A lost period without a recorded start or end is as long as it can have
// been, or with u.AssumesNoLostChanges as long as it is known to have been.
func (u *undoer) readRestoreTime(ctx context.Context) (time.Time, error) {
	history, settings, state, err := indexread.ReadRestores(ctx, u.index)
	if err != nil {
		return time.Time{}, err
	}
	targetTime := u.Time.UnixMilli()
	present := max(time.Now().UnixMilli(), targetTime+1)
	finishedAt, upgradedAt := settings.GetRestoreFinishedAt(), settings.Format4UpgradedAt
	if settings.NeedsSalvage(state.Lineage) {
		finishedAt = max(finishedAt, present)
	}
	lineage := state.Lineage
	for _, point := range slices.Backward(history.Points) {
		isStartUnknown := point.Kind == model.RestoreUnknown && point.ForkTime == 0 && !u.AssumesNoLostChanges
		if isStartUnknown || cmp.Or(point.ForkTime, max(point.Time, point.MutationTime)) <= targetTime {
			// A lineage is the time of its restore by the clock of one member, which may be slow.
			restoredAt := max(int64(lineage), finishedAt)
			if finishedAt == 0 && restoredAt <= targetTime && targetTime < upgradedAt && !u.AssumesNoLostChanges {
				restoredAt, err = u.findWriteAfterRestore(ctx, point, upgradedAt)
			}
			if err != nil || targetTime < restoredAt {
				return time.UnixMilli(restoredAt).UTC(), err
			}
		}
		lineage, finishedAt = point.Lineage, point.PreviousFinishedAt
	}
	return time.Time{}, nil
}

var errWriteFound = errors.New("a write after the restore precedes the target time")

// findWriteAfterRestore returns the time of the first write under u.Prefix that followed the restore of point, but at
// most maxTime. It stops at any such time up to u.Time. The times are in milliseconds since the Unix epoch.
func (u *undoer) findWriteAfterRestore(
	ctx context.Context, point indexquery.RestorePoint, maxTime int64,
) (writtenAt int64, err error) {
	writtenAt = maxTime
	err = indexread.WalkKeys(ctx, u.index, u.bucket.ID, u.Prefix, func(keys []indexread.KeyHistory) error {
		for _, version := range slices.Concat(keys...) {
			if uint64(version.Version) > point.LastID {
				writtenAt = min(writtenAt, version.ModifiedAt)
			}
		}
		if writtenAt <= u.Time.UnixMilli() {
			return errWriteFound
		}
		return nil
	})
	if errors.Is(err, errWriteFound) {
		err = nil
	}
	return writtenAt, err
}

// hasRepeatedDelete reports whether a delete marker after source, which may be nil, can stand for a delete
// before u.Time.
func (u *undoer) hasRepeatedDelete(history indexread.KeyHistory, source *indexquery.ListedObject) bool {
	return source != nil && slices.ContainsFunc(history, func(version indexquery.ListedObject) bool {
		return version.IsDeleteMarker && version.Version > source.Version && version.Origin.UndoTarget == 0 &&
			!u.report.RestoredAt.IsZero()
	})
}
