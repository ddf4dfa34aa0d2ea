package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// maxDispatchDelay stands in for the pipeline of metaclient.Client, and lets commands share a batch.
const maxDispatchDelay = 4 * time.Millisecond

var errDisconnected = errors.New("the client has disconnected")

// Commit implements reconcile.Index.
func (c *metaClient) Commit(_ context.Context, command indexcmd.Command) (indexcmd.CommandResult, error) {
	return c.commitCommand(command, nil)
}

// commitCommand commits command for the client of request, which is nil for an internal command.
func (c *metaClient) commitCommand(command indexcmd.Command, request *mutation) (indexcmd.CommandResult, error) {
	c.requests[command] = request
	defer delete(c.requests, command)
	results, err := c.commitCommands([]indexcmd.Command{command}, request)
	switch {
	case err != nil:
		return indexcmd.CommandResult{}, err
	case results[0].Error != nil:
		c.countRefusal(results[0].Error)
		return indexcmd.CommandResult{}, results[0].Error
	}
	return results[0], nil
}

// commitCommands waits for the core as metaclient.Client.CommitAllFor does.
func (c *metaClient) commitCommands(commands []indexcmd.Command, request *mutation) ([]indexcmd.CommandResult, error) {
	if c.GetState().Cluster == 0 {
		if _, _, err := c.QueryAll(context.Background(), nil); err != nil {
			return nil, model.Errorf(model.CodeUnavailable, "%v", err)
		}
	}
	deadline := c.now + requestTimeout
	disconnectedAt, timing := deadline, metaclient.RequestTiming{}
	if request != nil {
		arrivedAt := c.readMonotonicClock().Add(request.arrivedAt - c.now)
		timing = metaclient.RequestTiming{ArrivedAt: arrivedAt, DelayStart: arrivedAt, Signing: request.signing}
		if !request.isBehindProxy {
			disconnectedAt = min(deadline, request.abandonedAt)
		}
	}
	proposals, err := c.QueueCommands(commands, timing, func() error {
		if c.now >= disconnectedAt {
			return errDisconnected
		}
		return nil
	})
	requireSuccess(err, "queue commands")
	if request != nil {
		// A caller that waits longer sees how the core classifies a batch that was stalled or has timed out.
		deadline += drawElement(&c.scheduler, 0, requestTimeout+2*c.settings.GCGrace)
	}
	c.runAfter(deadline-c.now, c.resumeWaiters)
	results := make([]indexcmd.CommandResult, len(commands))
	for index, proposal := range proposals {
		isDone := false
		c.awaitCondition(func() bool {
			results[index], isDone = proposal.PollResult()
			return isDone || c.now >= deadline
		})
		if !isDone {
			return nil, errTimeout
		}
	}
	return results, nil
}

func (c *metaClient) dispatchBatches() {
	c.isDispatchPending = false
	for batch, _ := c.TakeBatch(); batch != nil; batch, _ = c.TakeBatch() {
		c.startTask(func() {
			c.sendBatch(batch)
			c.resumeWaiters()
		})
	}
}

// sendBatch sends the same bytes until a leader answers.
func (c *metaClient) sendBatch(batch *metaclient.CommitBatch) {
	built := c.PrepareBatch(batch)
	if built == nil {
		return
	}
	requests := make([]*mutation, len(built.Commands))
	for position, command := range built.Commands {
		command.IsBackdated, command.Attempt, command.FormerFingerprint = false, nil, 0 // The core has set them.
		requests[position] = c.requests[command]
	}
	c.oracle.mutations[batchID{built.Session, built.Sequence}] = requests
	encoded := wire.CommitRequest{Witness: c.GetState().Witness, Batch: codec.Marshal(built), IsInternal: c.isInternal}
	hasRequest := slices.ContainsFunc(requests, func(request *mutation) bool { return request != nil })
	if hasRequest {
		if len(requests) > 1 {
			c.countPath(pathBatchShared)
		}
		if c.drawChance(c.stallRate) {
			c.sleep(c.drawDuration(0, 2*c.settings.GCGrace))
		}
	}
	var attempts metaclient.LeaderAttempts
	for deadline := c.now + requestTimeout; ; c.sleep(retryDelay) {
		if encoded.Timing = c.DescribeTiming(batch); hasRequest {
			encoded.ClientTime = c.readWallClock().UnixMilli()
		}
		response, err := c.attemptCommit(new(encoded))
		if attempts.RecordAttempt(err) {
			c.FinishBatch(batch, attempts, response, err)
			return
		}
		if c.now >= deadline {
			c.FinishBatch(batch, attempts, nil, attempts.DescribeTimeout(err))
			return
		}
	}
}

// attemptCommit never duplicates the request, because a refusal must mean that the attempt had no effect.
// An attempt that has timed out can still arrive after the next one.
func (c *metaClient) attemptCommit(request *wire.CommitRequest) (*wire.CommitResponse, error) {
	target := c.leader
	response, err := callHostOnce(c.process, target.host, attemptTimeout,
		func(respond func(*wire.CommitResponse, error)) { target.running.handleCommit(request, respond) })
	c.recordLeaderAttempt(err)
	return response, err
}
