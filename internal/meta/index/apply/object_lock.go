package apply

import (
	"cmp"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// checkLock is the guard of Object Lock. Every command that destroys a version or edits its lock passes it.
func (t *Transaction) checkLock(m *mutation) error {
	if m.lock != (model.ObjectLock{}) {
		if err := m.key.bucket.RequireLock(); err != nil {
			return err
		}
	}
	if m.destroyed != nil && m.destroyed.Lock.LegalHold == model.LegalHoldOn {
		return model.Errorf(model.CodeObjectLocked, "the version has a legal hold")
	}
	if m.destroyed != nil {
		return t.checkRetentionEnded(m.destroyed.Lock.Retention, m.bypassesGovernance)
	}
	if m.edited != nil && m.key.bucket.Lock.IsEnabled {
		stored := t.findKeyVersion(m.key, m.edited.Version).Lock.Retention
		if !m.edited.Lock.Retention.Includes(stored) {
			return t.checkRetentionEnded(stored, m.bypassesGovernance)
		}
	}
	return nil
}

func (t *Transaction) checkRetentionEnded(retention model.Retention, bypassesGovernance bool) error {
	remaining := t.GetRetentionClock().MeasureRetention(retention)
	if remaining == 0 || (retention.Mode == model.RetentionGovernance && bypassesGovernance) {
		return nil
	}
	date := retention.FormatDate()
	if retention.RetainUntil > t.Time {
		return model.Errorf(model.CodeObjectLocked, "the version has a %s retention until %s", retention.Mode, date)
	}
	return model.Errorf(model.CodeObjectLocked,
		"the version has a %s retention until %s, which lasts another %d s because the cluster has been stopped or "+
			"its clock has jumped ahead", retention.Mode, date, remaining/millisecondsPerSecond+1)
}

// startRetention assigns EndUptime, unless it is assigned already. If the cluster's and the gateway's clock disagree,
// the earlier one gives the longer retention.
func (t *Transaction) startRetention(retention model.Retention) model.Retention {
	if retention.Mode != model.RetentionNone && retention.EndUptime == 0 {
		retention.EndUptime = t.computeEndUptime(retention.RetainUntil - min(t.batch.time, t.batch.clientTime))
	}
	return retention
}

// computeEndUptime takes milliseconds. The stored uptime trails the present by up to one clock step.
func (t *Transaction) computeEndUptime(length int64) int64 {
	return (t.Uptime + t.GetClockStep()).Milliseconds() + max(1, length)
}

// assignLock gives the new version of m, which has its timestamp, the requested lock or the bucket's default.
func (t *Transaction) assignLock(m *mutation, version *model.Object) {
	version.Lock = m.lock
	version.Lock.Retention = t.startRetention(m.lock.Retention)
	defaults := m.key.bucket.Lock
	if defaults.DefaultMode != model.RetentionNone && m.lock.Retention.Mode == model.RetentionNone &&
		!version.IsDeleteMarker {
		end := defaults.ComputeDefaultEnd(version.ModifiedAt)
		version.Lock.Retention = model.Retention{
			Mode: defaults.DefaultMode, RetainUntil: end, EndUptime: t.computeEndUptime(end - version.ModifiedAt),
		}
	}
}

// editLock applies the fields of command to the lock of m.edited.
func (t *Transaction) editLock(m *mutation, command *indexcmd.UpdateObject) error {
	if t.Format < model.Format6 || (command.Retention == nil && command.LegalHold == model.LegalHoldNone) {
		return nil
	}
	lock := &m.edited.Lock
	lock.LegalHold, m.bypassesGovernance = cmp.Or(command.LegalHold, lock.LegalHold), command.BypassesGovernance
	if command.Retention != nil {
		retention := t.startRetention(*command.Retention)
		// After a jump of the clock, a later date can be a shorter time.
		if retention.Mode == lock.Retention.Mode && retention.RetainUntil >= lock.Retention.RetainUntil {
			retention.EndUptime = max(retention.EndUptime, lock.Retention.EndUptime)
		}
		lock.Retention = retention
	}
	return m.key.bucket.RequireLock()
}

// validateBucketLock keeps every version of a bucket with Object Lock from being replaced.
func validateBucketLock(bucket *model.Bucket) error {
	if bucket.Lock.IsEnabled && bucket.Versioning != model.VersioningEnabled {
		return model.Errorf(model.CodeInvalidBucketState,
			"the bucket %q cannot have Object Lock unless its versioning is and stays enabled", bucket.Name)
	}
	return nil
}
