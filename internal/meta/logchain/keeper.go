package logchain

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/index"
)

const (
	// tickInterval is short enough that the smallest tail file cannot fill up between two ticks.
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
	// MaxSegmentAge is the longest time for which an entry stays only in the tail files.
	MaxSegmentAge time.Duration
	// ListMembers returns the leader's view of the group.
	ListMembers func() []statusapi.MetaNodeStatus
	Logger      *slog.Logger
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
	// fillingEnd, unless zero, is the first index after a segment whose later entries have filled maxUncoveredShare of
	// a tail file.
	fillingEnd atomic.Uint64
	// lacksEntries is set while an entry after the newest segment is known to be in no tail file.
	lacksEntries atomic.Bool
	// lacksBlob is set while a blob of a segment or checkpoint is known to have no copy.
	lacksBlob atomic.Bool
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

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { k.repeatStep(ctx, "segment", k.segmentWakeups, newSegmenter(k).runStep) })
	workers.Go(func() { k.repeatStep(ctx, "checkpoint", nil, new(checkpointer{Keeper: k}).runStep) })
	workers.Go(func() { k.repeatStep(ctx, "frame", nil, k.watchTails) })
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

// Assess reports whether a restore would succeed now, and whether the log has lost entries since it last would.
// hasTail reports whether a log node is up, and still has the tail file that its set names and the frames in it.
func (k *Keeper) Assess(hasTail func(recoverylog.Node) bool) (isRecoverable, hasGap bool) {
	chain := k.Index.GetRecoveryChain()
	logNodes, _ := k.Index.GetLogNodes()
	// The frames begin only at the entry that names the first log nodes.
	precedesFrames := len(logNodes.Former.Nodes) == 0 &&
		(logNodes.ChangedAt == 0 || chain.Newest.Last.Index < uint64(logNodes.ChangedAt))
	if chain.RecoverableFrom == 0 || precedesFrames || k.lacksEntries.Load() || k.lacksBlob.Load() {
		return false, chain.Linked.ID != 0
	}
	namedEnd := model.LogIndex(k.getNamedEnd())
	lacksQuorum := func(change indexcmd.LogNodeChange) bool { return !change.Nodes.IsSealQuorum(hasTail) }
	return namedEnd >= max(model.LogIndex(chain.RecoverableFrom), logNodes.GetEarliestIndex()) &&
		!slices.ContainsFunc(logNodes.ListChangesFrom(namedEnd), lacksQuorum) && k.isReadable(), false
}

// isReadable reports whether the data nodes that are up suffice for a restore, apart from their tail files.
func (k *Keeper) isReadable() bool {
	placementMap, upDisks := k.Index.GetMap(), map[model.DiskID]bool{}
	for node := range placementMap.Nodes() {
		upDisks[node.Disk] = !node.Health.IsDown && node.State != ring.NodeReplaced
	}
	if ListDoubtfulNodes(placementMap, func(disk model.DiskID) bool { return upDisks[disk] }) != nil {
		return false
	}
	blobs, err := k.Index.ListRecoveryBlobs()
	return err == nil && !slices.ContainsFunc(blobs, func(blob model.BlobRef) bool {
		return lacksCopy(placementMap, blob.ID, func(holder *ring.Node) bool { return !upDisks[holder.Disk] })
	})
}

// hasWritablePartition keeps a cluster without enough data nodes from retrying in vain.
func (k *Keeper) hasWritablePartition() bool {
	return len(k.Index.GetMap().ListWritablePartitions()) > 0
}

func (k *Keeper) commitStep(ctx context.Context, step indexcmd.RecoveryLogStep) error {
	_, err := k.Client.Commit(ctx, indexcmd.Command{Maintenance: &indexcmd.Maintenance{RecoveryLog: &step}})
	return err
}
