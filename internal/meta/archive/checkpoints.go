package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

const (
	minCheckpointRetryDelay = 200 * time.Millisecond
	// retentionInterval is the longest time between two removals of expired files, and between two attempts
	// at a checkpoint.
	retentionInterval = time.Minute
)

// runCheckpoints adds a checkpoint to current in each interval, and removes the expired files of all chains.
func (f *follower) runCheckpoints(ctx context.Context, current *chain) {
	if err := current.getDamage(); err != nil {
		f.Logger.Error("a checkpoint is damaged; writing a new one", "error", err)
	} else if count := len(current.checkpoints); count > 0 {
		f.filesMutex.Lock()
		f.setNewestCheckpoint(current.checkpoints[count-1])
		f.filesMutex.Unlock()
	}
	var backoff wait.Backoff
	wait.RunSteps(ctx, f.checkpointWakeups, func() time.Duration {
		// Without the cluster time nothing expires. copyLog warns of a cluster that does not answer.
		if f.Writer.Clock.Synchronize(ctx, f.Client) == nil {
			f.applyRetention(ctx)
		}
		// The absolute value keeps a clock that was wrong from postponing the checkpoint.
		if delay := f.CheckpointInterval - f.getCheckpointAge().Abs(); delay > 0 {
			return min(delay, retentionInterval)
		}
		if err := f.addCheckpoint(ctx, current); err != nil && ctx.Err() == nil {
			f.Logger.Warn("a checkpoint failed and will be repeated", "error", err)
			return backoff.Advance(minCheckpointRetryDelay, retentionInterval)
		}
		backoff.Reset()
		return 0
	})
}

func (f *follower) getCheckpointAge() time.Duration {
	return f.Writer.Clock.ReadTime().Sub(time.UnixMilli(f.checkpointAt.Load()))
}

// retentionCutoff is the start of the retention period by two clocks. A checkpoint precedes it only if both agree,
// so one clock that is wrong now, or was wrong when the checkpoint was written, removes nothing. A checkpoint
// with a single date never precedes it, and expires when a later one does.
type retentionCutoff struct{ clusterTime, hostTime time.Time }

func (c retentionCutoff) hasPassed(stored storedCheckpoint) bool {
	return !stored.hostTime.IsZero() && !stored.createdAt.After(c.clusterTime) && !stored.hostTime.After(c.hostTime)
}

func (f *follower) applyRetention(ctx context.Context) {
	cutoff, err := verifyRetainedCheckpoint(ctx, f.Directory,
		retentionCutoff{f.Writer.Clock.ReadTime().Add(-f.Retention), time.Now().Add(-f.Retention)})
	if err != nil {
		f.Logger.Warn("keeping some expired files, because the checkpoint after them is not verified", "error", err)
	}
	f.filesMutex.Lock()
	defer f.filesMutex.Unlock()
	if err := removeExpiredFiles(f.Directory, cutoff); err != nil {
		f.Logger.Warn("the archive has damaged or expired files", "error", err)
	}
}

// setNewestCheckpoint requires filesMutex.
func (f *follower) setNewestCheckpoint(newest storedCheckpoint) {
	f.newestCheckpoint = newest
	f.checkpointAt.Store(newest.createdAt.UnixMilli())
}

func (f *follower) addCheckpoint(ctx context.Context, current *chain) (err error) {
	partialDirectory := filepath.Join(f.Directory, partialName)
	if err := os.RemoveAll(partialDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(partialDirectory)) }()
	state, err := f.Client.RefreshState(ctx)
	if err != nil {
		return err
	}
	// Every commit waits for the leader, so the followers come first.
	addresses, ranks := slices.Clone(state.Members), map[string]int{state.Leader: 1}
	slices.SortStableFunc(addresses, func(a, b string) int { return ranks[a] - ranks[b] })
	backup, err := f.Writer.WriteBackup(ctx, addresses, partialDirectory, true)
	if err != nil {
		return err
	}
	record, err := replica.DecodeRecord(model.AppliedPosition{Index: backup.Index, Record: backup.Record})
	if err != nil {
		return err
	} else if !current.hasGroup(record.Group) {
		return changelog.ErrOtherHistory
	}
	if err := writeChecksums(ctx, partialDirectory); err != nil {
		return err
	}
	f.filesMutex.Lock()
	defer f.filesMutex.Unlock()
	directory := joinNumberedPath(current.directory, checkpointPrefix, uint64(backup.Index))
	// Without a new log entry, the checkpoint exists already. It is replaced only if it is damaged.
	if _, err := readManifest(directory); err != nil || f.checkpointAt.Load() == 0 {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	if err := os.Rename(partialDirectory, directory); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if err := fsync.SyncDirectory(vfs.Default, current.directory); err != nil {
		return err
	}
	f.setNewestCheckpoint(newStoredCheckpoint(directory, uint64(backup.Index), backup))
	f.Logger.Info("wrote a checkpoint; the archive can be restored", "log_index", backup.Index)
	return nil
}

// removeExpiredFiles keeps the newest checkpoint that was created by cutoff, and everything after it.
// Damaged files expire like the others. The error also names those that have not expired yet.
func removeExpiredFiles(archiveDirectory string, cutoff retentionCutoff) error {
	chainNumbers, err := listNumbers(archiveDirectory, chainPrefix)
	if err != nil {
		return err
	}
	paths, damage := listExpiredPaths(archiveDirectory, chainNumbers, cutoff)
	removedDirectory := filepath.Join(archiveDirectory, removedName)
	for _, path := range paths {
		// The rename keeps a crash from leaving a part of a directory under its name.
		if err := errors.Join(os.RemoveAll(removedDirectory), os.Rename(path, removedDirectory)); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(removedDirectory), damage)
}

// listExpiredPaths returns the paths in an order in which the archive stays valid after each removal, and
// the damage of the other files. It does not read an expired chain.
func listExpiredPaths(
	archiveDirectory string, chainNumbers []uint64, cutoff retentionCutoff,
) (paths []string, damage error) {
	for chainIndex, number := range slices.Backward(chainNumbers) {
		keptChain := loadChain(archiveDirectory, number)
		if keptChain.recordDamage != nil {
			damage = errors.Join(damage, keptChain.recordDamage)
			continue
		}
		for _, kept := range slices.Backward(keptChain.checkpoints) {
			if !cutoff.hasPassed(kept) {
				continue
			}
			for _, expiredNumber := range chainNumbers[:chainIndex] {
				paths = append(paths, joinNumberedPath(archiveDirectory, chainPrefix, expiredNumber))
			}
			for _, damaged := range keptChain.damagedCheckpoints {
				if damaged.index < kept.index {
					paths = append(paths, damaged.directory)
				} else {
					damage = errors.Join(damage, damaged.err)
				}
			}
			return append(paths, keptChain.listPathsBefore(kept)...), damage
		}
		damage = errors.Join(damage, keptChain.getDamage())
	}
	return nil, damage
}

// listPathsBefore returns the intact checkpoints and the segments that a restore from kept does not need.
func (c *chain) listPathsBefore(kept storedCheckpoint) (paths []string) {
	for _, earlier := range c.checkpoints {
		if earlier.index < kept.index {
			paths = append(paths, earlier.directory)
		}
	}
	for starts := c.segmentStarts; len(starts) > 1 && starts[1] <= kept.index; starts = starts[1:] {
		paths = append(paths, joinNumberedPath(c.directory, segmentPrefix, starts[0]))
	}
	return paths
}

// verifyRetainedCheckpoint reads the newest checkpoint up to cutoff, unless it is the oldest of the archive.
// If that fails, it continues with the one before, and returns a cutoff that retains it.
func verifyRetainedCheckpoint(
	ctx context.Context, archiveDirectory string, cutoff retentionCutoff,
) (_ retentionCutoff, damage error) {
	numbers, err := listNumbers(archiveDirectory, chainPrefix)
	if err != nil {
		return retentionCutoff{}, err
	}
	var checkpoints []storedCheckpoint
	for _, number := range numbers {
		if stored := loadChain(archiveDirectory, number); stored.recordDamage == nil {
			checkpoints = append(checkpoints, stored.checkpoints...)
		}
	}
	for index, kept := range slices.Backward(checkpoints) {
		if index > 0 && cutoff.hasPassed(kept) {
			// An encrypted checkpoint of release 0.3.0 cannot be verified, and the files before it must expire too.
			err := verifyWholeCheckpoint(ctx, kept.directory)
			if err == nil || damage == nil && errors.Is(err, errNoRecoveryKey) {
				break
			}
			cutoff.clusterTime, damage = kept.createdAt.Add(-time.Nanosecond), errors.Join(damage, err)
		}
	}
	return cutoff, damage
}
