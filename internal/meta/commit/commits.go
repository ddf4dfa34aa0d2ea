package commit

import (
	"cmp"
	"time"

	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// pendingTimeout bounds the wait of a commit that may be answered before it is stored.
const pendingTimeout = 2 * time.Second

// Commit serves wire.MethodCommit. After any error but model.CodeOutcomeUnknown, nothing was proposed.
func (c *Core) Commit(request *wire.CommitRequest, respond func(*wire.CommitResponse, error)) {
	member := c.config.Member
	witnessErr := member.CheckWitness(request.Witness)
	status := member.GetStatus()
	err := CheckIndexesAgree(&status)
	switch {
	case status.IsFenced || status.IsLeader:
		err = cmp.Or(err, witnessErr)
	case err == nil:
		err = errNotLeader
	}
	if err == nil && !request.IsInternal && !request.AcceptsPending {
		err = c.CheckWriteQuorum()
	}
	sizeBytes := int64(len(request.Batch))
	releaseAndRespond := func(response *wire.CommitResponse, err error) {
		respond(response, err)
		c.releaseRoom(sizeBytes)
	}
	switch {
	case err != nil:
		respond(nil, err)
	case isExempt(request):
		c.proposeBatch(status.Term, request, respond)
	case c.admission.tryAdmit(sizeBytes):
		c.proposeBatch(status.Term, request, releaseAndRespond)
	case HasNodeCommand(request, isNodeReport): // It decodes the batch, which a commit with room avoids.
		c.proposeBatch(status.Term, request, respond)
	default:
		c.waitForRoom(sizeBytes, func(err error) {
			if err != nil {
				respond(nil, err)
			} else if c.config.Member.GetStatus().Term != status.Term {
				releaseAndRespond(nil, errNotLeader)
			} else if err = c.CheckWriteQuorum(); err != nil {
				releaseAndRespond(nil, err)
			} else {
				c.proposeBatch(status.Term, request, releaseAndRespond)
			}
		})
	}
}

func (c *Core) proposeBatch(term uint64, request *wire.CommitRequest, respond func(*wire.CommitResponse, error)) {
	batch, err := c.config.StampBatch(term, request.Batch, request.ClientTime)
	if err != nil {
		respond(nil, err)
		return
	}
	var clock arrivals.Clock
	response := &wire.CommitResponse{}
	proposedAt, appliedAt := c.config.ReadClock(), time.Time{}
	finish := func(err error) {
		if c.config.RecordCommit != nil {
			c.config.RecordCommit(appliedAt.Sub(proposedAt), c.config.ReadClock().Sub(appliedAt))
		}
		if err != nil && !request.AcceptsPending {
			respond(nil, model.Errorf(model.CodeOutcomeUnknown, "%v", err))
			return
		}
		response.State, response.IsPending = c.DescribeState(c.config.Index.GetState()), err != nil
		response.LeaderTime = clock.Read(c.config.ReadClock())
		respond(response, nil)
	}
	c.config.Member.ProposeInOrder(func(term uint64, logGrewAt time.Time) []byte {
		c.arrivals.BeginTerm(term, logGrewAt)
		batch, clock = c.arrivals.AdmitBatch(term, c.config.ReadClock(), batch, request.Timing)
		batch, response.SupersededPositions = c.arrivals.RefuseSuperseded(batch, request.Timing)
		return batch
	}, func(result []byte, index model.LogIndex, err error) {
		response.Result, appliedAt = result, c.config.ReadClock()
		switch {
		case err != nil:
			respond(nil, err)
		case request.IsInternal:
			c.Tick()
			finish(nil)
		case request.AcceptsPending:
			c.addWaiter(waiter{index: index, isCommit: true, done: finish}, pendingTimeout)
		default:
			c.addWaiter(waiter{index: index, isCommit: true, isDelete: request.HasOnlyDeletes, done: finish},
				WaitTimeout)
		}
	})
}

// CheckWriteQuorum returns nil if this member leads a confirmed term, and expects to store the next entry. An entry
// that cannot be stored would block the reads that depend on it, so a client's commit is refused before.
func (c *Core) CheckWriteQuorum() error {
	if term := c.published.Load().writableTerm; term != 0 && term == c.config.Member.GetStatus().Term {
		return nil
	}
	c.Tick()
	return c.published.Load().writeRefusal
}
