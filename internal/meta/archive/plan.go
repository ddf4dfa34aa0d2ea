package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// replayPlan names a checkpoint, and the last entry of its chain to apply to it.
type replayPlan struct {
	chain      *chain
	checkpoint storedCheckpoint
	lastIndex  uint64
	// endsEarly is set if the chain has no entry after Source.Until, so it may lack some before that time.
	endsEarly bool
}

// planReplay reads the log that the plan needs, so that damage is found before the checkpoint is copied.
func planReplay(source Source) (replayPlan, error) {
	chains, err := loadChains(source.Directory)
	if err != nil {
		return replayPlan{}, err
	}
	for source.MayEndEarly && len(chains) > 1 && len(chains[len(chains)-1].checkpoints) == 0 {
		chains = chains[:len(chains)-1]
	}
	selected, endDamage := selectChain(chains, source.Until)
	if selected == nil {
		return replayPlan{}, errors.Join(endDamage, newUncoveredTimeError(chains, source.Until))
	}
	for _, candidate := range slices.Backward(selected.checkpoints) {
		if !source.Until.IsZero() && candidate.createdAt.After(source.Until) {
			continue
		}
		finder := cutFinder{until: source.Until, clockResetIndex: source.ClockResetIndex}
		damage := finder.scanLog(selected, source.RecoveryKey, candidate.index)
		if damage == nil && finder.firstLateIndex == 0 {
			damage = endDamage
		}
		if damage != nil {
			damagedPlan := replayPlan{chain: selected, checkpoint: candidate}
			return replayPlan{}, finder.addRemedy(damage, damagedPlan, source.RecoveryKey)
		} else if finder.firstLateIndex == 0 {
			return replayPlan{selected, candidate, uint64(selected.EndIndex), !source.Until.IsZero()}, nil
		} else if finder.firstLateIndex > candidate.index {
			return replayPlan{selected, candidate, finder.firstLateIndex - 1, false}, nil
		}
	}
	if source.Until.IsZero() {
		err = fmt.Errorf("the archive is incomplete: %s has no checkpoint; %s",
			selected.directory, describeRanges(chains))
	} else {
		err = newUncoveredTimeError(chains, source.Until)
	}
	return replayPlan{}, errors.Join(selected.getDamage(), err)
}

// selectChain returns nil if no chain covers until. endDamage, unless nil, is why the archive may have entries
// between the end of that chain and until.
func selectChain(chains []*chain, until time.Time) (_ *chain, endDamage error) {
	for index, candidate := range slices.Backward(chains) {
		endDamage = errors.Join(endDamage, candidate.recordDamage)
		if !until.IsZero() && candidate.StartedAt.After(until) {
			continue
		}
		isInGap := index+1 < len(chains) && candidate.hasGroup(chains[index+1].Group) &&
			until.After(candidate.UpdatedAt)
		if isInGap {
			break
		}
		return candidate, endDamage
	}
	return nil, endDamage
}

func newUncoveredTimeError(chains []*chain, until time.Time) error {
	return fmt.Errorf("the archive does not hold the state of %s; %s", formatTime(until), describeRanges(chains))
}

func describeRanges(chains []*chain) string {
	var ranges []string
	for _, described := range chains {
		if len(described.checkpoints) > 0 {
			ranges = append(ranges, "from "+formatTime(described.checkpoints[0].createdAt.Add(time.Second))+
				" to "+formatTime(described.UpdatedAt))
		}
	}
	if len(ranges) == 0 {
		return "its first checkpoint was never completed"
	}
	return "--until can name a time " + strings.Join(ranges, ", or ")
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

// cutFinder finds the first entry that was proposed after until, unless that is zero.
//
// From model.Format5 on, the entry's stamp decides. An earlier batch has its client's clock, and about once a second
// one has the leader's. The leader's clock selects the second and the clients' clocks the entry in it, so one wrong
// client moves the cut by at most a second. A client and the follower whose clocks have not reached until overrule a
// leader whose clock has.
type cutFinder struct {
	until time.Time
	// clockResetIndex is Source.ClockResetIndex.
	clockResetIndex model.LogIndex
	// firstLateIndex is zero while every entry is in time.
	firstLateIndex uint64
	// leaderTime is the last reading of the leader's clock, and receivedAt the follower's clock at that entry.
	// Both are zero before the first reading.
	leaderTime, receivedAt time.Time
}

// scanLog visits the entries that a restore from the checkpoint at index needs.
func (f *cutFinder) scanLog(scanned *chain, recoveryKey *RecoveryKey, index uint64) error {
	scanner := logScanner{chain: scanned, recoveryKey: recoveryKey}
	scanner.visit = func(_ model.Witness, entries []model.LogEntry) error {
		for _, entry := range entries {
			if f.visitEntry(entry, scanner.receivedAt) {
				return errScanStopped
			}
		}
		return nil
	}
	return scanner.scanFrom(index)
}

func (f *cutFinder) visitEntry(entry model.LogEntry, receivedAt time.Time) (isCutFound bool) {
	var batch indexcmd.Batch
	if model.LogIndex(entry.ID.Index) <= f.clockResetIndex || codec.Unmarshal(entry.Proposal, &batch) != nil {
		return false
	} else if batch.Stamp.HasTime() {
		return f.visitStamp(entry.ID.Index, *batch.Stamp, receivedAt)
	}
	clientTime, leaderTime, isFromClient := readTimes(&batch)
	if !leaderTime.IsZero() {
		f.leaderTime, f.receivedAt = leaderTime, receivedAt
	}
	if f.until.IsZero() {
		return false
	}
	isLeaderLate, isClientLate := f.leaderTime.After(f.until), clientTime.After(f.until)
	if f.firstLateIndex == 0 && (isLeaderLate || isClientLate) {
		f.firstLateIndex = entry.ID.Index
	}
	switch {
	case isLeaderLate && (receivedAt.After(f.until) || isFromClient && isClientLate):
		return true
	case isLeaderLate && isFromClient, !isLeaderLate && !leaderTime.IsZero():
		f.firstLateIndex = 0
	}
	return false
}

func (f *cutFinder) visitStamp(index uint64, stamp indexcmd.Stamp, receivedAt time.Time) (isCutFound bool) {
	if stamp.ResetIndex < f.clockResetIndex {
		return false // The index ignores it too.
	}
	f.leaderTime, f.receivedAt = time.UnixMilli(stamp.Time), receivedAt
	if f.until.IsZero() || !f.leaderTime.After(f.until) {
		f.firstLateIndex = 0
		return false
	}
	f.firstLateIndex = cmp.Or(f.firstLateIndex, index)
	return true
}

// getLastIntactTime returns the last whole second at which the visited entries contain the cut, or zero.
func (f *cutFinder) getLastIntactTime() time.Time {
	if f.leaderTime.IsZero() {
		return time.Time{}
	}
	return time.UnixMilli(min(f.leaderTime.UnixMilli(), f.receivedAt.UnixMilli()) - 1).Truncate(time.Second)
}

// addRemedy names the last states before damage, which a scan from the checkpoint of plan has met.
func (f *cutFinder) addRemedy(damage error, plan replayPlan, recoveryKey *RecoveryKey) error {
	if errors.Is(damage, errNoRecoveryKey) || errors.Is(damage, errOtherRecoveryKey) {
		return damage
	}
	lastTime := f.getLastIntactTime()
	if lastTime.Before(plan.checkpoint.createdAt) {
		damage = fmt.Errorf("%w; %s can be restored as a single backup, which has the state of %s",
			damage, plan.checkpoint.directory, formatTime(plan.checkpoint.createdAt))
	}
	for _, candidate := range slices.Backward(plan.chain.checkpoints) {
		if candidate.index > plan.checkpoint.index {
			continue
		}
		if candidate.index < plan.checkpoint.index {
			var earlier cutFinder
			_ = earlier.scanLog(plan.chain, recoveryKey, candidate.index) // It ends at this or an earlier damage.
			lastTime = earlier.getLastIntactTime()
		}
		if !lastTime.Before(candidate.createdAt) {
			return fmt.Errorf("%w; the earlier log is intact, so --until %s avoids it", damage, formatTime(lastTime))
		}
	}
	return fmt.Errorf("%w; no time for --until precedes the damage in %s", damage, plan.chain.directory)
}

// readTimes returns the zero time if the batch lacks the leader's clock. isFromClient is false for the
// commands that a leader proposes, whose clientTime is its own clock.
func readTimes(batch *indexcmd.Batch) (clientTime, leaderTime time.Time, isFromClient bool) {
	for _, command := range batch.Commands {
		if command.Maintenance == nil && command.MapChange == nil && command.UpdateSettings == nil &&
			command.UpdateGateways == nil && command.SetLogNodes == nil && command.UpgradeFormat == 0 {
			isFromClient = true
		}
		if command.Maintenance != nil && command.Maintenance.AdvanceClock != nil {
			leaderTime = time.UnixMilli(command.Maintenance.AdvanceClock.WallTime)
		}
	}
	// The stored time is rounded down, and a batch in the same millisecond may be later than the cut.
	return time.UnixMilli(batch.Time + 1), leaderTime, isFromClient
}
