package metanode

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/pebblewipe"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/index"
)

const (
	// DefaultErasureInterval applies if Config.ErasureInterval is zero.
	DefaultErasureInterval = index.DefaultErasureInterval
	erasureProgressVersion = 1
	// After each step the node rests for erasurePauseFactor times its duration, and for at least
	// 1/maxErasureStepsPerInterval of the interval, which is 10 s by default.
	erasurePauseFactor         = 4
	maxErasureStepsPerInterval = 8640
	minErasurePause            = 10 * time.Millisecond
	maxRecordedPassCount       = 400
	// minCheckpointIdleTime keeps a short interval from ending a transfer that is only slow.
	minCheckpointIdleTime = 10 * time.Second
)

// erasureMark is an instant, and the log index that the node had applied by then.
type erasureMark struct {
	Time  time.Time      `json:"time"`
	Index model.LogIndex `json:"index"`
	// AppliedUntil is earlier than Time for as long as the node lags behind its group. It is also no later than
	// the completion of any upload that still has its record, because the entry that will expire it has the key.
	AppliedUntil time.Time `json:"applied_until,omitzero"`
}

// erasureProgress schedules the passes that remove deleted keys and metadata from the node's files.
// It is stored after each step, so that restarts do not postpone them.
//
// A pass covers the index, and the Raft log up to the start of the previous pass. Members that are
// briefly behind can therefore still catch up from the log.
type erasureProgress struct {
	Version int `json:"version"`
	// Start is the start of the current or last pass, and PreviousStart that of the one before.
	Start         erasureMark       `json:"start"`
	PreviousStart erasureMark       `json:"previous_start"`
	Log           pebblewipe.Cursor `json:"log"`
	Index         pebblewipe.Cursor `json:"index"`
	// RewrittenAt is set while a pass waits for the earlier checkpoints, which keep the former files.
	RewrittenAt time.Time `json:"rewritten_at,omitzero"`
	// OldestCompletion is when the oldest multipart upload that had its record at Start was completed.
	// That record keeps the key and the attributes of an object that may have been deleted since. So does a recorded
	// change, whose time counts here too.
	OldestCompletion time.Time `json:"oldest_completion,omitzero"`
	// ErasedUntil is the PreviousStart of the last complete pass, or its OldestCompletion if that is earlier.
	ErasedUntil time.Time `json:"erased_until"`
	// Passes are the most recent complete passes, oldest first. They tell which backups are free of a key.
	Passes []wire.ErasurePass `json:"passes,omitempty"`
	// Database names the files of the index that the passes have covered.
	Database string `json:"database,omitempty"`
}

// isPassDue reports whether a pass is in progress or should start.
func (p *erasureProgress) isPassDue(now time.Time, interval time.Duration) bool {
	// The absolute value keeps a clock that was wrong from postponing the pass.
	return !p.Index.IsDone || !p.RewrittenAt.IsZero() || now.Sub(p.Start.Time).Abs() >= interval
}

func (p *erasureProgress) recordCompletePass(now time.Time, appliedIndex model.LogIndex) {
	p.RewrittenAt = time.Time{}
	p.ErasedUntil = cmp.Or(p.PreviousStart.AppliedUntil, p.ErasedUntil)
	if !p.OldestCompletion.IsZero() && p.OldestCompletion.Before(p.ErasedUntil) {
		p.ErasedUntil = p.OldestCompletion
	}
	kept := p.Passes[max(0, len(p.Passes)+1-maxRecordedPassCount):]
	p.Passes = append(slices.Clone(kept),
		wire.ErasurePass{ErasedUntil: p.ErasedUntil.UnixMilli(), EndedAt: now.UnixMilli(), EndIndex: appliedIndex})
}

// recordDatabase forgets the passes, and ends a running one, if a snapshot has brought another member's files.
func (p *erasureProgress) recordDatabase(name string) {
	if name != "" && p.Database != "" && name != p.Database {
		p.ErasedUntil, p.Passes, p.Index = time.Time{}, nil, pebblewipe.Cursor{IsDone: true}
		p.RewrittenAt = time.Time{}
	}
	p.Database = cmp.Or(name, p.Database)
}

// forgetFutureTimes drops what a fast clock has dated after now, which would cover deletes that are still to come.
func (p *erasureProgress) forgetFutureTimes(now time.Time) {
	for _, recorded := range []*time.Time{&p.ErasedUntil, &p.Start.AppliedUntil, &p.PreviousStart.AppliedUntil} {
		if recorded.UnixMilli() > now.UnixMilli() {
			*recorded = time.Time{}
		}
	}
	p.Passes = slices.DeleteFunc(slices.Clone(p.Passes),
		func(pass wire.ErasurePass) bool { return pass.ErasedUntil > now.UnixMilli() })
}

func (p *erasureProgress) storeProgress(path string) error {
	encoded, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func (n *node) markErasure() erasureMark {
	mark := erasureMark{Time: time.Now()}
	if mark.Index, mark.AppliedUntil = n.index.GetAppliedTime(); mark.AppliedUntil.After(mark.Time) {
		mark.AppliedUntil = mark.Time
	}
	uploads, _, err := n.index.Read([]indexquery.Query{{OldestCompletion: true}})
	if err != nil {
		n.logger.Warn("cannot read the completed uploads; the next pass of erasure will not count", "error", err)
		mark.AppliedUntil = time.Time{}
	} else if oldest := uploads[0].OldestCompletion; oldest != 0 && oldest <= mark.AppliedUntil.UnixMilli() {
		mark.AppliedUntil = time.UnixMilli(oldest)
	}
	// The index must cover the expiry of each upload that the query has not found.
	mark.Index, _ = n.index.GetAppliedTime()
	return mark
}

// loadErasureProgress schedules the first pass one interval from now if path has no usable record.
func (n *node) loadErasureProgress(path string) (progress erasureProgress) {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &progress)
	}
	if err == nil && progress.Version == erasureProgressVersion {
		return progress
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("ignoring the progress of erasure", "file", path, "version", progress.Version, "error", err)
	}
	progress = erasureProgress{
		Version: erasureProgressVersion, Start: n.markErasure(), Index: pebblewipe.Cursor{IsDone: true},
		Database: n.index.GetDatabaseName(),
	}
	if err := progress.storeProgress(path); err != nil {
		n.logger.Warn("cannot store the progress of erasure", "error", err)
	}
	return progress
}

// runErasure runs a pass in each interval until ctx ends.
func (n *node) runErasure(ctx context.Context, indexDirectory string, config *Config) {
	interval := n.erasureInterval
	erasedUntil := promauto.With(config.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "photostore_index_erased_until_seconds",
		Help: "Unix time before which every deleted key and attribute has left this node's files, or 0.",
	})
	path := filepath.Join(indexDirectory, "erasure.json")
	progress := n.loadErasureProgress(path)
	minPause := max(minErasurePause, interval/maxErasureStepsPerInterval)
	publishProgress := func() {
		progress.recordDatabase(n.index.GetDatabaseName())
		progress.forgetFutureTimes(time.Now())
		erasedUntil.Set(float64(max(0, progress.ErasedUntil.Unix())))
		n.erasure.Store(new(progress))
	}
	publishProgress()
	// The first step waits too, so that it does not compete with the start.
	if wait.Sleep(ctx, minPause) != nil {
		return
	}
	wait.RunSteps(ctx, nil, func() time.Duration {
		start := time.Now()
		if progress.isPassDue(start, interval) {
			err := errors.Join(n.runErasureStep(ctx, &progress, interval), progress.storeProgress(path))
			if err != nil && ctx.Err() == nil {
				n.logger.Warn("a step of erasure failed and will be repeated", "error", err)
			}
		}
		publishProgress()
		return max(minPause, erasurePauseFactor*time.Since(start))
	})
}

func (n *node) runErasureStep(ctx context.Context, progress *erasureProgress, interval time.Duration) (err error) {
	if !progress.RewrittenAt.IsZero() {
		isNoneLeft, err := n.group.CloseIdleCheckpoints(progress.RewrittenAt, max(interval, minCheckpointIdleTime))
		if isNoneLeft {
			appliedIndex, _ := n.index.GetAppliedTime()
			progress.recordCompletePass(time.Now(), appliedIndex)
		}
		return err
	}
	if progress.Index.IsDone {
		uploads, _, err := n.index.Read([]indexquery.Query{{OldestCompletion: true}})
		if err != nil {
			return err
		}
		progress.PreviousStart, progress.Start, progress.OldestCompletion = progress.Start, n.markErasure(), time.Time{}
		completedAt, changedAt := uploads[0].OldestCompletion, uploads[0].OldestChange
		if oldest := min(cmp.Or(completedAt, changedAt), cmp.Or(changedAt, completedAt)); oldest != 0 {
			progress.OldestCompletion = time.UnixMilli(oldest)
		}
		progress.Log, progress.Index = pebblewipe.Cursor{}, pebblewipe.Cursor{}
	}
	if !progress.Log.IsDone {
		if storedIndex := n.getStoredIndex(); storedIndex < progress.PreviousStart.Index {
			// The later entries may be in no frame and must stay, so this pass does not advance ErasedUntil.
			progress.PreviousStart = erasureMark{Index: storedIndex}
		}
		progress.Log, err = n.group.EraseLog(ctx, progress.PreviousStart.Index, progress.Log)
		return err
	}
	progress.Index, err = n.index.EraseDeletedRows(ctx, progress.Index)
	if progress.Index.IsDone {
		progress.RewrittenAt = time.Now()
	}
	return err
}

func (n *node) handleListErasurePasses(context.Context, *rpc.Empty) (*[]wire.ErasurePass, error) {
	if progress := n.erasure.Load(); progress != nil && progress.Database == n.index.GetDatabaseName() {
		return &progress.Passes, nil
	}
	return &[]wire.ErasurePass{}, nil
}
