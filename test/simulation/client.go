package simulation

import (
	"context"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/wire"
)

const (
	attemptTimeout = 300 * time.Millisecond
	requestTimeout = 3 * time.Second
	retryDelay     = 60 * time.Millisecond
)

// metaClient runs the production metaclient.Core, and stands in for the I/O of metaclient.Client.
type metaClient struct {
	*process
	*metaclient.Core
	leader *metaNode
	// requests has the client's request, if any, for each command that is being committed.
	requests          map[indexcmd.Command]*mutation
	waiters           []waiter
	isDispatchPending bool
	// isInternal is set for the leader's own client.
	isInternal bool
}

func newMetaClient(owner *process) *metaClient {
	c := &metaClient{
		process: owner, leader: owner.drawKnownMetaNode(),
		requests: map[indexcmd.Command]*mutation{},
	}
	c.Core = metaclient.NewCore(metaclient.CoreConfig{
		Environment: clientEnvironment{c}, Session: owner.random.Uint64() | 1, HasQuorumReads: true,
	})
	// Half of the processes are short of CPU, and pace their rounds and commits.
	c.AdaptPacing(drawElement(&owner.scheduler, 0, 0, 300*time.Microsecond, time.Millisecond))
	return c
}

// drawKnownMetaNode seldom returns a member of a replaced group.
func (s *simulation) drawKnownMetaNode() *metaNode {
	if len(s.formerMetaNodes) > 0 && s.drawChance(0.2) {
		return drawElement(&s.scheduler, s.formerMetaNodes...)
	}
	return drawElement(&s.scheduler, s.metaNodes...)
}

// callLeader makes one attempt, and chooses another member for the next one if it fails.
func callLeader[Response any](c *metaClient, handle func(*metaProcess, func(Response, error))) (Response, error) {
	target := c.leader
	response, err := callHost(c.process, target.host, attemptTimeout, func(respond func(Response, error)) {
		handle(target.running, respond)
	})
	c.recordLeaderAttempt(err)
	return response, err
}

func (c *metaClient) recordLeaderAttempt(err error) {
	if err != nil {
		c.leader = c.drawKnownMetaNode()
	}
}

// QueryAll implements reconcile.Index.
func (c *metaClient) QueryAll(
	_ context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	response, err := c.readIndex(queries)
	if err != nil {
		return nil, indexquery.State{}, err
	}
	return response.Results, response.State, nil
}

// readIndex asks random members, and does not filter stale answers, so that the oracle and the reconciler see them.
func (c *metaClient) readIndex(queries []indexquery.Query) (viewResponse, error) {
	for deadline := c.now + requestTimeout; ; c.sleep(retryDelay) {
		target, request := c.drawKnownMetaNode(), &wire.ReadRequest{Witness: c.GetState().Witness, Queries: queries}
		finalIndex := c.oracle.lastIndex
		response, err := callHost(c.process, target.host, attemptTimeout,
			func(respond func(viewResponse, error)) { target.running.handleRead(request, respond) })
		if err == nil {
			// A read without queries is only a hint, which even a member of an unconfirmed term gives.
			isHint := len(queries) == 0 && c.oracle.mayLoseGroup
			if response.viewIndex < finalIndex && !isHint && !c.oracle.isHistoryAbandoned {
				reportViolation("P2: %s answered a read from log index %d, although %d was final before the read began",
					target.name, response.viewIndex, finalIndex)
			}
			c.ObserveState(response.State)
			return response, nil
		}
		if c.now >= deadline {
			c.countPath(pathReadRefused)
			return viewResponse{}, err
		}
	}
}
