package deletionproof

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// applyRestores precedes the stages. A restore takes back the changes after its backup, and they take effect again
// only when they are copied back or repeated. A time that follows the backup therefore counts as the restore's end.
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
	followsBackup := func(value time.Time) bool {
		return settings.RestoreKind == model.RestoreUnknown || slices.ContainsFunc(points,
			func(point indexquery.RestorePoint) bool { return point.Time < value.UnixMilli() })
	}
	if len(points) > 0 && settings.RestoreEndedAt == 0 && (followsBackup(c.Before) || followsBackup(c.VersionsGoneAt)) {
		return []Holder{{Kind: KindRestore, Reason: "a restore may have revived deleted objects, " +
			"and its end is recorded only from format 4 on; upgrade every process"}}, nil
	}
	endedAt := time.UnixMilli(settings.RestoreEndedAt)
	isMoved := c.Before.Before(endedAt) && followsBackup(c.Before)
	if isMoved {
		c.Before = endedAt
	}
	if c.VersionsGoneAt.Before(endedAt) && (isMoved || followsBackup(c.VersionsGoneAt)) {
		c.VersionsGoneAt = time.Time{}
	}
	return nil, nil
}
