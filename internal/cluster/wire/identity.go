package wire

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/rpc"
)

// MethodDescribeCluster asks a data node which cluster its disk belongs to. It needs no metadata node.
var MethodDescribeCluster = rpc.Method[rpc.Empty, DescribeClusterResponse]{
	Name: "audit.cluster", Lane: rpc.LaneBackground,
}

// DescribeClusterResponse has what a new index needs in order to adopt the cluster's disks.
type DescribeClusterResponse struct {
	Adoption       indexcmd.Adoption `cbor:"1,keyasint"`
	PartitionCount int               `cbor:"2,keyasint"`
}
