package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"photostore/internal/base/fsync"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

const (
	// reportInterval is how often the archive's progress is recorded in the index, for the alert on its age.
	reportInterval  = time.Minute
	warningInterval = 10 * time.Second
	// maxTruncatedReads keeps a timeout of the members that have the entries from ending a chain.
	maxTruncatedReads = 5
)

// errGroupAdded makes Follow load the record of the chain again.
var errGroupAdded = errors.New("the chain continues in another group")

// FollowConfig configures Follow.
type FollowConfig struct {
	Directory string
	Client    *metaclient.Client
	// Writer has a Clock.
	Writer BackupWriter
	// Retention is how far into the past the archive can restore.
	Retention          time.Duration
	CheckpointInterval time.Duration
	Logger             *slog.Logger
}

type follower struct {
	FollowConfig
	record   archiveRecord
	warnings rate.Sometimes
	// currentAt is a time by which the log has every acknowledged change. checkpointAt is the creation of
	// the chain's newest checkpoint. Both are in milliseconds since the Unix epoch, or zero.
	currentAt, checkpointAt atomic.Int64
	// checkpointWakeups has a token when the newest checkpoint was found damaged.
	checkpointWakeups chan struct{}
	// endChain makes followChain return its argument.
	endChain context.CancelCauseFunc

	// filesMutex guards the fields below, and is held while checkpoints or segments are added, verified or removed.
	filesMutex       sync.Mutex
	newestCheckpoint storedCheckpoint
	verifier         verifier
}

// Follow keeps the archive current until ctx ends, its disk fails or the cluster's format is too new for it.
// It outlasts any failure of the cluster.
func Follow(ctx context.Context, config FollowConfig) error {
	if _, err := os.Stat(filepath.Join(config.Directory, backupManifestName)); err == nil {
		return fmt.Errorf("%s holds a single backup; give the archive a directory of its own", config.Directory)
	}
	if err := os.MkdirAll(config.Directory, directoryMode); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(config.Directory, "lock"))
	if err != nil {
		return fmt.Errorf("lock %s, which only one process may write: %w", config.Directory, err)
	}
	defer lock.Close()
	f := &follower{
		FollowConfig: config, warnings: rate.Sometimes{Interval: warningInterval},
		checkpointWakeups: make(chan struct{}, 1),
	}
	current, err := f.openNewestChain(ctx)
	for err == nil {
		if err = f.followChain(ctx, current); isChainEnd(err) {
			f.Logger.Warn("starting again from a new checkpoint", "cause", err)
			current, err = f.startChain(ctx)
		} else if errors.Is(err, errGroupAdded) {
			f.Logger.Info("following the log into the restored group")
			current, err = f.openNewestChain(ctx)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func isChainEnd(err error) bool {
	return errors.Is(err, changelog.ErrOtherHistory) || errors.Is(err, changelog.ErrTruncated) ||
		errors.Is(err, errLogDamaged)
}

func (f *follower) openNewestChain(ctx context.Context) (*chain, error) {
	recordPath := filepath.Join(f.Directory, archiveRecordName)
	recordErr := readRecord(recordPath, &f.record)
	if errors.Is(recordErr, errOtherVersion) {
		return nil, recordErr
	} else if recordErr != nil {
		numbers, err := listNumbers(f.Directory, chainPrefix)
		if err := errors.Join(err, fsync.SyncDirectory(vfs.Default, filepath.Dir(f.Directory))); err != nil {
			return nil, err
		}
		if len(numbers) == 0 {
			return f.startChain(ctx)
		}
		f.Logger.Error("writing the archive's record again", "error", recordErr)
		f.record.NewestChain = slices.Max(numbers)
	}
	state, err := f.waitForState(ctx)
	if err != nil {
		return nil, err
	}
	// These removals precede the first write, which fails on a full disk.
	if err := os.RemoveAll(filepath.Join(f.Directory, partialName)); err != nil {
		return nil, err
	}
	f.applyRetention(ctx)
	switch newest := loadChain(f.Directory, f.record.NewestChain); {
	case newest.recordDamage != nil:
		f.Logger.Error("starting again from a new checkpoint", "cause", newest.recordDamage)
	case newest.PublicKey != f.Writer.PublicKey.getText():
		f.Logger.Warn("starting again from a new checkpoint", "cause", "--encrypt-to has changed")
	default:
		f.record.Cluster = state.Cluster
		return newest, writeRecord(recordPath, f.record)
	}
	return f.startChain(ctx)
}

func (f *follower) waitForState(ctx context.Context) (indexquery.State, error) {
	for {
		state, err := f.Client.RefreshState(ctx)
		if err == nil && f.record.Cluster != 0 && state.Cluster != f.record.Cluster {
			return state, fmt.Errorf("%s is the archive of cluster %016x, and the metadata nodes belong to %016x",
				f.Directory, f.record.Cluster, state.Cluster)
		} else if err == nil {
			err = keyring.EnsureFirstKey(ctx, f.Client)
		}
		if err == nil {
			if err = f.Writer.Clock.Synchronize(ctx, f.Client); err == nil {
				return state, nil
			}
		}
		if err := f.pauseAfterFailure(ctx, err); err != nil {
			return state, err
		}
	}
}

func (f *follower) pauseAfterFailure(ctx context.Context, failure error) error {
	if rpc.IsFormatRefusal(failure) {
		return failure
	}
	if ctx.Err() == nil {
		f.warnings.Do(func() { f.Logger.Warn("cannot read from the metadata nodes; retrying", "error", failure) })
	}
	return wait.Sleep(ctx, changelog.PollInterval)
}

func (f *follower) startChain(ctx context.Context) (*chain, error) {
	state, err := f.waitForState(ctx)
	if err != nil {
		return nil, err
	}
	f.record = archiveRecord{Cluster: state.Cluster, NewestChain: f.record.NewestChain + 1}
	return createChain(f.Directory, f.record, state.Witness, f.Writer.PublicKey, f.Writer.Clock.ReadTime().UTC())
}

// createChain creates record.NewestChain, whose log begins after start.
func createChain(
	archiveDirectory string, record archiveRecord, start model.Witness, publicKey *PublicKey, now time.Time,
) (*chain, error) {
	created := &chain{
		directory: joinNumberedPath(archiveDirectory, chainPrefix, record.NewestChain),
		chainRecord: chainRecord{
			StartedAt: now, UpdatedAt: now, Group: start.Group, EndTerm: start.Term, EndIndex: start.Index,
			PublicKey: publicKey.getText(),
		},
	}
	if err := os.MkdirAll(created.directory, directoryMode); err != nil {
		return nil, err
	}
	if err := writeRecord(filepath.Join(created.directory, chainRecordName), created.chainRecord); err != nil {
		return nil, err
	}
	return created, writeRecord(filepath.Join(archiveDirectory, archiveRecordName), record)
}

// followChain copies the log, and meanwhile takes checkpoints. It always returns an error.
func (f *follower) followChain(ctx context.Context, current *chain) error {
	f.currentAt.Store(0)
	f.checkpointAt.Store(0)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, f.endChain = context.WithCancelCause(ctx)
	defer f.endChain(nil)
	workers.Go(func() { f.runCheckpoints(ctx, current) })
	workers.Go(func() { f.runReports(ctx) })
	workers.Go(func() { f.runKeyActivation(ctx) })
	f.Logger.Info("archiving the log", "directory", current.directory, "after_index", current.EndIndex,
		"encrypted", f.Writer.PublicKey != nil)
	writer := &logWriter{chainRecord: current.chainRecord, directory: current.directory, publicKey: f.Writer.PublicKey}
	defer writer.closeSegment()
	err := f.copyLog(ctx, writer)
	return cmp.Or(context.Cause(ctx), err)
}

func (f *follower) copyLog(ctx context.Context, writer *logWriter) error {
	reader := changelog.NewReader(f.Client)
	ticker := time.NewTicker(changelog.PollInterval)
	defer ticker.Stop()
	for truncatedCount := 0; ; {
		requestedAt := f.Writer.Clock.ReadTime()
		page, err := reader.ReadAfter(ctx, writer.getReadPosition())
		if continued, isContinued := errors.AsType[changelog.NewGroupError](err); isContinued {
			writer.LaterGroups = append(slices.Clip(writer.LaterGroups), continued.Group)
			return cmp.Or(writer.storeRecord(), errGroupAdded)
		}
		if errors.Is(err, changelog.ErrTruncated) {
			fillErr := f.fillGap(ctx, writer)
			if fillErr == nil {
				f.Logger.Info("filled a gap from the recovery log", "until_index", writer.EndIndex)
				truncatedCount = 0
				continue
			}
			truncatedCount, err = truncatedCount+1, errors.Join(err, fillErr)
		}
		if errors.Is(err, changelog.ErrOtherHistory) || truncatedCount == maxTruncatedReads {
			return err
		} else if err != nil {
			if err := f.pauseAfterFailure(ctx, err); err != nil {
				return err
			}
			continue
		}
		truncatedCount = 0
		if len(page.Entries) > 0 {
			err := writer.appendPage(page, f.Writer.Clock.ReadTime(), min(maxSegmentAge, f.CheckpointInterval))
			if err != nil {
				return err
			}
		}
		if page.IsCurrent {
			f.currentAt.Store(requestedAt.UnixMilli())
			<-ticker.C
		}
	}
}

// verifyRestorableTime returns currentAt if the files on the disk can restore it. It returns zero while
// checkpoints are missing or overdue, and after it has found damage and requested a new checkpoint or chain.
func (f *follower) verifyRestorableTime(ctx context.Context) int64 {
	f.filesMutex.Lock()
	defer f.filesMutex.Unlock()
	currentAt := f.currentAt.Load()
	if currentAt == 0 || f.getCheckpointAge() >= f.Retention+2*f.CheckpointInterval {
		return 0
	}
	var stored archiveRecord
	if recordPath := filepath.Join(f.Directory, archiveRecordName); readRecord(recordPath, &stored) != nil ||
		stored != f.record {
		f.Logger.Error("writing the archive's record again", "path", recordPath)
		if err := writeRecord(recordPath, f.record); err != nil {
			f.endChain(err)
			return 0
		}
	}
	switch err := f.verifier.verifyChain(ctx, loadChain(f.Directory, f.record.NewestChain), f.newestCheckpoint,
		time.Now()); {
	case ctx.Err() != nil:
	case errors.Is(err, errLogDamaged):
		f.endChain(err)
	case err != nil:
		f.Logger.Error("a checkpoint is damaged or has no checksums; writing a new one", "error", err)
		f.checkpointAt.Store(0)
		wait.Notify(f.checkpointWakeups)
	default:
		return currentAt
	}
	return 0
}

// runReports records up to when the archive can restore the index. It records nothing while checkpoints
// are overdue, because the log then grows without a bound.
func (f *follower) runReports(ctx context.Context) {
	wait.RunSteps(ctx, nil, func() time.Duration {
		currentAt := f.verifyRestorableTime(ctx)
		if currentAt == 0 {
			return changelog.PollInterval
		}
		command := indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{LastBackupAt: currentAt, IsArchive: true}}
		if _, err := f.Client.Commit(ctx, command); err != nil {
			return time.Second // copyLog warns of a cluster that does not answer.
		}
		return reportInterval
	})
}
