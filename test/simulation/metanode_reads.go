package simulation

import (
	"errors"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

// viewResponse adds the last entry of the member's view, which a client does not learn.
type viewResponse struct {
	*wire.ReadResponse
	viewIndex model.LogIndex
}

func (m *metaProcess) handleRead(request *wire.ReadRequest, respond func(viewResponse, error)) {
	m.core.ObserveWitness(request.Witness)
	m.core.Read(func(err error) {
		if err != nil {
			respond(viewResponse{}, err)
			return
		}
		results, state, err := m.index.Read(request.Queries)
		requireSuccess(err, "read the index of "+m.host.name)
		response, view := &wire.ReadResponse{State: state, Results: results}, m.getStatus().Witness.GetEntryID()
		m.commits.FinishRead(request, response, func(err error) {
			if err == nil {
				m.oracle.checkState(m, response.State)
				m.oracle.checkUnstoredView(m.host.name, view, request.Queries, response)
			}
			respond(viewResponse{response, state.Index}, err)
		})
	})
}

// waitUntilStored is commit.Core.AwaitStored for a task.
func (m *metaProcess) waitUntilStored(logIndex model.LogIndex) error {
	return await(m.process, func(complete func(error)) {
		m.commits.AwaitStored(logIndex, commit.WaitTimeout, func(err error) { m.runAfter(0, func() { complete(err) }) })
	})
}

// handleQuorumRead does what packages metanode and consensus do around replica.Storage.AnswerQuorumRead.
// That method takes no lock, so now and then the member takes other steps between its probe and its lookups.
func (m *metaProcess) handleQuorumRead(request *quorumread.Request, respond func(*quorumread.Response, error)) {
	if !m.storage.HoldsEntry(request.Witness.GetEntryID()) {
		m.core.ObserveWitness(request.Witness)
	}
	serve := func(lookUp replica.LookupFunc) {
		response, err := m.answerQuorumRead(request, lookUp)
		if errors.Is(err, index.ErrNotCached) {
			response, err = m.answerQuorumRead(request, m.index.LookUp)
		}
		if err == nil {
			m.oracle.checkState(m, response.State)
			if len(response.Unstored) > 0 {
				m.countPath(pathLookupUnstored)
			}
			if m.getStatus().MembershipIndex < m.oracle.membershipIndex {
				m.countPath(pathProbeDuringMemberChange)
			}
		}
		respond(response, err)
	}
	if !m.drawChance(m.lateRate) {
		serve(m.index.LookUpCached)
		return
	}
	m.startTask(func() {
		serve(func(
			lookups []indexquery.ResolveQuery,
		) ([]indexquery.ResolveResult, indexquery.State, model.AppliedPosition, error) {
			m.sleep(m.drawDuration(0, attemptTimeout))
			return m.index.LookUp(lookups)
		})
	})
}

func (m *metaProcess) answerQuorumRead(
	request *quorumread.Request, lookUp replica.LookupFunc,
) (*quorumread.Response, error) {
	return m.commits.AnswerQuorumRead(request,
		func() (*quorumread.Response, error) { return m.answerFromStorage(request, lookUp) })
}

// answerFromStorage does not change the member.
func (m *metaProcess) answerFromStorage(
	request *quorumread.Request, lookUp replica.LookupFunc,
) (*quorumread.Response, error) {
	earlierStatus := m.earlierStatus
	return m.storage.AnswerQuorumRead(request, func() replica.Status {
		if status := earlierStatus; status != nil {
			earlierStatus = nil
			return *status
		}
		return m.core.GetStatus()
	}, lookUp)
}
