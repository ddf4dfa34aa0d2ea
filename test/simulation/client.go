package simulation

import (
	"context"
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	attemptTimeout = 300 * time.Millisecond
	requestTimeout = 3 * time.Second
	retryDelay     = 60 * time.Millisecond
)

// metaClient stands in for metaclient.Client. It sends each request as a batch of its own, and does
// not filter stale answers, so that the oracle sees them.
type metaClient struct {
	*process
	state  indexquery.State
	leader *metaNode

	session, lastSequence uint64
	// pendingSequences is in ascending order.
	pendingSequences []uint64
}

func newMetaClient(owner *process) *metaClient {
	return &metaClient{process: owner, session: owner.random.Uint64() | 1, leader: drawElement(&owner.scheduler, owner.metaNodes...)}
}

// GetState implements datanode.StateTracker.
func (c *metaClient) GetState() indexquery.State { return c.state }

// ObserveState implements datanode.StateTracker.
func (c *metaClient) ObserveState(state indexquery.State) {
	witness := c.state.Witness.Merge(state.Witness)
	if state.Lineage > c.state.Lineage || state.Lineage == c.state.Lineage && state.Index >= c.state.Index {
		c.state = state
		if state.Leader != "" {
			c.leader = c.findMetaNode(state.Leader)
		}
	}
	c.state.Witness = witness
}

// callLeader makes one attempt, and chooses another member for the next one if it fails.
func callLeader[Response any](c *metaClient, handle func(*metaProcess, func(Response, error))) (Response, error) {
	target := c.leader
	response, err := callHost(c.process, target.host, attemptTimeout, func(respond func(Response, error)) { handle(target.running, respond) })
	if err != nil {
		c.leader = drawElement(&c.scheduler, c.metaNodes...)
	}
	return response, err
}

// QueryAll implements reconcile.Index. It asks random members.
func (c *metaClient) QueryAll(_ context.Context, queries []indexquery.Query) ([]indexquery.QueryResult, indexquery.State, error) {
	for deadline := c.now + requestTimeout; ; c.sleep(retryDelay) {
		target, request := drawElement(&c.scheduler, c.metaNodes...), &wire.ReadRequest{Witness: c.state.Witness, Queries: queries}
		committedIndex := c.oracle.lastIndex
		response, err := callHost(c.process, target.host, attemptTimeout, func(respond func(*wire.ReadResponse, error)) {
			target.running.handleRead(request, respond)
		})
		if err == nil {
			if response.State.Index < committedIndex && !c.oracle.isBeyondBounds {
				reportViolation("P2: %s answered a read from log index %d, although %d was applied before the read began",
					target.name, response.State.Index, committedIndex)
			}
			c.ObserveState(response.State)
			return response.Results, response.State, nil
		}
		if c.now >= deadline {
			c.countPath(pathReadRefused)
			return nil, indexquery.State{}, err
		}
	}
}

// Commit implements reconcile.Index.
func (c *metaClient) Commit(_ context.Context, command indexcmd.Command) (indexcmd.CommandResult, error) {
	return c.commitCommand(command, nil)
}

// commitCommand proposes command again after a conflict, while the client of request, which is nil
// for an internal command, is connected (I6).
func (c *metaClient) commitCommand(command indexcmd.Command, request *mutation) (indexcmd.CommandResult, error) {
	for request == nil || c.now < request.abandonedAt {
		results, err := c.commitBatch([]indexcmd.Command{command}, request)
		switch {
		case err != nil:
			return indexcmd.CommandResult{}, err
		case results[0].Error == nil:
			return results[0], nil
		case results[0].Error.Code != model.CodeConflict:
			return indexcmd.CommandResult{}, results[0].Error
		}
	}
	return indexcmd.CommandResult{}, model.Errorf(model.CodeUnavailable, "the client has disconnected")
}

// commitBatch sends the same bytes until a leader answers. Every error leaves the outcome unknown.
func (c *metaClient) commitBatch(commands []indexcmd.Command, request *mutation) ([]indexcmd.CommandResult, error) {
	c.lastSequence++
	id := batchID{c.session, c.lastSequence}
	c.pendingSequences = append(c.pendingSequences, id.sequence)
	defer func() {
		c.pendingSequences = slices.DeleteFunc(c.pendingSequences, func(sequence uint64) bool { return sequence == id.sequence })
	}()
	c.oracle.mutations[id] = request
	encoded := &wire.CommitRequest{Witness: c.state.Witness, Batch: codec.Marshal(indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: c.state.Cluster, Lineage: c.state.Lineage,
		Session: id.session, Sequence: id.sequence, AckedSequence: c.pendingSequences[0] - 1,
		Generation: c.state.Generation, KnownIndex: c.state.Index, Time: c.readWallClock().UnixMilli(), Commands: commands,
	})}
	if request != nil && c.drawChance(c.stallRate) {
		c.sleep(c.drawDuration(0, 2*c.settings.GCGrace))
	}
	for deadline := c.now + requestTimeout; c.now < deadline; c.sleep(retryDelay) {
		response, err := callLeader(c, func(leader *metaProcess, respond func(*wire.CommitResponse, error)) {
			leader.handleCommit(encoded, respond)
		})
		if err != nil {
			continue
		}
		c.ObserveState(response.State)
		var result indexcmd.BatchResult
		requireSuccess(codec.Unmarshal(response.Result, &result), "decode a batch result")
		if result.Error != nil {
			return nil, model.Errorf(model.CodeOutcomeUnknown, "%v", result.Error)
		}
		return result.Results, nil
	}
	return nil, errTimeout
}
