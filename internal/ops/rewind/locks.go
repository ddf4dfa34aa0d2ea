package rewind

import (
	"cmp"
	"context"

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
	if former.Retention.RetainUntil > p.startTime {
		active.Retention = former.Retention
	}
	return active
}

// planLocks adds to plan what the live versions lack of the former locks. The lock of a destroyed version passes to
// the newest live one with its bytes, because nothing else brings that version back.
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
		if other := required[holder].Retention; other.RetainUntil > active.Retention.RetainUntil {
			active.Retention = other
		}
		active.LegalHold = cmp.Or(active.LegalHold, required[holder].LegalHold)
		required[holder] = active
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
