package dataclient

import (
	"context"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// StripeSource finds the stripe in which a blob lives. *metaclient.Client implements it and documents the methods.
type StripeSource interface {
	FindStripe(ctx context.Context, blob model.BlobID) (*model.Stripe, error)
	FindLikelyStripe(ctx context.Context, blob model.BlobID) (*model.Stripe, error)
}

// canBeCoded is false in a cluster that has coded nothing, whose reads therefore never ask for a stripe.
func canBeCoded(placementMap *ring.Map, blob model.BlobRef) bool {
	return blob.Size >= model.MinCodedSize && placementMap.GetGroupCount() > 0
}

// findStripe returns nil, or a valid stripe that has blob as a member.
func findStripe(
	ctx context.Context, blob model.BlobRef, lookUp func(context.Context, model.BlobID) (*model.Stripe, error),
) (*model.Stripe, error) {
	stripe, err := lookUp(ctx, blob.ID)
	if err != nil || stripe == nil {
		return nil, err
	}
	if shard := stripe.FindMember(blob.ID); stripe.Validate() != nil || shard < 0 || stripe.Members[shard] != blob {
		return nil, model.Errorf(model.CodeInternal, "stripe %s is invalid, or lacks blob %s with size %d and CRC %08x",
			stripe.ID, blob.ID, blob.Size, blob.CRC)
	}
	return stripe, nil
}
