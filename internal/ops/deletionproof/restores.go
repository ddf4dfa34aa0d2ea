package deletionproof

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// applyRestores precedes the stages. A restore takes back the changes after its backup, and they take effect again
// only when the operator repeats them. A time that follows the backup therefore counts as the restore's end.
func (c *checker) applyRestores(ctx context.Context) ([]Holder, error) {
	history, _, err := c.index.Query(ctx, indexquery.Query{Restores: true})
	if err != nil {
		return nil, err
	}
	result, state, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return nil, err
	}
	settings, points := result.Settings, history.Restores.Points
	if settings.IsRestoreInProgress(state.Lineage) {
		return []Holder{{Kind: KindRestore, Reason: "a restore may have revived deleted objects; " +
			"run `photostore finish-restore`, repeat the deletes, and run `photostore open`"}}, nil
	}
	// After a fork or an adoption, the index may have lost changes of any age.
	chain := history.Restores.GetChain(settings.InterruptedRestoreCount)
	hasFork := settings.RestoreKind == model.RestoreUnknown || chain[:len(chain)-1].HasKind(model.RestoreUnknown)
	followsBackup := func(value time.Time) bool {
		return hasFork || slices.ContainsFunc(points,
			func(point indexquery.RestorePoint) bool { return point.Time < value.UnixMilli() })
	}
	if len(points) > 0 && settings.RestoreEndedAt == 0 && (followsBackup(c.Before) || followsBackup(c.VersionsGoneAt)) {
		return []Holder{{Kind: KindRestore, Reason: "a restore may have revived deleted objects, " +
			"and its end is recorded only from format 4 on; upgrade every process"}}, nil
	}
	endedAt := time.UnixMilli(settings.RestoreEndedAt)
	c.hasLostDeletes = c.Before.Before(endedAt) && followsBackup(c.Before)
	if c.hasLostDeletes {
		c.Before = endedAt
	}
	if c.VersionsGoneAt.Before(endedAt) && (c.hasLostDeletes || followsBackup(c.VersionsGoneAt)) {
		c.VersionsGoneAt = time.Time{}
	}
	if c.hasLostDeletes && c.VersionsGoneAt.IsZero() {
		return []Holder{{Kind: KindRestore, Reason: "a restore has taken back the deletes before that time, and the " +
			"index does not show when they were repeated; give a --before that follows " +
			endedAt.UTC().Format(time.RFC3339Nano) + " and the last delete that you repeated"}}, nil
	}
	return nil, nil
}

// backdateRepeatedChanges dates each change that hid a version from before the end of a restore, or removed one of its
// tags, at that version's own time. endedAt is in milliseconds since the Unix epoch.
func backdateRepeatedChanges(history indexread.KeyHistory, endedAt int64) {
	for index := range history {
		version := &history[index]
		if version.ModifiedAt >= endedAt {
			continue
		}
		version.TagsReplacedAt = min(version.TagsReplacedAt, version.ModifiedAt)
		if index > 0 {
			history[index-1].Origin = model.VersionOrigin{} // countHeldVersions then ignores the successor's time.
		}
	}
}
