package datanode

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

func (n *node) handleDescribeCluster(context.Context, *rpc.Empty) (*wire.DescribeClusterResponse, error) {
	identity, state := n.store.Identity(), n.meta.GetState()
	if identity.ClusterID == 0 {
		return nil, model.Errorf(model.CodeInvalidRequest, "data node %s has never joined a cluster", n.registration.Name)
	}
	return &wire.DescribeClusterResponse{PartitionCount: identity.PartitionCount, Adoption: indexcmd.Adoption{
		Cluster: identity.ClusterID, Lineage: max(identity.Lineage, state.Lineage), Generation: max(identity.DeletionCursor, state.Generation),
	}}, nil
}
