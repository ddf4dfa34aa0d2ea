package datanode

import (
	"context"

	"golang.org/x/sync/semaphore"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

func (n *node) registerWitnessHandler(server *rpc.Server) {
	// A stalled disk holds one request. The others end when their sender gives up.
	writeSlot := semaphore.NewWeighted(1)
	wire.MethodStoreWitness.Handle(server,
		func(ctx context.Context, request *wire.StoreWitnessRequest) (*model.Witness, error) {
			known := n.meta.GetState().Witness
			if known.Group != request.State.Witness.Group {
				return nil, model.Errorf(model.CodeUnavailable, "data node %s has not joined this metadata group yet",
					n.registration.Name)
			}
			if request.Supersedes(known) {
				n.meta.ObserveState(request.State)
			}
			if err := writeSlot.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer writeSlot.Release(1)
			state := n.meta.GetState()
			return &state.Witness, n.reconciler.StoreWitness(state)
		})
}
