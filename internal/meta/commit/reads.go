package commit

import (
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/wire"
)

// placementTimeout bounds the wait of a heartbeat or of a placement map, which a failure makes urgent.
const placementTimeout = 250 * time.Millisecond

// FinishRead completes the response to request, which was read from the index after a read barrier.
//
// Two reads are answered although their view is not stored, because no other read could start without them. The bare
// state names the leader and only a stored entry. The placement map is marked, and only says where to look.
func (c *Core) FinishRead(request *wire.ReadRequest, response *wire.ReadResponse, done func(error)) {
	if err := c.config.Member.CheckWitness(request.Witness); err != nil {
		done(err)
		return
	}
	status := c.config.Member.GetStatus()
	c.observeWitness(request.Witness, &status)
	finish := func(err error) {
		response.State = c.describeLookupState(response.State)
		done(err)
	}
	var lastChange model.LogIndex
	rowQueryCount := 0
	for index := range request.Queries {
		if query := &request.Queries[index]; query.Resolve == nil || *query.Resolve != (indexquery.ResolveQuery{}) {
			lastChange = max(lastChange, c.findLastChange(query, &response.Results[index], &response.State))
			rowQueryCount++
		}
	}
	switch {
	case rowQueryCount == 0:
		finish(nil)
	case len(request.Queries) == 1 && request.Queries[0].MapSince != nil:
		c.AwaitStored(lastChange, placementTimeout, func(err error) {
			response.IsUnstored = err != nil
			c.AwaitStored(0, WaitTimeout, finish)
		})
	default:
		c.AwaitStored(lastChange, WaitTimeout, finish)
	}
}

// AnswerQuorumRead serves wire.MethodQuorumRead, and never waits. answer is replica.Storage.AnswerQuorumRead.
func (c *Core) AnswerQuorumRead(
	request *quorumread.Request, answer func() (*quorumread.Response, error),
) (*quorumread.Response, error) {
	status, published := c.config.Member.GetStatus(), c.published.Load()
	if err := CheckIndexesAgree(&status); err != nil {
		return nil, err
	}
	response, err := answer()
	if err != nil {
		return nil, err
	}
	// The probe speaks for the whole log, in which the leader of an unconfirmed term may have overwritten a stored
	// entry. So the log is checked after the probe was read, against a confirmation from before.
	if !c.isConfirmed(published, response.Applied.Group, c.config.Storage.GetHistory().GetLastEntry()) {
		return nil, errUnconfirmed
	}
	c.observeWitness(request.Witness, &status)
	if storedIndex := c.GetStoredIndex(); response.Applied.Index > storedIndex {
		// The table is read after the view, so it has every entry of the view.
		for position := range request.Lookups {
			bucket := response.Results[position].Bucket
			if c.findLookupChange(&request.Lookups[position], bucket, &response.State) > storedIndex {
				response.Unstored = append(response.Unstored, position)
			}
		}
	}
	response.State = c.describeLookupState(response.State)
	return response, nil
}

// FinishHeartbeat completes the reply to request, whose assignment and settings direct a data node's deletions.
//
// A process registers only after it has had a reply, and the log may need it as a new log node. So one without an
// assignment gets at least the bare state. So does every node while the log is merely late, because a whole fleet
// would repeat its refused heartbeats at once.
func (c *Core) FinishHeartbeat(request *wire.HeartbeatRequest, reply *wire.HeartbeatReply, done func(error)) {
	changes := c.config.Storage.GetChanges()
	// The map and the settings were read after the state.
	_, appliedIndex := c.config.Index.GetLogNodes()
	lastChange := min(max(changes.GetControlChange(), changes.GetConfigChange()), appliedIndex)
	c.AwaitStored(lastChange, placementTimeout, func(err error) {
		// A node of release 0.5.0 would take the bare state for a whole reply.
		isLogLate := c.published.Load().problem == nil && reply.State.Format >= model.Format6
		if err != nil && (request.AssignmentEpoch == 0 || isLogLate) {
			state := c.DescribeState(reply.State)
			*reply = wire.HeartbeatReply{State: state, Interval: reply.Interval, IsWithheld: true}
			c.AwaitStored(0, placementTimeout, done)
			return
		}
		reply.State = c.DescribeState(reply.State)
		done(err)
	})
}
