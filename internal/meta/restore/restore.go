// Package restore rebuilds the index of a cluster that has lost its metadata group.
//
// An exact restore ends where the recovery log ends, so it has every change that any client was told of. It
// starts from a backup if one is given and the log continues it, and otherwise from the checkpoint on the data
// nodes. A restore that accepts a loss ends earlier, and its caller starts a new lineage.
package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
	"photostore/internal/meta/logchain"
)

// maxReplayBatchBytes bounds the proposals of one transaction.
const maxReplayBatchBytes = 1 << 20

// Source names the state to rebuild.
type Source struct {
	// Backup is unused if its Directory is empty.
	Backup archive.Source
	// AcceptsLoss selects the state of Backup alone, or without one as much of the recovery log as has no gap.
	AcceptsLoss bool

	Transport *rpc.Client
	// CheckCluster refuses the backup or the disks of a cluster other than the configured one.
	CheckCluster func(model.ClusterID) error
	// ListDisks returns the data nodes that are known so far. It must not block.
	ListDisks func() []wire.DiskAnnouncement
	// CheckEnd, unless nil, may refuse the end of the log before the log is sealed there. Without it, nothing is
	// sealed, and a running group is not disturbed.
	CheckEnd   func(context.Context, *recoverylog.FrameHeader) error
	OnProgress func(description string)
}

// UseIndex builds the state in config.Directory, passes it to use, and removes that directory. isExact means that
// it has the whole recovery log.
func (s Source) UseIndex(
	ctx context.Context, config index.Config, use func(rebuilt *index.Index, isExact bool) error,
) error {
	r := &rebuild{Source: s}
	if s.Backup.Directory == "" {
		return r.useCheckpoint(ctx, config, use)
	}
	s.Backup.OnProgress = func(replayedCount, totalCount uint64) {
		s.OnProgress(fmt.Sprintf("replayed %d of the archive's %d log entries", replayedCount, totalCount))
	}
	s.Backup.MayEndEarly = !s.AcceptsLoss
	var backupGap error
	isBackupRead := false
	err := s.Backup.UseIndex(ctx, config, func(rebuilt *index.Index) error {
		isBackupRead = true
		if err := s.CheckCluster(rebuilt.GetState().Cluster); err != nil {
			return err
		} else if s.AcceptsLoss {
			return use(rebuilt, false)
		}
		r.addIndex(rebuilt)
		if err := r.findEnd(ctx); errors.Is(err, errPrecedesLog) {
			return use(rebuilt, false)
		} else if err != nil {
			return err
		}
		if backupGap = r.retryWithMoreDisks(ctx, func() error { return r.replayLog(ctx, rebuilt) }); backupGap != nil {
			return nil
		}
		return use(rebuilt, true)
	})
	if err != nil && !isBackupRead && !s.AcceptsLoss {
		return fmt.Errorf("%w; without a directory, `photostore restore` needs only the data nodes", err)
	} else if err != nil || !errors.Is(backupGap, logchain.ErrGap) {
		return errors.Join(err, backupGap)
	}
	config.Logger.Info("the recovery log does not continue the backup; using the checkpoint on the data nodes",
		"cause", backupGap)
	if err := r.useCheckpoint(ctx, config, use); err != nil {
		return fmt.Errorf("after the backup, %w; after the checkpoint on the data nodes, %w", backupGap, err)
	}
	return nil
}

// rebuild is one run of Source.UseIndex.
type rebuild struct {
	Source
	discovery
	// end is nil until findEnd has succeeded.
	end *recoverylog.FrameHeader
	// witnesses is nil unless the log is sealed.
	witnesses logchain.Witnesses
}

func (r *rebuild) useCheckpoint(ctx context.Context, config index.Config, use func(*index.Index, bool) error) error {
	if err := r.findEnd(ctx); err != nil {
		return err
	}
	return index.UseTemporary(config, func(rebuilt *index.Index) error {
		err := r.retryWithMoreDisks(ctx, func() error {
			if rebuilt.GetPosition().Index == 0 {
				if err := r.installCheckpoint(ctx, rebuilt, filepath.Join(config.Directory, "staged")); err != nil {
					return err
				}
			}
			return r.replayLog(ctx, rebuilt)
		})
		if errors.Is(err, logchain.ErrGap) && r.AcceptsLoss && rebuilt.GetPosition().Index != 0 {
			err = nil
		}
		if err != nil {
			return err
		}
		return use(rebuilt, !r.AcceptsLoss)
	})
}

func (r *rebuild) installCheckpoint(ctx context.Context, rebuilt *index.Index, stagedDirectory string) error {
	newest, err := r.reader.OpenSegment(ctx, r.end.NewestSegment)
	if err != nil {
		return err
	}
	stored := newest.Checkpoint
	if stored.ID == 0 {
		return fmt.Errorf("%w: its first checkpoint was never completed", logchain.ErrGap)
	}
	// The download can take hours, so a gap after it is found first.
	if _, err := r.reader.OpenLog(ctx, stored.Applied, r.end); err != nil && !r.AcceptsLoss {
		return err
	}
	reportProgress := func(readBytes int64) {
		r.OnProgress(fmt.Sprintf("downloaded %d%% of the checkpoint", 100*readBytes/stored.SizeBytes))
	}
	err = r.reader.DownloadCheckpoint(ctx, stored, reportProgress,
		func(stream io.Reader) error { return checkpoint.Import(vfs.Default, stream, stagedDirectory) })
	if err == nil {
		r.OnProgress("verifying the checkpoint")
		err = checkpoint.Verify(ctx, index.CheckpointVerifier{}, vfs.Default, stagedDirectory,
			model.LogIndex(stored.Applied.Index))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(stagedDirectory))
	}
	if err := rebuilt.Install(stagedDirectory); err != nil {
		return err
	}
	r.addIndex(rebuilt)
	return nil
}

// replayLog continues rebuilt up to the end of the log. With AcceptsLoss it applies the entries before a gap.
func (r *rebuild) replayLog(ctx context.Context, rebuilt *index.Index) error {
	record, err := replica.DecodeRecord(rebuilt.GetPosition())
	if err != nil {
		return err
	}
	log, gap := r.reader.OpenLog(ctx, record.Applied, r.end)
	if gap != nil && !r.AcceptsLoss {
		return gap
	}
	return errors.Join(gap, log.VisitRuns(ctx, func(run logchain.Run) error {
		if err := r.witnesses.CheckRun(run); err != nil {
			return err
		}
		for entries := range run.SplitEntries(maxReplayBatchBytes) {
			if err := errors.Join(replica.ReplayEntries(rebuilt, entries), ctx.Err()); err != nil {
				return err
			}
			r.OnProgress(fmt.Sprintf("replayed %d of %d log entries",
				entries[len(entries)-1].ID.Index-record.Applied.Index, r.end.Last.Index-record.Applied.Index))
		}
		return nil
	}))
}
