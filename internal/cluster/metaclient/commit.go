package metaclient

import (
	"context"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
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
	proposals := make([]*proposal, len(commands))
	for index, command := range commands {
		proposals[index] = &proposal{command: command, checkClient: checkClient, done: make(chan struct{})}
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
			return nil, model.Errorf(model.CodeOutcomeUnknown, "the metadata leader did not confirm the change: %v", context.Cause(ctx))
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
	var (
		sent     []*proposal
		commands []indexcmd.Command
	)
	for _, pending := range batch.proposals {
		if err := pending.checkClient(); err != nil {
			pending.complete(indexcmd.CommandResult{Error: model.Errorf(model.CodeUnavailable, "the request was dropped before its commit: %v", err)})
			continue
		}
		sent, commands = append(sent, pending), append(commands, pending.command)
	}
	if len(sent) == 0 {
		return nil
	}
	c.commitBatchSizes.Observe(float64(len(sent)))
	results, err := c.proposeBatch(ctx, &indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: known.Cluster, Lineage: known.Lineage,
		Session: c.session, Sequence: batch.sequence, AckedSequence: batch.ackedSequence,
		Generation: known.Generation, KnownIndex: known.Index, Time: time.Now().UnixMilli(), Commands: commands,
	})
	if model.CodeOf(err) == model.CodeConflict {
		return sent
	}
	for index, pending := range sent {
		switch {
		case err != nil:
			pending.complete(indexcmd.CommandResult{Error: model.ClassifyError(err)})
		case results[index].Error != nil && results[index].Error.Code == model.CodeConflict:
			c.conflicts.Inc()
			retries = append(retries, pending)
		default:
			pending.complete(results[index])
		}
	}
	return retries
}

// proposeBatch sends the same bytes until a leader answers. It fails with model.CodeConflict if
// the batch was built on a state that is too old and certainly had no effect.
func (c *Client) proposeBatch(ctx context.Context, batch *indexcmd.Batch) ([]indexcmd.CommandResult, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := wire.CommitRequest{Witness: c.GetState().Witness, Batch: codec.Marshal(batch)}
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
		return result.Results, nil
	case isRepeated:
		return nil, model.Errorf(model.CodeOutcomeUnknown, "%v", result.Error)
	case batch.Generation < response.State.Floor:
		return nil, model.Errorf(model.CodeConflict, "%v", result.Error)
	default:
		return nil, model.Errorf(model.CodeUnavailable, "%v", result.Error)
	}
}
