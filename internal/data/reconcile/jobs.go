package reconcile

import (
	"context"
	"time"
)

// The due times of a job that has work now, and of one that has none.
var (
	dueNow   = time.Time{}
	dueNever = time.Unix(1<<62, 0)
)

// job is one kind of the reconciler's work. Its due time decides both whether a step runs it and
// how long the loop sleeps, so the two cannot disagree.
type job struct {
	name       string
	getDueTime func() time.Time
	// run does a bounded amount of the work.
	run func(context.Context) error
}

// listJobs returns the jobs in the order in which a step runs them.
func (r *Reconciler) listJobs() []job {
	saveCheckpoint := func(context.Context) error { return r.SaveCheckpoint() }
	return []job{
		{"save the lineage", r.getLineageDueTime, saveCheckpoint},
		{"report losses", r.getLossDueTime, r.reportLosses},
		{"apply the deletion log", r.getDeletionLogDueTime, r.applyDeletionLog},
		{"collect garbage", r.getCollectionDueTime, r.collectGarbage},
		{"check the hidden records", r.getHiddenRecordDueTime, r.checkHiddenRecords},
		{"search for orphans", r.getOrphanSearchDueTime, r.searchForOrphans},
		{"erase the retired disk", r.getRetirementDueTime, r.eraseRetiredDisk},
		{"backfill", r.getBackfillDueTime, r.backfillPartitions},
		{"verify the remaining copies", r.getSurplusDueTime, r.verifyRemainingCopies},
		{"confirm partitions", r.getConfirmationDueTime, r.confirmPartitions},
		{"encode stripes", r.getEncodingDueTime, r.encodeStripes},
		{"save the checkpoint", r.getCheckpointDueTime, saveCheckpoint},
	}
}

// runDueJobs returns the name and the error of the first job that fails.
func (r *Reconciler) runDueJobs(ctx context.Context) (failedJob string, err error) {
	for _, next := range r.jobs {
		if r.Clock().Before(next.getDueTime()) {
			continue
		}
		if err := next.run(ctx); err != nil {
			return next.name, err
		}
	}
	return "", nil
}

// findNextDueTime returns when the next step has work.
func (r *Reconciler) findNextDueTime() time.Time {
	dueTime := r.getPlanningDueTime()
	for _, next := range r.jobs {
		dueTime = pickEarlier(dueTime, next.getDueTime())
	}
	return dueTime
}

func pickEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}
