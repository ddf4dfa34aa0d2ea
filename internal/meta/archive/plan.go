package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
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
	selected, endDamage := selectChain(chains, source.Until)
	if selected == nil {
		return replayPlan{}, errors.Join(endDamage, newUncoveredTimeError(chains, source.Until))
	}
	for _, candidate := range slices.Backward(selected.checkpoints) {
		if !source.Until.IsZero() && candidate.createdAt.After(source.Until) {
			continue
		}
		finder := cutFinder{until: source.Until}
		scanner := logScanner{chain: selected, recoveryKey: source.RecoveryKey, visit: finder.visitEntries}
		if err := scanner.scanFrom(candidate.index); err != nil {
			return replayPlan{}, finder.addRemedy(err)
		}
		if finder.firstLateIndex == 0 && endDamage != nil {
			return replayPlan{}, finder.addRemedy(endDamage)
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
		isInGap := index+1 < len(chains) && chains[index+1].Group == candidate.Group && until.After(candidate.UpdatedAt)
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
// Each batch has its client's clock, and about once a second one has the leader's. The leader's clock selects
// the second and the clients' clocks the entry in it, so one wrong client moves the cut by at most a second.
type cutFinder struct {
	until time.Time
	// firstLateIndex is zero while every entry is in time.
	firstLateIndex uint64
	// leaderTime is the last reading of the leader's clock, or zero.
	leaderTime time.Time
}

func (f *cutFinder) visitEntries(_ model.Witness, entries []wire.LogEntry) error {
	for _, entry := range entries {
		clientTime, leaderTime := decodeTimes(entry.Proposal)
		if !leaderTime.IsZero() {
			f.leaderTime = leaderTime
		}
		if f.until.IsZero() {
			continue
		}
		if f.firstLateIndex == 0 && (clientTime.After(f.until) || leaderTime.After(f.until)) {
			f.firstLateIndex = entry.ID.Index
		}
		if leaderTime.After(f.until) {
			return errScanStopped
		} else if !leaderTime.IsZero() {
			f.firstLateIndex = 0
		}
	}
	return nil
}

func (f *cutFinder) addRemedy(err error) error {
	if f.leaderTime.IsZero() {
		return err
	}
	return fmt.Errorf("%w; the earlier log is intact, so --until %s avoids it",
		err, formatTime(f.leaderTime.Add(-time.Millisecond)))
}

// decodeTimes returns the zero time for each clock that the proposal lacks.
func decodeTimes(proposal []byte) (clientTime, leaderTime time.Time) {
	var batch indexcmd.Batch
	if len(proposal) == 0 || codec.Unmarshal(proposal, &batch) != nil {
		return clientTime, leaderTime
	}
	for _, command := range batch.Commands {
		if command.Maintenance != nil && command.Maintenance.AdvanceClock != nil {
			leaderTime = time.UnixMilli(command.Maintenance.AdvanceClock.WallTime)
		}
	}
	// The stored time is rounded down, and a batch in the same millisecond may be later than the cut.
	return time.UnixMilli(batch.Time + 1), leaderTime
}
