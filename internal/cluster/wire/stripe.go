package wire

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// The methods of erasure coding. They need model.Format6.
var (
	// MethodClaimStripes asks the metadata leader for stripes to encode, and ends the caller's previous claim.
	MethodClaimStripes = rpc.Method[ClaimStripesRequest, StripeClaim]{Name: "coding.claim"}
	// MethodFlushCoding makes the metadata leader stop waiting for better stripes, and answers after it has read the
	// coding queue again. Its effect lasts for a few seconds, so a caller repeats it until the queue is drained.
	MethodFlushCoding = rpc.Method[rpc.Empty, FlushCodingResponse]{Name: "coding.flush"}
	// MethodPutFragment is MethodPutBlob for a fragment, whose write yields to those of the clients.
	MethodPutFragment = rpc.Method[PutBlobRequest, PutBlobResponse]{Name: "fragment.put", Lane: rpc.LaneBackground}
)

// ClaimStripesRequest comes from a data node.
type ClaimStripesRequest struct {
	Node model.NodeID `cbor:"1,keyasint"`
	// MaxBytes bounds the fragments of the claim, which has at least one stripe if it is not zero.
	MaxBytes int64 `cbor:"2,keyasint,omitempty"`
	// UnreadableBlobs are the members of the previous claim that no node could supply.
	UnreadableBlobs []model.BlobID `cbor:"3,keyasint,omitempty"`
}

// StripeClaim proposes stripes for one group. It is only advice, because the index checks each stripe at its commit.
type StripeClaim struct {
	Group model.GroupID    `cbor:"1,keyasint,omitempty"`
	Code  model.StripeCode `cbor:"2,keyasint"`
	// Stripes has the members of each stripe, and is empty if there is no work.
	Stripes [][]indexquery.QueuedBlob `cbor:"3,keyasint,omitempty"`
}

// FlushCodingResponse describes the coding queue as it was at some moment after the call.
type FlushCodingResponse struct {
	// IsDrained means that no blob in the queue gains from a stripe, and that no stripe awaits its rewrite.
	IsDrained bool `cbor:"1,keyasint,omitempty"`
	// QueuedBlobs includes the blobs that wait for neighbours of their size, also in a drained queue.
	QueuedBlobs int64 `cbor:"2,keyasint,omitempty"`
	// Obstacle, unless empty, says why the queue does not drain now.
	Obstacle string `cbor:"3,keyasint,omitempty"`
	// HasNoCode means that the Obstacle is the cluster's topology, so that waiting does not help.
	HasNoCode bool `cbor:"4,keyasint,omitempty"`
}
