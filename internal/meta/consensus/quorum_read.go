package consensus

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/meta/consensus/replica"
)

// AnswerQuorumRead is replica.Storage.AnswerQuorumRead. It locks the core only if the log lacks the
// request's witness, which may reveal a fork.
func (n *Node) AnswerQuorumRead(request *quorumread.Request, lookUp replica.LookupFunc) (*quorumread.Response, error) {
	if n.ctx.Err() != nil {
		return nil, n.newStoppedError(model.CodeUnavailable)
	}
	if !n.storage.HoldsEntry(request.Witness.GetEntryID()) {
		n.ObserveWitness(request.Witness)
	}
	return n.storage.AnswerQuorumRead(request, func() replica.Status { return n.status.Load().Status }, lookUp)
}
