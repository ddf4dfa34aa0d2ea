package wire

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// The methods that take the place of the recovery log's while the index names no log nodes (invariant I8).
var (
	// MethodStoreWitness makes a data node store its newest witness durably, and returns that witness.
	MethodStoreWitness = rpc.Method[StoreWitnessRequest, model.Witness]{Name: "witness.store", Lane: rpc.LaneControl}
	// MethodGetConfirmation is MethodGetProgress in model.Format4. It takes a term, and returns the group and the
	// newest term that the receiver's process has confirmed, or zero.
	MethodGetConfirmation = rpc.Method[uint64, model.Witness]{Name: "member.confirmation", Lane: rpc.LaneControl}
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
