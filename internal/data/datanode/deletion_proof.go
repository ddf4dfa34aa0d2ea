package datanode

import (
	"context"

	"photostore/internal/cluster/wire"
)

func (n *node) handleEraseGarbage(
	ctx context.Context, request *wire.EraseGarbageRequest,
) (*wire.EraseGarbageResponse, error) {
	if err := (auditServer{store: n.store}).checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	if err := n.store.GetUsage().Failure; err != nil {
		return nil, err
	}
	cleanBelow, err := n.reconciler.RunAudit(ctx)
	if err != nil {
		return nil, err
	}
	if err := n.tail.eraseFrames(ctx); err != nil {
		return nil, err
	}
	return &wire.EraseGarbageResponse{CleanBelow: cleanBelow}, n.waitUntilErased(ctx)
}
