package datanode

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

func (n *node) handleDescribeCluster(context.Context, *rpc.Empty) (*wire.DescribeClusterResponse, error) {
	saved, state := n.reconciler.GetSavedCheckpoint(), n.meta.GetState()
	if saved.ClusterID == 0 {
		return nil, model.Errorf(model.CodeInvalidRequest,
			"data node %s has never joined a cluster", n.registration.Name)
	}
	return &wire.DescribeClusterResponse{PartitionCount: saved.PartitionCount, Adoption: indexcmd.Adoption{
		Cluster: saved.ClusterID, Lineage: max(saved.Lineage, state.Lineage),
		Generation: max(saved.DeletionCursor, state.Generation),
	}}, nil
}

func (n *node) handleReportSalvage(_ context.Context, request *wire.ReportSalvageRequest) (*rpc.Empty, error) {
	if err := (auditServer{store: n.store}).checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	n.reconciler.ReportSalvage(request.Lineage)
	return &rpc.Empty{}, nil
}

func (n *node) handleReadFormerNumbering(_ context.Context, lineage *model.Lineage) (*wire.NodeNumbering, error) {
	return new(n.reconciler.GetSavedCheckpoint().GetFormerNumbering(*lineage)), nil
}

func (n *node) handleReadNumberingHistory(_ context.Context, lineage *model.Lineage) (*wire.NumberingHistory, error) {
	return new(n.reconciler.GetSavedCheckpoint().GetNumberingHistory(*lineage)), nil
}
