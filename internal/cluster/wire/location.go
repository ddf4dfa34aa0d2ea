package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// MethodLocateBlobs is answered by any member at once, from a view that may be stale. Like the placement map, the
// answer only says where to look, so it needs no leader and is exempt from invariant I8. It needs model.Format6.
var MethodLocateBlobs = rpc.Method[LocateBlobsRequest, LocateBlobsResponse]{Name: "index.locate"}

// LocateBlobsRequest names up to indexquery.MaxStripesPerQuery blobs.
type LocateBlobsRequest struct {
	Blobs []model.BlobID `cbor:"1,keyasint"`
}

// LocateBlobsResponse has the stripe of each blob, or nil for one that has replicas or does not exist.
type LocateBlobsResponse struct {
	Stripes []*model.Stripe `cbor:"1,keyasint"`
}
