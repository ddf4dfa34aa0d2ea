package indexcmd

import "photostore/internal/cluster/model"

// AddStripe makes a stripe the only place of its members, and releases their replicas or their former stripes. It needs
// model.Format6. It fails with model.CodePreconditionFailed unless every member is in the coding queue, and with
// model.CodeStalePlacement unless the fragments satisfy invariants I1 and I4.
type AddStripe struct {
	Stripe model.Stripe `cbor:"1,keyasint"`
	// Placement has one acknowledgement for each of Stripe.Fragments, in that order.
	Placement PlacementProof `cbor:"2,keyasint"`
}

// MaxQueuedBlobCount bounds Maintenance.QueueBlobs.
const MaxQueuedBlobCount = 512
