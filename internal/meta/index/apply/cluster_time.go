package apply

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

const (
	// maxClockResetCount bounds the header.
	maxClockResetCount = 8
	// maxSetClockDifference is how far a SetClock may differ from the members' last reading. It covers their delays.
	maxSetClockDifference = 10 * time.Second
)

// advanceTime returns the timestamp for the records of batch.
func (t *Transaction) advanceTime(batch *indexcmd.Batch) int64 {
	if t.Format < model.Format5 {
		return t.selectTimestamp(batch.Time)
	}
	formerTime := t.Time
	if stamp := batch.Stamp; stamp == nil {
		t.Time = max(t.Time, batch.Time) // No leader has proposed the batch. A tool applies it to its own index.
	} else if stamp.ResetIndex == t.GetLastClockReset().Index {
		t.Time = max(t.Time, stamp.Time)
	}
	t.recordForwardStep(formerTime)
	if t.SingleClock != nil {
		t.SingleClock = t.SingleClock.AddTimestamp(t.Time)
	}
	if t.Format >= model.Format6 && slices.ContainsFunc(batch.Commands, startsAge) {
		if t.IsClusterTimeLagging(0) {
			t.AgeLimits = t.AgeLimits.AddTimestamp(t.Time)
		} else {
			t.LimitAgesBehind(t.Time)
			t.UnconfirmedWrites.AddTimestamp(t.Time)
		}
	}
	return t.Time
}

// startsAge reports whether command may assign a timestamp from which a lifecycle rule counts days.
func startsAge(command indexcmd.Command) bool {
	return command.PutObject != nil || command.DeleteObject != nil || command.UpdateObject != nil ||
		command.CreateUpload != nil || command.CompleteUpload != nil || command.LinkVersion != nil
}

// advanceAgeLimits precedes a step of the clocks by elapsed milliseconds.
func (t *Transaction) advanceAgeLimits(step *indexcmd.Maintenance, elapsed int64) {
	if t.SingleClock != nil && !step.HasSingleClock {
		t.AgeLimits = t.AgeLimits.AddSingleClock(t.SingleClock, t.Time)
	}
	latest := max(step.AdvanceClock.WallTime, step.LatestWallTime)
	t.LimitAgesBehind(latest - elapsed)
	t.AgeLimits = t.AgeLimits.AddUptime(elapsed, latest)
	t.UnconfirmedWrites.ConfirmBefore(cmp.Or(step.PolledTime, t.Time+1))
}

// startClusterTime begins at the members' time, in an index that has had an earlier format.
func (t *Transaction) startClusterTime() {
	t.Time = max(t.batch.time, t.VersionTime, t.ChangeTime, t.MaxMarkerTime)
	start := min(t.batch.time, max(t.LeaderTime, t.WallTime)+model.ClockTolerance.Milliseconds())
	t.resetClock(model.ClockReset{Time: start, IsUpgrade: true})
	t.VersionTime, t.UptimeSecondIndex, t.MaxMarkerTime = 0, 0, 0
}

func (t *Transaction) resetClock(reset model.ClockReset) {
	reset.Index, reset.LastID, reset.FormerTime = t.batch.index, t.LastID, t.Time
	kept := t.ClockResets[max(0, len(t.ClockResets)+1-maxClockResetCount):]
	t.ClockResets = append(slices.Clone(kept), reset)
	t.Time, t.batch.time = reset.Time, reset.Time
}

func (t *Transaction) setClock(command *indexcmd.SetClock) (result indexcmd.CommandResult, err error) {
	earliest, latest, target := t.LeaderTime, t.LeaderTime, command.Time
	if t.Format >= model.Format6 {
		// Every voter of a majority has to agree, and their clocks correct a small error of the operator's.
		latest = max(earliest, t.MinTimestamp)
		target = min(max(target, earliest), latest+t.GetClockStep().Milliseconds())
	}
	for _, reading := range []int64{earliest, latest} {
		difference := time.Duration(command.Time-reading) * time.Millisecond
		if difference.Abs() > maxSetClockDifference {
			return result, model.Errorf(model.CodeInvalidRequest,
				"this host's clock differs from the metadata nodes' by %v; correct the clocks first", difference)
		}
	}
	result.ModifiedAt = t.Time
	if t.Time-max(target, command.Time) > model.ClockTolerance.Milliseconds() {
		t.resetClock(model.ClockReset{Time: target})
		t.limitRecordedTimes()
	}
	t.Time = max(t.Time, target)
	// The operator has confirmed the date. The ages that a sole voter measures stay as they are.
	t.WallTime, t.MaxWallTime, t.GatewayTime = min(target, earliest), 0, target
	return result, nil
}

// limitRecordedTimes follows a backward step. What these times describe has happened, and whatever waits for them to
// pass would otherwise wait for the length of the step.
func (t *Transaction) limitRecordedTimes() {
	settings := &t.Settings
	for _, recorded := range []*int64{
		&t.ChangeTime, &settings.LastBackupAt, &settings.LastArchiveAt, &settings.VersionedBucketDeletedAt,
		&settings.RestoreEndedAt, &settings.CollectionResumedAt, &settings.PutDiscardedAt,
	} {
		*recorded = min(*recorded, t.Time)
	}
	if t.Format >= model.Format6 {
		t.recordDeletedDates()
		if next := t.PlacementMap.ShiftMaintenances(t.GetLastClockReset().FormerTime, t.Time); next != t.PlacementMap {
			t.storeMap(next)
		}
	}
	releaseTimes := map[uint8]int64{}
	for hash, releasedAt := range t.SealedTagReleaseTimes {
		releaseTimes[hash] = min(releasedAt, t.Time)
	}
	t.SealedTagReleaseTimes = releaseTimes
	for _, id := range slices.Sorted(maps.Keys(t.BucketsByID)) {
		if bucket := *t.BucketsByID[id]; bucket.VersionedAt > t.Time {
			bucket.VersionedAt = t.Time
			t.writeBucket(&bucket)
		}
		if t.ReadBucketLossTime(id) > t.Time {
			t.setRow(rows.TableBucketLoss.EncodeNumber(uint64(id)), rows.EncodeTime(t.Time))
		}
	}
}
