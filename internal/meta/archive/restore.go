package archive

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

// Source names one state of the index in an archive or a single backup.
type Source struct {
	Directory string
	// Until is zero for the newest state.
	Until time.Time
	// ClockResetIndex is that of the model.LogPrefix of Until. No entry up to it counts as later, whatever its stamp.
	ClockResetIndex model.LogIndex
	// NeedsWholeLog refuses a log that has no entry after Until, in place of OnEarlyEnd.
	NeedsWholeLog bool
	// MayEndEarly ignores the newest chains if they have no checkpoint yet, for a caller that has the later log.
	MayEndEarly bool
	// RecoveryKey may be nil if nothing is encrypted.
	RecoveryKey *RecoveryKey
	// OnProgress receives the counts of the replayed and of all log entries.
	OnProgress func(replayedCount, totalCount uint64)
	// OnEarlyEnd receives the time at which the log ends, if it has no entry after Until.
	OnEarlyEnd func(endedAt time.Time)
	// OnHistory, unless nil, receives the terms of the log up to the state.
	OnHistory func(model.History)
}

// GetTime returns the time of the state, without building it.
func (s Source) GetTime() (time.Time, error) {
	if !s.Until.IsZero() {
		return s.Until, nil
	} else if !isArchive(s.Directory) {
		manifest, err := readManifest(s.Directory)
		return manifest.CreatedAt, err
	}
	chains, err := loadChains(s.Directory)
	if len(chains) == 0 {
		return time.Time{}, cmp.Or(err, fmt.Errorf("the archive %s is empty", s.Directory))
	}
	return chains[len(chains)-1].UpdatedAt, nil
}

// UseIndex builds the state in an index.UseTemporary, and passes it to use.
func (s Source) UseIndex(ctx context.Context, config index.Config, use func(*index.Index) error) (err error) {
	plan := replayPlan{checkpoint: storedCheckpoint{directory: s.Directory}}
	if isArchive(s.Directory) {
		if plan, err = planReplay(s); err != nil {
			return err
		}
	} else if !s.Until.IsZero() {
		return fmt.Errorf("--until needs a directory of `backup --follow`, and %s is none", s.Directory)
	}
	if plan.endsEarly && s.NeedsWholeLog {
		return fmt.Errorf("the archived log ends at %s, before --until %s; give an earlier time",
			formatTime(plan.chain.UpdatedAt), formatTime(s.Until))
	} else if plan.endsEarly {
		s.OnEarlyEnd(plan.chain.UpdatedAt)
	}
	return index.UseTemporary(config, func(rebuilt *index.Index) error {
		files, stagedDirectory := rebuilt.GetStagingDirectory()
		decrypting := encryptedFS{FS: files, backupDirectory: plan.checkpoint.directory, recoveryKey: s.RecoveryKey}
		position, err := checkpoint.StageBackup(ctx, decrypting, plan.checkpoint.directory, stagedDirectory)
		if err != nil {
			return fmt.Errorf("%s: %w", plan.checkpoint.directory, err)
		}
		history, err := replica.InstallWithTail(rebuilt, files, stagedDirectory, position)
		if err != nil {
			return err
		}
		if plan.chain != nil {
			if err := s.replayLog(ctx, plan, rebuilt, &history); err != nil {
				return err
			}
		}
		// The follower's clock has selected the checkpoint, and may have been slow.
		if reached := time.UnixMilli(rebuilt.GetClock().Time); !s.Until.IsZero() && reached.After(s.Until) &&
			rebuilt.GetPosition().Index > s.ClockResetIndex {
			return fmt.Errorf("the archive does not hold the state of %s; %s has that of %s",
				formatTime(s.Until), plan.checkpoint.directory, formatTime(reached))
		}
		if s.OnHistory != nil {
			s.OnHistory(history)
		}
		return use(rebuilt)
	})
}

func (s Source) replayLog(ctx context.Context, plan replayPlan, rebuilt *index.Index, history *model.History) error {
	record, err := replica.DecodeRecord(rebuilt.GetPosition())
	if err != nil {
		return err
	}
	forkErr := fmt.Errorf("the archive has forked: %s belongs to another log", plan.checkpoint.directory)
	// A damaged record has lost its later groups. The IDs of the entries still link the checkpoint to the log.
	isOfChain := plan.chain.hasGroup(record.Group) || plan.chain.recordDamage != nil
	if !isOfChain || record.Applied.Index != plan.checkpoint.index {
		return forkErr
	}
	applyEntries := func(submit func([]model.LogEntry) error, previous model.Witness, entries []model.LogEntry) error {
		var unapplied []model.LogEntry
		previousID := previous.GetEntryID()
		for _, entry := range entries {
			if entry.ID.Index > record.Applied.Index && entry.ID.Index <= plan.lastIndex {
				if previousID != record.Applied {
					return forkErr
				}
				record.Applied, unapplied = entry.ID, append(unapplied, entry)
				*history = history.Append(entry.ID)
			}
			previousID = entry.ID
		}
		if len(unapplied) > 0 {
			if err := submit(unapplied); err != nil {
				return err
			}
			s.OnProgress(record.Applied.Index-plan.checkpoint.index, plan.lastIndex-plan.checkpoint.index)
		}
		if record.Applied.Index >= plan.lastIndex {
			return errScanStopped
		}
		return ctx.Err()
	}
	return replica.ReplayLog(rebuilt, func(submit func([]model.LogEntry) error) error {
		visit := func(previous model.Witness, entries []model.LogEntry) error {
			return applyEntries(submit, previous, entries)
		}
		scanner := logScanner{chain: plan.chain, recoveryKey: s.RecoveryKey, visit: visit}
		return scanner.scanFrom(plan.checkpoint.index)
	})
}
