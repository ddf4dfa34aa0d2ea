package metaclient

import (
	"context"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// Commit applies command to the index exactly once and returns its result. After any error other
// than model.CodeOutcomeUnknown, the command has had no effect and never will.
func (c *Client) Commit(ctx context.Context, command indexcmd.Command) (indexcmd.CommandResult, error) {
	return c.CommitFor(ctx, NoRequester, command)
}

// CommitFor is Commit for a command that requester may abandon (invariant I6).
func (c *Client) CommitFor(ctx context.Context, requester Requester, command indexcmd.Command) (indexcmd.CommandResult, error) {
	results, err := c.CommitAllFor(ctx, requester, []indexcmd.Command{command})
	if err != nil {
		return indexcmd.CommandResult{}, err
	}
	if results[0].Error != nil {
		return indexcmd.CommandResult{}, results[0].Error
	}
	return results[0], nil
}

// CommitAll commits independent commands, in no particular order. Each result may hold an error
// of its own. The commands stay in use after model.CodeOutcomeUnknown.
func (c *Client) CommitAll(ctx context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error) {
	return c.CommitAllFor(ctx, NoRequester, commands)
}

// CommitAllFor is CommitAll for commands that requester may abandon (invariant I6).
func (c *Client) CommitAllFor(
	ctx context.Context, requester Requester, commands []indexcmd.Command,
) ([]indexcmd.CommandResult, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if c.GetState().Cluster == 0 {
		if _, err := c.RefreshState(ctx); err != nil {
			return nil, err
		}
	}
	checkClient := func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return requester.CheckConnected()
	}
	timing := requester.GetTiming()
	proposals := make([]*proposal, len(commands))
	for index, command := range commands {
		proposals[index] = &proposal{
			command: command, weight: computeWeight(&commands[index]), timing: timing,
			checkClient: checkClient, done: make(chan struct{}),
		}
	}
	if !c.commits.add(proposals) {
		return nil, model.Errorf(model.CodeOverloaded, "%d commands are waiting for the metadata leader", maxQueuedProposals)
	}
	c.commitPipeline.signalWork()

	results := make([]indexcmd.CommandResult, len(commands))
	for index, pending := range proposals {
		select {
		case <-pending.done:
			results[index] = pending.result
		case <-ctx.Done():
			return nil, model.Errorf(model.CodeOutcomeUnknown, "the metadata leader did not confirm the change: %v",
				context.Cause(ctx))
		}
	}
	return results, nil
}

func (c *Client) runCommits(ctx context.Context) {
	c.commitPipeline.run(ctx, func() (func(), bool) {
		batch, hasMore := c.commits.takeBatch()
		if batch == nil {
			return nil, false
		}
		return func() {
			start := time.Now()
			heldKeys := c.commits.finishBatch(batch, c.sendBatch(ctx, batch))
			c.commitPipeline.signalWork()
			if len(heldKeys) > 0 {
				time.AfterFunc(min(max(keyHoldFactor*time.Since(start), minKeyHoldDelay), maxKeyHoldDelay), func() {
					c.commits.releaseKeys(heldKeys)
					c.commitPipeline.signalWork()
				})
			}
		}, hasMore
	})
}

// sendBatch completes the batch's proposals, except those that it returns to be sent again.
func (c *Client) sendBatch(ctx context.Context, batch *commitBatch) (retries []*proposal) {
	known := c.GetState() // Invariant I6: before the clients are checked.
	sent, retries := orderByDeadline(c.dropAbandonedProposals(batch.proposals, logPosition{known.Lineage, known.Index}))
	if len(sent) == 0 {
		return nil
	}
	c.commitBatchSizes.Observe(float64(len(sent)))
	built := c.buildBatch(batch, sent, &known)
	result, err := c.proposeBatch(ctx, built)
	if model.CodeOf(err) == model.CodeConflict {
		return append(retries, sent...)
	}
	if err != nil {
		for _, pending := range sent {
			pending.complete(indexcmd.CommandResult{Error: model.ClassifyError(err)})
		}
		return retries
	}
	if result.Index != 0 {
		c.ownWrites.recordBatch(sent, result.Results, logPosition{known.Lineage, result.Index})
	}
	for index, pending := range sent {
		outcome := result.Results[index]
		switch {
		case outcome.Error != nil && outcome.Error.Code == model.CodeBatchFull:
			retries = append(retries, pending)
		case outcome.Error == nil || outcome.Error.Code != model.CodeConflict:
			pending.complete(outcome)
		case pending.isDelayed && pending.knownIndex <= built.KnownIndex:
			c.delayedConflicts.Inc()
			pending.complete(indexcmd.CommandResult{Error: model.Errorf(model.CodeUnavailable,
				"the request was delayed by more than %v and would undo a newer one; send it again: %v",
				MaxUndetectedDelay, outcome.Error)})
		default:
			c.conflicts.Inc()
			retries = append(retries, pending)
		}
	}
	return retries
}

// dropAbandonedProposals completes the proposals whose clients may have left, and returns the others
// with their known indexes. newest was known before the call.
func (c *Client) dropAbandonedProposals(proposals []*proposal, newest logPosition) (remaining []*proposal) {
	now := time.Now()
	for _, pending := range proposals {
		err := pending.checkClient()
		if err == nil {
			err = c.assignKnownIndex(pending, newest, now)
		}
		if err != nil {
			dropped := model.Errorf(model.CodeUnavailable, "the request was dropped before its commit: %v", err)
			pending.complete(indexcmd.CommandResult{Error: dropped})
			continue
		}
		remaining = append(remaining, pending)
	}
	return remaining
}

func (c *Client) buildBatch(batch *commitBatch, proposals []*proposal, known *indexquery.State) *indexcmd.Batch {
	built := &indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: known.Cluster, Lineage: known.Lineage,
		Session: c.session, Sequence: batch.sequence, AckedSequence: batch.ackedSequence,
		Generation: known.Generation, KnownIndex: known.Index, Time: time.Now().UnixMilli(),
		DelayedKnownIndexes: map[int]model.LogIndex{},
	}
	for position, pending := range proposals {
		built.Commands = append(built.Commands, pending.command)
		switch {
		case known.Format < model.Format2:
			// The batch has one known index. Commands that conflict only because of that are sent again.
			built.KnownIndex = min(built.KnownIndex, pending.knownIndex)
		case pending.isDelayed:
			built.DelayedKnownIndexes[position] = pending.knownIndex
		}
	}
	return built
}

// proposeBatch sends the same bytes until a leader answers. It fails with model.CodeConflict if
// the batch was built on a state that is too old and certainly had no effect.
func (c *Client) proposeBatch(ctx context.Context, batch *indexcmd.Batch) (*indexcmd.BatchResult, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := wire.CommitRequest{Witness: c.GetState().Witness, Batch: codec.Marshal(batch), Operator: c.operator}
	var response *wire.CommitResponse
	isRepeated, err := c.retryOnLeader(ctx, func(ctx context.Context, address string) (err error) {
		response, err = wire.MethodCommit.Call(ctx, c.transport, address, &request)
		return err
	})
	var result indexcmd.BatchResult
	if err == nil {
		c.ObserveState(response.State)
		err = codec.Unmarshal(response.Result, &result)
	}
	switch {
	case model.CodeOf(err) == model.CodeUnavailable:
		return nil, err
	case err != nil:
		return nil, model.Errorf(model.CodeOutcomeUnknown, "%v", err)
	case result.Error == nil:
		return &result, nil
	case isRepeated:
		return nil, model.Errorf(model.CodeOutcomeUnknown, "%v", result.Error)
	case batch.Generation < response.State.Floor:
		return nil, model.Errorf(model.CodeConflict, "%v", result.Error)
	default:
		return nil, model.Errorf(model.CodeUnavailable, "%v", result.Error)
	}
}
