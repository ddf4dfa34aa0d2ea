package apply

import (
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

const (
	// DeletionLogGenerations is how long a data node may be away and still catch up from the
	// deletion log: two hours at the default grace period.
	DeletionLogGenerations = 8 * model.GenerationsPerGrace
)

func (t *Transaction) applyMaintenance(command *indexcmd.Maintenance) error {
	switch {
	case command.AdvanceClock != nil:
		t.advanceClock(command)
	case command.PurgeBlobs:
		t.purgeBlobs()
	case command.PurgeLostBlobs != nil && t.Format >= model.Format6:
		t.purgeLostBlobs(command.PurgeLostBlobs)
	case command.DropSession != 0:
		t.dropSession(command.DropSession)
	case command.RecoveryLog != nil && t.Format >= model.Format5:
		return t.applyRecoveryLogStep(command.RecoveryLog)
	case command.CountUsage:
		t.countUsage()
	case command.SetIDSecret != nil:
		if t.Format >= model.Format2 && t.IDKey.IsZero() {
			t.IDKey = model.IDKey{Secret: *command.SetIDSecret, LastPlainID: t.LastID}
			t.ConfigVersion++
		}
	case command.ExpireUpload != nil:
		if upload := t.ReadUpload(*command.ExpireUpload); upload != nil && t.IsUploadExpired(upload) {
			t.discardUpload(upload)
		}
	case command.ExpireAttributes != nil && t.Format >= model.Format4:
		t.expireAttributes(command.ExpireAttributes)
	case command.TrimChanges != nil && t.Format >= model.Format5:
		t.trimChanges(command.TrimChanges)
	case len(command.QueueBlobs) > 0 && t.Format >= model.Format6:
		return t.queueBlobs(command.QueueBlobs)
	case command.TransitionVersion != nil && t.Format >= model.Format6:
		t.transitionVersion(command.TransitionVersion)
	case command.SetLifecycleProgress != nil && t.Format >= model.Format6:
		t.LifecycleProgress = command.SetLifecycleProgress.Shares
	case command.ExpireVersion != nil:
		expiry := command.ExpireVersion
		t.recordDependentChange(expiry.Target)
		// A conflict means that the rule has to be evaluated again, which the next scan does.
		deletion := &indexcmd.DeleteObject{Target: expiry.Target, Version: expiry.Version}
		_, _ = t.deleteObject(deletion, expiry.KnownIndex, true)
	default:
		return model.Errorf(model.CodeInvalidRequest, "the maintenance command has no operation")
	}
	return nil
}

// advanceClock moves the uptime forward, and starts at most one new generation: however far the
// uptime jumps, the floor passes a generation only after several further commits.
//
// The wall time never exceeds the clocks of a majority of the members, and gains on the uptime only as far
// as a gateway's clock agrees. One host's wrong clock therefore expires nothing early. A sole voter may share
// its host with that gateway, so its wall time gains only slowly beyond its maximum so far.
func (t *Transaction) advanceClock(step *indexcmd.Maintenance) {
	command := step.AdvanceClock
	if command.Uptime <= t.Uptime {
		return
	}
	t.recordPossibleFork(step.MayHaveForked)
	elapsed := command.Uptime.Milliseconds() - t.Uptime.Milliseconds()
	if t.Format >= model.Format6 {
		t.advanceAgeLimits(step, elapsed)
	}
	if step.HasSingleClock && t.Format >= model.Format4 {
		if t.SingleClock == nil {
			t.SingleClock = &rows.SingleClock{Time: t.WallTime, MaxTime: t.WallTime}
		}
		t.SingleClock = t.SingleClock.AddReading(command.WallTime, elapsed, t.GatewayTime)
		previous := max(t.WallTime, t.MaxWallTime)
		gain := min(max(0, t.GatewayTime-previous-elapsed), elapsed/rows.SingleClockGainDivisor)
		t.WallTime = min(command.WallTime, previous+elapsed+gain)
		t.MaxWallTime = max(previous, t.WallTime)
	} else {
		t.WallTime, t.MaxWallTime = min(command.WallTime, max(t.WallTime+elapsed, t.GatewayTime)), 0
		t.SingleClock = nil
	}
	if t.Format == model.Format4 {
		t.correctMirrorTimes(max(t.LeaderTime, t.MinTimestamp) + elapsed - max(command.WallTime, step.LatestWallTime))
		if command.Uptime/time.Second > t.Uptime/time.Second {
			t.UptimeSecondIndex = t.batch.index
		}
	}
	if t.Format >= model.Format4 {
		t.MinTimestamp = step.LatestWallTime
	}
	t.Uptime = command.Uptime
	if t.Format >= model.Format2 {
		t.LeaderTime = command.WallTime
	}
	if t.Uptime-t.GenerationStart >= t.GetGenerationInterval() {
		t.startGeneration()
	}
}

// limitMaxWallTime keeps a forward step of a sole voter's clock from passing a future date in rules.
func (t *Transaction) limitMaxWallTime(rules []model.LifecycleRule) {
	for _, rule := range rules {
		if t.WallTime < rule.ExpirationDate && rule.ExpirationDate <= t.MaxWallTime {
			t.MaxWallTime = t.WallTime
		}
	}
}

func (t *Transaction) startGeneration() {
	if t.Format >= model.Format3 {
		t.recordGenerationEnd()
	}
	t.Generation++
	t.GenerationStart = t.Uptime
	t.trimDeletionLog()
	t.trimRecentChanges()
	t.trimAttempts()
	t.trimRewinds()
}

// trimDeletionLog drops a grace period's generations at a time, to keep range deletions few.
// It keeps the whole log while a restore is unfinished, because no data node deletes meanwhile.
func (t *Transaction) trimDeletionLog() {
	if t.Generation-t.DeletionFloor < DeletionLogGenerations+model.GenerationsPerGrace || t.IsRestoreUnfinished() {
		return
	}
	lower := rows.TableDeletion.EncodeNumber(uint64(t.DeletionFloor))
	t.DeletionFloor += model.GenerationsPerGrace
	t.deleteRange(lower, rows.TableDeletion.EncodeNumber(uint64(t.DeletionFloor)))
}
