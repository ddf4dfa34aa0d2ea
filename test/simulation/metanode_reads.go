package simulation

import (
	"errors"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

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
			status := m.core.GetStatus()
			response.State.Leader, response.State.Members = status.Leader, m.listMemberAddresses()
			if status.MembershipIndex < m.oracle.membershipIndex {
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

// answerQuorumRead does not change the member.
func (m *metaProcess) answerQuorumRead(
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

func (m *metaProcess) listMemberAddresses() (addresses []string) {
	for _, member := range m.core.GetMembers() {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
