package undo

import (
	"context"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/salvage"
)

// applyUploadTimes sets ModifiedAt of each version that was copied back after a restore to the time of its upload.
// undatedKeys have such a version without a recorded time, and laterUploadKeys have one from after u.Time.
// inProgressKeys have one whose upload may have been in progress at u.Time.
func (u *undoer) applyUploadTimes(
	ctx context.Context, keys []indexread.KeyHistory,
) (undatedKeys, laterUploadKeys, inProgressKeys map[string]bool, err error) {
	var laterVersions []*indexquery.ListedObject
	for _, history := range keys {
		for index := 0; index < len(history) && history[index].ModifiedAt > u.Time.UnixMilli(); index++ {
			if version := &history[index]; !u.UndoesOnlyDeletes && !version.IsDeleteMarker &&
				version.Origin.UndoTarget == 0 {
				laterVersions = append(laterVersions, version)
			}
		}
	}
	uploadTimes, err := salvage.ReadUploadTimes(ctx, u.index, u.bucket.Name, laterVersions)
	undatedKeys, laterUploadKeys, inProgressKeys = map[string]bool{}, map[string]bool{}, map[string]bool{}
	for version, uploadedAt := range uploadTimes {
		if uploadedAt.IsZero() {
			undatedKeys[version.Key] = true
		} else {
			version.ModifiedAt = min(version.ModifiedAt, uploadedAt.UnixMilli())
		}
		if uploadedAt.UnixMilli() > u.Time.UnixMilli() {
			laterUploadKeys[version.Key] = true
		}
		if salvage.MayBeUncommittedAt(uploadedAt, u.Time) {
			inProgressKeys[version.Key] = true
		}
	}
	return undatedKeys, laterUploadKeys, inProgressKeys, err
}
