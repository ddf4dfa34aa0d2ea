package logchain

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/index"
)

const (
	tickInterval    = 250 * time.Millisecond
	maxRetryDelay   = 10 * time.Second
	warningInterval = time.Minute
)

// KeeperConfig configures a Keeper.
type KeeperConfig struct {
	// Index is the leader's own, and Client commits to it.
	Index  *index.Index
	Client *metaclient.Client
	Blobs  BlobStore
	// WaitUntilStored returns once the recovery log has the entry at index. The commits of Client do not wait for that.
	WaitUntilStored func(ctx context.Context, index model.LogIndex) error
	// GetStoredHeader returns the last frame that this leader has stored, or nil.
	GetStoredHeader func() *recoverylog.FrameHeader
	// NeedsSegmentAfter reports whether the entries after the segment that ends at segmentEnd are filling a tail file.
	// Keeper.RequestSegment is called when that begins.
	NeedsSegmentAfter func(segmentEnd uint64) bool
	// GetCapacityBytes sums the capacities of the data nodes.
	GetCapacityBytes func() int64
	// MaxSegmentAge is the longest time for which an entry stays only in the tail files.
	MaxSegmentAge time.Duration
	// ListMembers returns the leader's view of the group.
	ListMembers func() []statusapi.MetaNodeStatus
	// SelectWorkingLogNodes returns a predicate for the log nodes that are up, and take frames in the tail file that
	// their set names.
	SelectWorkingLogNodes func() func(recoverylog.Node) bool
	Logger                *slog.Logger
}

// Keeper is the leader's duty, for one term, to keep the recovery log complete and short. The state machine refuses
// the steps of a keeper that a later one has overtaken.
type Keeper struct {
	KeeperConfig
	warnings rate.Sometimes
	// segmentWakeups has a token when a checkpoint or a filling tail file awaits a segment.
	segmentWakeups chan struct{}
	// restartIndex, unless zero, is that of the entry after which the next segment begins, because the earlier ones
	// were not stored or are lost.
	restartIndex atomic.Uint64
	// coveredUntil is a cluster time, in milliseconds, before which no entry belongs to a future segment, or zero.
	coveredUntil atomic.Int64
	// frames and blobs are nil until their first audit has ended.
	frames atomic.Pointer[frameAudit]
	blobs  atomic.Pointer[blobAudit]
}

// NewKeeper requires that every applied entry is stored.
func NewKeeper(config KeeperConfig) *Keeper {
	return &Keeper{
		KeeperConfig: config, warnings: rate.Sometimes{Interval: warningInterval},
		segmentWakeups: make(chan struct{}, 1),
	}
}

// getNamedEnd returns the last index of the segment that the last stored frame names, or zero. A restore finds no later
// segment, and reads the entries after that index from the tail files.
func (k *Keeper) getNamedEnd() uint64 {
	if header := k.GetStoredHeader(); header != nil {
		return header.NewestSegment.Last.Index
	}
	return 0
}

// RequestSegment makes the keeper check at once whether a segment is due. It does not block.
func (k *Keeper) RequestSegment() { wait.Notify(k.segmentWakeups) }

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { k.repeatStep(ctx, "segment", k.segmentWakeups, newSegmenter(k).runStep) })
	workers.Go(func() { k.repeatStep(ctx, "checkpoint", nil, new(checkpointer{Keeper: k}).runStep) })
	workers.Go(func() { k.repeatStep(ctx, "frame", nil, k.auditFrames) })
	workers.Go(func() { k.repeatStep(ctx, "blob", nil, (&blobAuditor{Keeper: k}).runStep) })
	workers.Wait()
}

func (k *Keeper) repeatStep(ctx context.Context, kind string, wakeups chan struct{}, step func(context.Context) error) {
	var backoff wait.Backoff
	wait.RunSteps(ctx, wakeups, func() time.Duration {
		if k.Index.GetState().Format < model.Format5 {
			return tickInterval
		}
		if err := step(ctx); err != nil && ctx.Err() == nil {
			k.warnings.Do(func() {
				k.Logger.Warn("cannot store a "+kind+" of the recovery log; retrying", "error", err)
			})
			return backoff.Advance(tickInterval, maxRetryDelay)
		}
		backoff.Reset()
		return tickInterval
	})
}

// hasWritablePartition keeps a cluster without enough data nodes from retrying in vain.
func (k *Keeper) hasWritablePartition() bool {
	return len(k.Index.GetMap().ListWritablePartitions()) > 0
}

// hasFullPartition reports whether a blob could go to the reserve of full disks.
func (k *Keeper) hasFullPartition() bool { return len(k.Index.GetMap().ListFullPartitions(nil)) > 0 }

func (k *Keeper) commitStep(ctx context.Context, step indexcmd.RecoveryLogStep) error {
	_, err := k.Client.Commit(ctx, indexcmd.Command{Maintenance: &indexcmd.Maintenance{RecoveryLog: &step}})
	return err
}
