package rewind

import (
	"context"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// checkTargetSecond fails if Target may be the listed time of a selected version that was written after it.
// It reads the log, because that version may have been destroyed since.
func (r *rewinder) checkTargetSecond(ctx context.Context) error {
	if !indexread.IsWholeSecond(r.Target) {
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
	var ambiguity error
	err = r.ScanLaterBatches(func(batch *indexcmd.Batch) bool {
		if !batch.Stamp.HasTime() {
			return true
		} else if batch.Stamp.Time >= r.Target.Add(time.Second).UnixMilli() {
			return false
		}
		for _, command := range batch.Commands {
			target, _ := command.GetObjectKey()
			isUpload := command.PutObject != nil || command.CompleteUpload != nil
			if isUpload && !isExcluded[target.Bucket] && strings.HasPrefix(target.Key, r.Prefix) {
				ambiguity = indexread.NewAmbiguousTimeError(r.Target, target.Key)
			}
		}
		return ambiguity == nil
	})
	if err != nil {
		return err
	}
	return ambiguity
}
