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
// bytes in that page. An upload log that the node could not read may hide records too.
//
// A hidden record is from an earlier incarnation, and can no longer be committed (I1). It is
// therefore not needed once a view has shown N verified copies of its partition (I5), none of which rests on it.

// hiddenRecordCheck is the position of the pass over all partitions that shows this.
type hiddenRecordCheck struct {
	partition model.PartitionID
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

// checkHiddenRecords advances the pass up to the first partition or slot that lacks a verified copy.
func (r *Reconciler) checkHiddenRecords(ctx context.Context) error {
	check, partitionCount := &r.collection.hiddenRecords, model.PartitionID(r.Store.GetIdentity().PartitionCount)
	end := partitionCount
	if check.partition >= partitionCount {
		check.partition = max(check.partition, model.FirstSlotPartition)
		end = model.GroupID(model.MaxGroupCount).GetSlotPartition(0)
	}
	queries := make([]indexquery.Query, min(end-check.partition, maxScansPerRead))
	for index := range queries {
		queries[index].Partition = &indexquery.PartitionQuery{Partition: check.partition + model.PartitionID(index)}
	}
	v, err := r.readView(ctx, queries)
	if err != nil {
		return err
	}
	if !v.isDeletionAllowed {
		return errCollectionDisabled
	}
	isDone := v.state.Format < model.Format6 && check.partition+model.PartitionID(len(queries)) == partitionCount
	for _, result := range v.results {
		page := result.Partition
		record := &page.Record
		if record.ID.IsSlot() && record.ID%model.GroupStride == 0 && record.Code == (model.StripeCode{}) {
			isDone = true // The map has no such group.
			break
		}
		isUnused := record.ID.IsSlot() && len(record.Owners) == 0
		if page.IsGroupAtRisk ||
			(!isUnused && ring.CountVerifiedCopies(record, page.Holders) < max(1, len(record.Owners))) {
			check.retryAt = r.Clock().Add(check.backoff.Advance(minDropRetryDelay, maxDropRetryDelay))
			return nil
		}
		check.partition++
	}
	if isDone || check.partition == model.GroupID(model.MaxGroupCount).GetSlotPartition(0) {
		r.Logger.Info("every partition has all its copies; no blob depends on an unreadable page or log directory")
		r.Store.DiscardHiddenRecords()
	}
	return nil
}
