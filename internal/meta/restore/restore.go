// Package restore rebuilds the index of a cluster that has lost its metadata group.
//
// An exact restore ends where the recovery log ends, so it has every change that any client was told of. It
// starts from a backup if one is given and the log continues it, and otherwise from the checkpoint on the data
// nodes. A restore that accepts a loss or gives up silent nodes may end earlier, and its caller starts a new lineage.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
	"photostore/internal/meta/logchain"
	"photostore/internal/meta/logclient"
)

// Source names the state to rebuild.
type Source struct {
	// Backup is unused if its Directory is empty.
	Backup archive.Source
	// AcceptsLoss selects the state of Backup alone, or without one as much of the recovery log as has no gap.
	AcceptsLoss bool
	// GivesUpSilentNodes continues although logchain.ListDoubtfulNodes names some.
	GivesUpSilentNodes bool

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

// Result is a rebuilt state.
type Result struct {
	Index *index.Index
	// HasWholeLog means that Index has the recovery log up to its end. History is valid only then.
	HasWholeLog bool
	History     model.History
	// DoubtfulNodes names the data nodes that Source.GivesUpSilentNodes has given up. They may know a later end, so
	// HasWholeLog is false unless it is empty.
	DoubtfulNodes []string
}

// UseIndex builds the state in an index.UseTemporary, and passes it to use.
func (s Source) UseIndex(ctx context.Context, config index.Config, use func(Result) error) error {
	r := &rebuild{Source: s}
	r.reader.Transport, r.announcedAt = s.Transport, time.Now().Add(announcementPeriod)
	r.reader.SkipsLostSegments = s.AcceptsLoss
	if s.Backup.Directory == "" {
		return r.useCheckpoint(ctx, config, use)
	}
	s.Backup.OnProgress = func(replayedCount, totalCount uint64) {
		s.OnProgress(fmt.Sprintf("replayed %d of the archive's %d log entries", replayedCount, totalCount))
	}
	s.Backup.OnHistory = func(history model.History) { r.history = history }
	s.Backup.MayEndEarly = !s.AcceptsLoss
	var backupGap error
	isBackupRead := false
	err := s.Backup.UseIndex(ctx, config, func(rebuilt *index.Index) error {
		isBackupRead = true
		if err := s.CheckCluster(rebuilt.GetState().Cluster); err != nil {
			return err
		} else if s.AcceptsLoss {
			return use(Result{Index: rebuilt})
		}
		r.addIndex(rebuilt)
		if err := r.findEnd(ctx); errors.Is(err, errPrecedesLog) {
			return use(Result{Index: rebuilt})
		} else if err != nil {
			return err
		}
		if backupGap = r.completeIndex(ctx, rebuilt); backupGap != nil {
			return nil
		}
		return use(r.buildResult(rebuilt))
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
	// isSealed means that end is final.
	isSealed bool
	// history ends at the last entry of the index that is being rebuilt.
	history       model.History
	doubtfulNodes []string
}

func (r *rebuild) buildResult(rebuilt *index.Index) Result {
	hasWholeLog := !r.AcceptsLoss && r.doubtfulNodes == nil
	return Result{Index: rebuilt, HasWholeLog: hasWholeLog, History: r.history, DoubtfulNodes: r.doubtfulNodes}
}

// useCheckpoint starts again if a gap turns out to precede a later segment, which may lead to another checkpoint.
func (r *rebuild) useCheckpoint(ctx context.Context, config index.Config, use func(Result) error) error {
	if err := r.findEnd(ctx); err != nil {
		return err
	}
	for {
		segmentEnd := r.end.NewestSegment.Last
		err := index.UseTemporary(config, func(rebuilt *index.Index) error {
			if err := r.buildFromCheckpoint(ctx, rebuilt); err != nil {
				return err
			}
			return use(r.buildResult(rebuilt))
		})
		if !errors.Is(err, logchain.ErrGap) || r.AcceptsLoss {
			return err
		}
		if !r.isSealed {
			r.collectEvidence(ctx)
			if searchErr := r.searchEnd(ctx, logclient.Finder.ReadEnd); searchErr != nil {
				return errors.Join(err, searchErr)
			}
		}
		if r.end.NewestSegment.Last == segmentEnd {
			return err
		}
	}
}

func (r *rebuild) buildFromCheckpoint(ctx context.Context, rebuilt *index.Index) error {
	err := r.retryWithMoreDisks(ctx, func() error { return r.installCheckpoint(ctx, rebuilt) })
	if err != nil {
		return err
	} else if !r.AcceptsLoss {
		return r.completeIndex(ctx, rebuilt)
	}
	if err := r.replayLog(ctx, rebuilt, r.end.Last); !errors.Is(err, logchain.ErrGap) {
		return err
	}
	return nil
}

// completeIndex continues rebuilt up to the end of the log.
//
// A seal makes the end that it finds outrank every other. So it follows the verification of that end, which needs the
// placement map. Until then the last frame may be on a single node, and only the entries before it are replayed.
func (r *rebuild) completeIndex(ctx context.Context, rebuilt *index.Index) error {
	for isVerified := r.isSealed; !isVerified; {
		logNodes, stored := r.end.Nodes.Nodes, r.end.Stored
		if stored.Index > r.history.LastIndex && stored.Index >= r.end.NewestSegment.Last.Index {
			if err := r.replayLog(ctx, rebuilt, stored); err != nil {
				return err
			}
		}
		if err := r.verifyEnd(ctx, rebuilt.GetMap()); err != nil {
			return err
		}
		isVerified = slices.Equal(logNodes, r.end.Nodes.Nodes)
	}
	if r.doubtfulNodes != nil && !r.GivesUpSilentNodes {
		return fmt.Errorf("the recovery log may end later on the silent data nodes (%s); start them, or pass "+
			"--give-up-silent-nodes if their disks are lost", strings.Join(r.doubtfulNodes, ", "))
	}
	if r.CheckEnd != nil && !r.isSealed {
		// The former members may have returned during the download.
		if err := r.CheckEnd(ctx, r.end); err != nil {
			return err
		}
		r.refreshDisks(ctx)
		if err := r.searchEnd(ctx, logclient.Finder.SealEnd); err != nil {
			return err
		}
		r.isSealed = true
	}
	if err := r.replayLog(ctx, rebuilt, r.end.Last); err != nil {
		return err
	}
	if err := cmp.Or(r.evidence.CheckEnd(r.end), r.evidence.CheckHistory(r.end.Lineage, r.history)); err != nil {
		return err
	}
	// A group that stored no checkpoint is known only to the data nodes.
	return replica.AddFormerGroups(rebuilt, r.evidence.ListGroups(r.history))
}

func (r *rebuild) installCheckpoint(ctx context.Context, rebuilt *index.Index) error {
	stored, err := r.reader.FindCheckpoint(ctx, r.end.NewestSegment)
	if err != nil {
		return err
	}
	if stored.ID == 0 {
		return fmt.Errorf("%w: its first checkpoint was never completed", logchain.ErrGap)
	}
	// The download can take hours, so a gap after it is found first.
	if _, err := r.openLog(ctx, stored.Applied, r.end.Last); err != nil && !r.AcceptsLoss {
		return err
	}
	reportProgress := func(readBytes int64) {
		r.OnProgress(fmt.Sprintf("downloaded %d%% of the checkpoint", 100*readBytes/stored.SizeBytes))
	}
	files, stagedDirectory := rebuilt.GetStagingDirectory()
	err = r.reader.DownloadCheckpoint(ctx, stored, reportProgress,
		func(stream io.Reader) error { return checkpoint.Import(files, stream, stagedDirectory) })
	if err == nil {
		r.OnProgress("verifying the checkpoint")
		err = checkpoint.Verify(ctx, index.CheckpointVerifier{}, files, stagedDirectory,
			model.LogIndex(stored.Applied.Index))
	}
	if err == nil {
		r.history, err = replica.TakeHistory(files, stagedDirectory, stored.Applied)
	}
	if err != nil {
		return errors.Join(err, files.RemoveAll(stagedDirectory))
	}
	if err := rebuilt.Install(stagedDirectory); err != nil {
		return err
	}
	r.addIndex(rebuilt)
	return nil
}
