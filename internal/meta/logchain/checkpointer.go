package logchain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

const (
	maxCheckpointAge = 24 * time.Hour
	// The log since a checkpoint may have replayFactor times its size, within these bounds.
	replayFactor   = 2
	minReplayBytes = 256 << 20
	maxReplayBytes = 48 << 30
	// maxReplayCommandCount takes 20 minutes at the lowest replay rate in journal/replay-speed.md.
	maxReplayCommandCount = 75_000_000
	// erasurePollInterval is how often the member that provides the checkpoints is asked for its passes of erasure.
	erasurePollInterval = time.Second
	// sourceTimeout exceeds the time that a new leader needs to hear from every member.
	sourceTimeout = 10 * time.Second
)

var errSourceFailed = errors.New("it has failed during the upload")

// checkpointer has a member upload each checkpoint.
type checkpointer struct {
	*Keeper
	pausedUntil time.Time
	// failedAddress is the member whose last upload failed.
	failedAddress string
	// abandonedID is a pending checkpoint that no healthy member uploads.
	abandonedID recoverylog.CheckpointID
}

func (c *checkpointer) runStep(ctx context.Context) error {
	chain := c.Index.GetRecoveryChain()
	if chain.Pending != 0 && chain.Pending != c.abandonedID && c.Index.GetState().Format >= model.Format6 {
		return c.resumeCheckpoint(ctx, chain.Pending)
	}
	start := max(chain.Start.Index, c.restartIndex.Load())
	isReplayLong := exceedsReplayLimit(chain.Complete, c.Index.GetCommandCount())
	isUsable := chain.Complete.ID != 0 && chain.Complete.Applied.Index >= start
	if start == 0 || (isUsable && !isReplayLong && time.Now().Before(c.pausedUntil)) {
		return nil
	}
	source, isFound := selectSource(c.ListMembers(), c.failedAddress)
	if !isFound || (isUsable && !c.isOutdated(ctx, chain, source)) {
		c.pausedUntil = time.Now().Add(erasurePollInterval)
		return nil
	}
	if !c.canStoreCheckpoint() {
		return nil
	}
	startedAt := time.Now()
	err := c.addCheckpoint(ctx, source)
	// Uploads take at most half of the time, unless a restore would fail or replay for too long without one.
	c.pausedUntil = time.Now().Add(erasurePollInterval + time.Since(startedAt))
	if err != nil {
		c.failedAddress = source.Address
		return fmt.Errorf("metadata node %s: %w", source.Name, err)
	}
	return nil
}

func isHealthy(member statusapi.MetaNodeStatus) bool {
	return member.IsUp && member.Problem == "" && member.Role != "learner"
}

// selectSource prefers a follower, because every commit waits for the leader. It keeps to one member, whose passes
// of erasure then set the schedule.
func selectSource(members []statusapi.MetaNodeStatus, failedAddress string) (_ statusapi.MetaNodeStatus, isFound bool) {
	getRank := func(member statusapi.MetaNodeStatus) string {
		return fmt.Sprint(member.Address == failedAddress, member.Role == "leader", member.Name)
	}
	members = slices.DeleteFunc(members, func(member statusapi.MetaNodeStatus) bool { return !isHealthy(member) })
	if len(members) == 0 {
		return statusapi.MetaNodeStatus{}, false
	}
	return slices.MinFunc(members,
		func(a, b statusapi.MetaNodeStatus) int { return strings.Compare(getRank(a), getRank(b)) }), true
}

// exceedsReplayLimit reports whether the log after newest will have maxReplayCommandCount commands by the end of an
// upload that starts at commandCount, and lasts as long as that of newest.
func exceedsReplayLimit(newest recoverylog.CheckpointRef, commandCount uint64) bool {
	return commandCount+newest.UploadCommandCount >= newest.StartCommandCount+maxReplayCommandCount
}

// precedesRotation reports whether the upload of checkpoint began under another key than sealingKey.
func precedesRotation(checkpoint recoverylog.CheckpointRef, sealingKey model.DataKeyID) bool {
	return cmp.Or(checkpoint.SealingKey, checkpoint.Manifest.Seals.GetSeal(0).Key) != sealingKey
}

// isOutdated is also true after a rotation of the data key, because the log under the former key holds the new one.
// Only a new checkpoint makes a lost blob unnecessary, which then lets its partition be confirmed again.
func (c *checkpointer) isOutdated(ctx context.Context, chain *recoverylog.Chain, source statusapi.MetaNodeStatus) bool {
	newest := chain.Complete
	if newest.ID != chain.Linked.ID || chain.HasGarbage {
		return false
	}
	_, now := c.Index.GetAppliedTime()
	replayBytes := max(replayFactor*newest.SizeBytes, c.limitReplayBytes(minReplayBytes))
	if c.assessBlobs() == blobLost || now.Sub(time.UnixMilli(newest.CreatedAt)).Abs() >= maxCheckpointAge ||
		exceedsReplayLimit(newest, c.Index.GetCommandCount()) ||
		chain.SegmentBytes >= min(replayBytes, maxReplayBytes) ||
		precedesRotation(newest, c.Index.GetState().SealingKey) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, erasurePollInterval)
	defer cancel()
	passes, err := wire.MethodListErasurePasses.Call(ctx, c.Client.GetTransport(), source.Address, &rpc.Empty{})
	return err == nil && len(*passes) > 0 &&
		min((*passes)[len(*passes)-1].ErasedUntil, c.coveredUntil.Load()) > newest.ErasedUntil
}

func (c *checkpointer) addCheckpoint(ctx context.Context, source statusapi.MetaNodeStatus) error {
	// The segment that holds the checkpoint's last entry stays, with its earlier entries.
	request := wire.AwaitCheckpointRequest{
		ID: recoverylog.CheckpointID(model.DrawID()), StartsUpload: true, MaxErasedUntil: c.coveredUntil.Load(),
	}
	if err := c.commitStep(ctx, indexcmd.RecoveryLogStep{BeginCheckpoint: request.ID}); err != nil {
		return err
	}
	uploaded, err := c.awaitUpload(ctx, source, &request)
	if errors.Is(err, errSourceFailed) {
		c.abandonedID = request.ID
	}
	if err != nil {
		return err
	}
	return c.completeCheckpoint(ctx, source, uploaded)
}

// resumeCheckpoint completes the pending checkpoint id if a member is uploading it, or has uploaded it. Otherwise it
// abandons that checkpoint.
func (c *checkpointer) resumeCheckpoint(ctx context.Context, id recoverylog.CheckpointID) error {
	type outcome struct {
		source   statusapi.MetaNodeStatus
		uploaded *recoverylog.CheckpointRef
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := c.ListMembers()
	outcomes := make(chan outcome, len(members))
	for _, member := range members {
		go func() {
			uploaded, err := c.awaitUpload(ctx, member, &wire.AwaitCheckpointRequest{ID: id})
			outcomes <- outcome{member, uploaded, err}
		}()
	}
	for range members {
		if next := <-outcomes; next.err == nil {
			return c.completeCheckpoint(ctx, next.source, next.uploaded)
		}
	}
	c.abandonedID = id
	return nil
}

// awaitUpload fails with errSourceFailed once source has been unhealthy for sourceTimeout, because a member whose disk
// hangs keeps its connections.
func (c *checkpointer) awaitUpload(
	ctx context.Context, source statusapi.MetaNodeStatus, request *wire.AwaitCheckpointRequest,
) (uploaded *recoverylog.CheckpointRef, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	healthyAt := time.Now()
	go wait.Repeat(ctx, tickInterval, func() {
		if slices.ContainsFunc(c.ListMembers(),
			func(member statusapi.MetaNodeStatus) bool { return member.Name == source.Name && isHealthy(member) }) {
			healthyAt = time.Now()
		} else if time.Since(healthyAt) > sourceTimeout {
			cancel(errSourceFailed)
		}
	})
	transport, address := c.Client.GetTransport(), source.Address
	if c.Index.GetState().Format >= model.Format6 {
		uploaded, err = wire.MethodAwaitCheckpoint.Call(ctx, transport, address, request)
	} else if uploaded, err = wire.MethodUploadCheckpoint.Call(ctx, transport, address, &request.ID); err == nil {
		uploaded.ErasedUntil = min(uploaded.ErasedUntil, request.MaxErasedUntil)
	}
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	return uploaded, nil
}

func (c *checkpointer) completeCheckpoint(
	ctx context.Context, source statusapi.MetaNodeStatus, uploaded *recoverylog.CheckpointRef,
) error {
	if err := c.commitStep(ctx, indexcmd.RecoveryLogStep{CompleteCheckpoint: uploaded}); err != nil {
		return err
	}
	c.Logger.Info("stored a checkpoint on the data nodes",
		"member", source.Name, "log_index", uploaded.Applied.Index, "bytes", uploaded.SizeBytes)
	wait.Notify(c.segmentWakeups)
	return nil
}
