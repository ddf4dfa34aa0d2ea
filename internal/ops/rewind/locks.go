package rewind

import (
	"cmp"
	"context"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// A run puts back the legal holds and retentions that were taken away, and never takes one away.

// getActiveLock returns the parts of a former lock that still protect a version.
func (p *planner) getActiveLock(former model.ObjectLock) (active model.ObjectLock) {
	if !p.bucket.Lock.IsEnabled {
		return active
	}
	if former.LegalHold == model.LegalHoldOn {
		active.LegalHold = former.LegalHold
	}
	if p.clock.MeasureRetention(former.Retention) > 0 {
		active.Retention = former.Retention
	}
	return active
}

// mergeLocks returns the legal hold of either lock, and the longer retention.
func mergeLocks(first, second model.ObjectLock) model.ObjectLock {
	if second.Retention.RetainUntil > first.Retention.RetainUntil {
		first.Retention = second.Retention
	}
	first.LegalHold = cmp.Or(first.LegalHold, second.LegalHold)
	return first
}

// planLocks adds to plan what the live versions lack of the former locks. The lock of a destroyed version passes to
// the newest live one with its bytes, or else to the copy that the run makes, because nothing else brings it back.
func (p *planner) planLocks(plan *keyPlan, former, live history) {
	required := map[*indexquery.ListedObject]model.ObjectLock{}
	for index := range former {
		version := &former[index]
		active := p.getActiveLock(version.Details.Lock)
		if active == (model.ObjectLock{}) {
			continue
		}
		holder := cmp.Or(live.findObject(func(other *indexquery.ListedObject) bool {
			return other.Version == version.Version && other.MD5 == version.MD5
		}), live.findContent(version))
		if holder != nil {
			required[holder] = mergeLocks(active, required[holder])
			continue
		}
		if plan.copyLocks == nil {
			plan.copyLocks = map[contentID]model.ObjectLock{}
		}
		plan.copyLocks[getContentID(version)] = mergeLocks(active, plan.copyLocks[getContentID(version)])
	}
	for index := range live {
		version := &live[index]
		lock, isRequired := required[version]
		if !isRequired {
			continue
		}
		if lock.LegalHold == model.LegalHoldOn && version.Details.Lock.LegalHold != model.LegalHoldOn {
			plan.lockUpdates = append(plan.lockUpdates,
				indexcmd.UpdateObject{Version: version.Version, LegalHold: lock.LegalHold})
		}
		// The index refuses this while a shorter retention in the other mode lasts, and the run then reports that.
		if version.Details.Lock.Retention.RetainUntil < lock.Retention.RetainUntil {
			plan.lockUpdates = append(plan.lockUpdates,
				indexcmd.UpdateObject{Version: version.Version, Retention: &lock.Retention})
		}
	}
}

func (k keyRewinder) restoreLocks(ctx context.Context) {
	for _, update := range k.lockUpdates {
		update.Target = k.getTarget()
		k.reportOutcome(ActionRelock, nil, k.commit(ctx, indexcmd.Command{UpdateObject: &update}))
	}
}

// lockExportBucket lets the export bucket take the locked versions of plans. It precedes their copies, which would
// conflict with a change of the bucket.
func (b *bucketRewinder) lockExportBucket(ctx context.Context, plans []*keyPlan) error {
	exportsLock := func(plan *keyPlan) bool {
		return slices.ContainsFunc(plan.removed, func(version *indexquery.ListedObject) bool {
			return plan.copyLocks[getContentID(version)] != model.ObjectLock{}
		})
	}
	if b.IsDryRun || !slices.ContainsFunc(plans, exportsLock) {
		return nil
	}
	bucket, err := b.openExportBucket(ctx, true)
	if err != nil || bucket.Lock.IsEnabled {
		return err
	}
	update := &indexcmd.UpdateBucket{Bucket: bucket.ID, Lock: &model.BucketLock{IsEnabled: true}}
	_, err = b.cluster.Commit(ctx, indexcmd.Command{UpdateBucket: update})
	b.exportBucket = nil
	return err
}
