package rewind

import (
	"context"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// checkTargetSecond fails if Target may be the listed time of a selected version that was written after it.
func (r *rewinder) checkTargetSecond(ctx context.Context) error {
	if !model.IsWholeSecond(r.Target) {
		return nil
	}
	listing, _, err := indexread.RunQuery(ctx, r.cluster, indexquery.Query{ListBuckets: true})
	if err != nil {
		return err
	}
	// A bucket that no longer exists may be the selected one.
	isExcluded := map[model.BucketID]bool{}
	for _, bucket := range listing.Buckets {
		isExcluded[bucket.ID] = r.Bucket != "" && bucket.Name != r.Bucket
	}
	return r.CheckListedTime(func(target indexcmd.ObjectKey) bool {
		return !isExcluded[target.Bucket] && strings.HasPrefix(target.Key, r.Prefix)
	})
}
