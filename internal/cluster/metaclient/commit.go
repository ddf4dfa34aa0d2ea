package metaclient

import (
	"cmp"
	"context"
	"slices"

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
func (c *Client) CommitFor(
	ctx context.Context, requester Requester, command indexcmd.Command,
) (indexcmd.CommandResult, error) {
	for {
		results, err := c.CommitAllFor(ctx, requester, []indexcmd.Command{command})
		if err != nil {
			return indexcmd.CommandResult{}, err
		}
		if results[0].Error == nil {
			return results[0], nil
		}
		if requester, err = renewAuthorization(ctx, requester, results[0].Error); err != nil {
			return indexcmd.CommandResult{}, err
		}
	}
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
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout())
	defer cancel()
	// A command that the state machine refuses still takes space in the log. The leader cannot refuse it earlier,
	// because its batch may be the retry of a committed one.
	isUpload := !slices.ContainsFunc(commands, func(command indexcmd.Command) bool {
		return !command.NeedsIndexSpace()
	})
	if state := c.GetState(); state.Cluster == 0 || (isUpload && state.IsIndexFull) {
		if _, err := c.RefreshState(ctx); err != nil {
			return nil, err
		}
		if isUpload && c.GetState().IsIndexFull {
			return slices.Repeat([]indexcmd.CommandResult{{Error: indexcmd.ErrIndexFull}}, len(commands)), nil
		}
	}
	attachAuthorization(requester, commands)
	checkClient := func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return requester.CheckConnected()
	}
	timing := requester.GetTiming()
	results, err := c.awaitResults(ctx, commands, timing, checkClient)
	if err == nil && timing.Silence != nil {
		err = c.repeatAfterProbe(ctx, commands, results, timing, checkClient)
	}
	if err != nil {
		return nil, err
	}
	return results, nil
}

func (c *Client) awaitResults(
	ctx context.Context, commands []indexcmd.Command, timing RequestTiming, checkClient func() error,
) ([]indexcmd.CommandResult, error) {
	proposals, err := c.QueueCommands(commands, timing, checkClient)
	if err != nil {
		return nil, err
	}
	results := make([]indexcmd.CommandResult, len(commands))
	for index, pending := range proposals {
		select {
		case <-pending.done:
			results[index] = pending.result
		case <-ctx.Done():
			return nil, model.Errorf(model.CodeOutcomeUnknown,
				"the metadata leader did not confirm the change, which may have taken effect: %v",
				*cmp.Or(c.lastCommitError.Load(), new(context.Cause(ctx))))
		}
	}
	return results, nil
}

// AcceptPendingCommits sets wire.CommitRequest.AcceptsPending in all later commits. It suits the commands that an
// operator needs while the data nodes are down, and whose loss does no harm.
func (c *Client) AcceptPendingCommits() { c.acceptsPending.Store(true) }

// HasPendingCommit reports whether a commit has succeeded that the data nodes had not stored.
func (c *Client) HasPendingCommit() bool { return c.hasPendingCommit.Load() }

func (c *Client) runCommits(ctx context.Context) {
	c.commitPipeline.run(ctx, func() (func(), bool) {
		batch, hasMore := c.TakeBatch()
		if batch == nil {
			return nil, false
		}
		return func() { c.sendBatch(ctx, batch) }, hasMore
	})
}

// sendBatch sends the same bytes until a leader answers.
func (c *Client) sendBatch(ctx context.Context, batch *CommitBatch) {
	built := c.PrepareBatch(batch)
	if built == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout())
	defer cancel()
	request := wire.CommitRequest{Witness: c.GetState().Witness, Batch: codec.Marshal(built), Operator: c.operator}
	request.AcceptsPending, request.IsInternal = c.acceptsPending.Load(), c.isInternal
	request.HasOnlyDeletes = built.HasOnlyDeletes()
	var response *wire.CommitResponse
	attempts, err := c.retryOnLeader(ctx, func(ctx context.Context, address string) (err error) {
		request.Timing = c.DescribeTiming(batch)
		if built.HasClientCommand(c.operator != "") {
			request.ClientTime = c.environment.ReadWallClock().UnixMilli()
		}
		response, err = wire.MethodCommit.Call(ctx, c.transport, address, &request)
		if err == nil {
			c.lastCommitError.Store(nil)
			c.hasPendingCommit.CompareAndSwap(false, response.IsPending)
		} else if ctx.Err() == nil {
			c.lastCommitError.Store(new(err))
		} else if lastErr := c.lastCommitError.Load(); lastErr != nil {
			return model.Errorf(model.CodeOf(err), "%w, after: %v", err, *lastErr)
		}
		return err
	})
	c.FinishBatch(batch, attempts, response, err)
}
