package reconcile

import (
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// An unreadable page may hide a record of any partition, so the store keeps its segment, and with it the deleted
// bytes in that page. A hidden record is from an earlier incarnation, and can no longer be committed (I1). It is
// therefore not needed once a view has shown N verified copies of its partition (I5), none of which rests on it.

// hiddenRecordCheck is the position of the pass over all partitions that shows this.
type hiddenRecordCheck struct {
	partition int
	retryAt   time.Time
	backoff   wait.Backoff
}

func (r *Reconciler) getHiddenRecordDueTime() time.Time {
	switch check := &r.collection.hiddenRecords; {
	case !r.settings.CollectionEnabled || !r.Store.MayHaveHiddenRecords():
		return dueNever
	case check.retryAt.After(r.earliestDropAt):
		return check.retryAt
	}
	return r.earliestDropAt
}

// checkHiddenRecords advances the pass up to the first partition that lacks a verified copy.
func (r *Reconciler) checkHiddenRecords(ctx context.Context) error {
	check, partitionCount := &r.collection.hiddenRecords, r.Store.GetIdentity().PartitionCount
	queries := make([]indexquery.Query, min(partitionCount-check.partition, maxScansPerRead))
	for index := range queries {
		queries[index].Partition = &indexquery.PartitionQuery{Partition: model.PartitionID(check.partition + index)}
	}
	v, err := r.readView(ctx, queries)
	if err != nil {
		return err
	}
	if !v.isDeletionAllowed {
		return errCollectionDisabled
	}
	for _, result := range v.results {
		page := result.Partition
		if ring.CountVerifiedCopies(&page.Record, page.Holders) < max(1, len(page.Record.Owners)) {
			check.retryAt = r.Clock().Add(check.backoff.Advance(minDropRetryDelay, maxDropRetryDelay))
			return nil
		}
		check.partition++
	}
	if check.partition == partitionCount {
		r.Logger.Info("every partition has all its copies; the segments with unreadable pages will be removed")
		r.Store.DiscardHiddenRecords()
	}
	return nil
}
