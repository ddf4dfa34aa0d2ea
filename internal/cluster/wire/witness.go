package wire

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// MethodStoreWitness makes a data node store its newest witness durably, and returns that witness. The metadata
// leader calls it before it acknowledges a commit, from model.Format4 on (invariant I8).
var MethodStoreWitness = rpc.Method[StoreWitnessRequest, model.Witness]{Name: "witness.store", Lane: rpc.LaneControl}

// The methods by which the members rule out a rollback of their disks, from model.Format4 on (invariant I8).
var (
	// MethodGetConfirmation takes a term, and fails unless the receiver knows that term's leader. It returns an
	// entry of the newest term for which the receiver's process has ruled out a rollback, or zero.
	MethodGetConfirmation = rpc.Method[uint64, model.Witness]{Name: "member.confirmation", Lane: rpc.LaneControl}
	// MethodConfirmLog is an operator's statement that the log lacks no acknowledged commit.
	MethodConfirmLog = rpc.Method[rpc.Empty, rpc.Empty]{Name: "member.confirm"}
)

// StoreWitnessRequest offers a data node a newer witness.
type StoreWitnessRequest struct {
	State indexquery.State `cbor:"1,keyasint"`
	// CheckedWitness is a witness of the receiver that the sender has found in its log.
	CheckedWitness model.Witness `cbor:"2,keyasint,omitzero"`
}

// Supersedes reports whether a node may replace known by the offered witness, without forgetting an entry that the
// sender's log may lack (invariant I10). The entries of one term come from one leader's log.
func (r *StoreWitnessRequest) Supersedes(known model.Witness) bool {
	offered := r.State.Witness
	return known.Group == offered.Group && (known.Term == offered.Term || known == r.CheckedWitness)
}

// RollbackCheckReason is part of each refusal by a group that waits for data nodes or for MethodConfirmLog.
const RollbackCheckReason = "the restarted metadata group cannot rule out a rollback of its disks"
