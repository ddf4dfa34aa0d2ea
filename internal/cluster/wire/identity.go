package wire

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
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

// NodeNumbering is what a disk remembers of a placement map: its own ID, and the highest one.
type NodeNumbering struct {
	OwnID   model.NodeID  `cbor:"1,keyasint,omitempty"`
	MaxID   model.NodeID  `cbor:"2,keyasint,omitempty"`
	Lineage model.Lineage `cbor:"3,keyasint,omitempty"`
	// MaxRestoredID is model.Settings.MaxRestoredNodeID.
	MaxRestoredID model.NodeID `cbor:"4,keyasint,omitempty"`
}

// maxLostNumberingCount keeps a data node's checkpoint within half a page.
const maxLostNumberingCount = 16

// NumberingHistory is what a disk remembers of the placement maps that restores and adoptions have lost.
type NumberingHistory struct {
	// Numberings are newest first. The unused elements are zero.
	Numberings [maxLostNumberingCount]NodeNumbering `cbor:"1,keyasint"`
	// IsTruncated means that an older numbering was dropped.
	IsTruncated bool `cbor:"2,keyasint,omitempty"`
}

// AddNumbering ignores a numbering without MaxID.
func (h *NumberingHistory) AddNumbering(numbering NodeNumbering) {
	if numbering.MaxID != 0 {
		h.IsTruncated = h.Numberings[maxLostNumberingCount-1].MaxID != 0
		copy(h.Numberings[1:], h.Numberings[:])
		h.Numberings[0] = numbering
	}
}

// MethodReadNumberingHistory returns the numberings of all lineages before the requested one.
var MethodReadNumberingHistory = rpc.Method[model.Lineage, NumberingHistory]{
	Name: "audit.numberings", Lane: rpc.LaneBackground,
}

// MethodReadFormerNumbering returns the numbering of the index that was lost before the requested lineage began.
var MethodReadFormerNumbering = rpc.Method[model.Lineage, NodeNumbering]{
	Name: "audit.numbering", Lane: rpc.LaneBackground,
}

// MethodReportSalvage lets a data node delete blobs again after a restore (invariant I10).
var MethodReportSalvage = rpc.Method[ReportSalvageRequest, rpc.Empty]{
	Name: "audit.salvaged", Lane: rpc.LaneBackground,
}

// ReportSalvageRequest states that every upload on a disk that the index of Lineage lacks has been
// salvaged, or discarded by the operator.
type ReportSalvageRequest struct {
	DiskID  model.DiskID  `cbor:"1,keyasint"`
	Lineage model.Lineage `cbor:"2,keyasint"`
}
