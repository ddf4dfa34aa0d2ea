package metaclient

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// QueueCommands returns a proposal for each of commands. checkClient reports an error once nobody
// waits for them, and does not block. The core must know a state.
func (c *Core) QueueCommands(
	commands []indexcmd.Command, timing RequestTiming, checkClient func() error,
) ([]*Proposal, error) {
	proposals, arrivedAt := make([]*Proposal, len(commands)), timing.ArrivedAt
	if arrivedAt.IsZero() {
		arrivedAt = c.environment.ReadMonotonicClock()
	}
	for index, command := range commands {
		proposals[index] = &Proposal{
			command: command, weight: computeWeight(&commands[index]), timing: timing, arrivedAt: arrivedAt,
			checkClient: checkClient, done: make(chan struct{}),
		}
	}
	if !c.commits.add(proposals) {
		return nil, model.Errorf(model.CodeOverloaded,
			"%d commands are waiting for the metadata leader", maxQueuedProposals)
	}
	c.environment.SignalCommitWork()
	return proposals, nil
}

// TakeBatch returns nil if no proposal can be sent now. The caller passes the batch to PrepareBatch.
func (c *Core) TakeBatch() (batch *CommitBatch, hasMore bool) { return c.commits.takeBatch() }

// PrepareBatch returns what the caller must send, with the same bytes in every attempt, before it
// calls FinishBatch. If every client has left, it ends the batch and returns nil.
func (c *Core) PrepareBatch(batch *CommitBatch) *indexcmd.Batch {
	batch.preparedAt = c.environment.ReadMonotonicClock()
	known := c.GetState() // Invariant I6: before the clients are checked.
	remaining := c.dropAbandonedProposals(batch.proposals, &known)
	batch.sent, batch.postponed = orderByDeadline(remaining)
	if len(batch.sent) == 0 {
		c.releaseBatch(batch, nil)
		return nil
	}
	c.commitBatchSizes.Observe(float64(len(batch.sent)))
	batch.needsSignedChanges = known.Format < model.Format5
	batch.built = c.buildBatch(batch, batch.sent, &known)
	return batch.built
}

// FinishBatch takes the leader's response, or else the error that ended the attempts. It completes
// the batch's proposals, or queues them again.
func (c *Core) FinishBatch(batch *CommitBatch, attempts LeaderAttempts, response *wire.CommitResponse, err error) {
	result, err := c.decodeResult(batch.built, attempts, response, err)
	var reading *clockReading
	if err == nil && response.LeaderTime.Term != 0 {
		reading = &clockReading{response.LeaderTime, c.environment.ReadMonotonicClock()}
	}
	if err == nil {
		markSuperseded(result.Results, response.SupersededPositions)
	}
	c.releaseBatch(batch, c.completeProposals(batch, result, reading, err))
}

func (c *Core) releaseBatch(batch *CommitBatch, retries []*Proposal) {
	heldKeys := c.commits.finishBatch(batch, retries)
	c.environment.SignalCommitWork()
	if len(heldKeys) == 0 {
		return
	}
	latency := c.environment.ReadMonotonicClock().Sub(batch.preparedAt)
	c.environment.StartTimer(min(max(keyHoldFactor*latency, minKeyHoldDelay), maxKeyHoldDelay), func() {
		c.commits.releaseKeys(heldKeys)
		c.environment.SignalCommitWork()
	})
}

// completeProposals completes the batch's proposals, except those that it returns to be sent again.
func (c *Core) completeProposals(
	batch *CommitBatch, result *indexcmd.BatchResult, reading *clockReading, err error,
) []*Proposal {
	built, sent, retries := batch.built, batch.sent, batch.postponed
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
		c.ownWrites.recordBatch(sent, result.Results, logPosition{built.Lineage, result.Index})
	}
	for index, pending := range sent {
		outcome := result.Results[index]
		isSuperseded := outcome.Error != nil && outcome.Error.Message == indexcmd.ErrSuperseded.Message
		mayPrecede := isSuperseded && built.Commands[index].SlowBody != nil && pending.canBackdate()
		switch {
		case outcome.Error != nil && outcome.Error.Code == model.CodeBatchFull:
			retries = append(retries, pending)
		case mayPrecede && pending.needsProbe():
			pending.complete(indexcmd.CommandResult{Error: errNeedsProbe})
		case mayPrecede && pending.startBackdating():
			c.conflicts.Inc()
			retries = append(retries, pending)
		case isSuperseded:
			c.delayedConflicts.Inc()
			pending.complete(outcome)
		case outcome.Error == nil || outcome.Error.Code != model.CodeConflict:
			pending.complete(outcome)
		case pending.needsProbe():
			pending.complete(indexcmd.CommandResult{Error: errNeedsProbe})
		case pending.recordConflict(reading), pending.startBackdating():
			c.conflicts.Inc()
			retries = append(retries, pending)
		default:
			c.delayedConflicts.Inc()
			pending.complete(indexcmd.CommandResult{Error: model.Errorf(model.CodeUnavailable,
				"the request was delayed by more than %v and would undo a newer one; send it again: %v",
				MaxUndetectedDelay, outcome.Error)})
		}
	}
	return retries
}

// dropAbandonedProposals completes the proposals whose clients may have left, and returns the others
// with their known indexes. newest was known before the call.
func (c *Core) dropAbandonedProposals(proposals []*Proposal, newest *indexquery.State) (remaining []*Proposal) {
	now := c.environment.ReadMonotonicClock()
	for _, pending := range proposals {
		err := pending.checkClient()
		if err == nil {
			err = c.assignKnownIndex(pending, newest, now)
		}
		if err != nil {
			pending.complete(indexcmd.CommandResult{Error: newDroppedError(err)})
			continue
		}
		remaining = append(remaining, pending)
	}
	return remaining
}

func newDroppedError(cause error) *model.Error {
	return model.Errorf(model.CodeUnavailable, "the request was dropped before its commit: %v", cause)
}

func (c *Core) buildBatch(batch *CommitBatch, proposals []*Proposal, known *indexquery.State) *indexcmd.Batch {
	built := &indexcmd.Batch{
		Cluster: known.Cluster, Lineage: known.Lineage,
		Session: c.session, Sequence: batch.sequence, AckedSequence: batch.ackedSequence,
		Generation: known.Generation, KnownIndex: known.Index, Time: c.environment.ReadWallClock().UnixMilli(),
		Commands: make([]indexcmd.Command, 0, len(proposals)), DelayedKnownIndexes: map[int]model.LogIndex{},
	}
	for position, pending := range proposals {
		built.Commands = append(built.Commands, pending.command)
		c.describeAttempt(&built.Commands[position], pending, known)
		hasDeadlineIndex := pending.isDelayed && pending.deadlineIndex < pending.knownIndex
		if pending.needsProbe() {
			c.lowerKnownIndex(pending, known)
			built.Commands[position].ConflictsWithBatch = known.Format >= model.Format6
			hasDeadlineIndex = pending.deadlineIndex != pending.knownIndex
		}
		if pending.isDelayed || pending.knownIndex < known.Index {
			built.DelayedKnownIndexes[position] = pending.knownIndex
		}
		if hasDeadlineIndex {
			if built.DeadlineIndexes == nil {
				built.DeadlineIndexes = map[int]model.LogIndex{}
			}
			built.DeadlineIndexes[position] = pending.deadlineIndex
		}
	}
	built.Version = indexcmd.SelectBatchVersion(built.Commands)
	return built
}

// decodeResult fails with model.CodeConflict if batch was built on a state that is too old and
// certainly had no effect.
func (c *Core) decodeResult(
	batch *indexcmd.Batch, attempts LeaderAttempts, response *wire.CommitResponse, err error,
) (*indexcmd.BatchResult, error) {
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
	case attempts.isRepeated:
		return nil, model.Errorf(model.CodeOutcomeUnknown, "%v", result.Error)
	case batch.Generation < response.State.Floor:
		return nil, model.Errorf(model.CodeConflict, "%v", result.Error)
	default:
		return nil, model.Errorf(model.CodeUnavailable, "%v", result.Error)
	}
}
