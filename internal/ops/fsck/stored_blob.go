package fsck

import (
	"context"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// storedBlob is a blob, and what the nodes hold of its replicas or of its stripe.
type storedBlob struct {
	ref model.BlobRef
	// stripe is nil for a blob with replicas.
	stripe *model.Stripe
	// parts has the replicas, or the blob's own fragment, the parity and the other members' fragments, in that order.
	parts []*blobCopies
	// Only parts[:ownedCount] are counted and verified with this blob, so that each fragment is once. The parity
	// belongs to the first member that lives in the stripe.
	ownedCount int
	// replicas and replicaParts are the memory of parts for a blob with replicas, which then needs no allocation.
	replicas     blobCopies
	replicaParts [1]*blobCopies
}

func newStoredBlobs(refs []model.BlobRef) []*storedBlob {
	blobs, values := make([]*storedBlob, len(refs)), make([]storedBlob, len(refs))
	for index, ref := range refs {
		blobs[index], values[index].ref = &values[index], ref
	}
	return blobs
}

// setStripe replaces the parts by unchecked ones without nodes. stripe is nil, or has the blob as a member.
func (b *storedBlob) setStripe(stripe *model.Stripe) {
	b.stripe, b.ownedCount = stripe, 1
	if stripe == nil {
		b.replicas, b.replicaParts[0] = blobCopies{ref: b.ref}, &b.replicas
		b.parts = b.replicaParts[:]
		return
	}
	own := stripe.FindMember(b.ref.ID)
	b.parts = []*blobCopies{{ref: stripe.GetFragment(own)}}
	for shard := stripe.Code.GetSlotCount() - 1; shard >= 0; shard-- {
		if fragment := stripe.GetFragment(shard); fragment.Size > 0 && shard != own {
			b.parts = append(b.parts, &blobCopies{ref: fragment})
		}
	}
}

func hasIntactCopy(part *blobCopies) bool { return part.countState(wire.CopyPresent) > 0 }

func (b *storedBlob) countParts(predicate func(*blobCopies) bool) (count int) {
	for _, part := range b.parts {
		if predicate(part) {
			count++
		}
	}
	return count
}

// isReadableFrom reports whether the parts that satisfy isAvailable give the blob's bytes. A stripe needs as many
// fragments as it has members, because its other data shards are zeros.
func (b *storedBlob) isReadableFrom(isAvailable func(*blobCopies) bool) bool {
	return isAvailable(b.parts[0]) || (b.stripe != nil && b.countParts(isAvailable) >= len(b.stripe.Members))
}

func (b *storedBlob) isReadable() bool { return b.isReadableFrom(hasIntactCopy) }

// lacksCopies reports whether a part has fewer intact copies than the map promises.
func lacksCopies(placementMap *ring.Map, part *blobCopies) bool {
	return part.countState(wire.CopyPresent) < placementMap.GetExpectedCopyCount(placementMap.LocateBlob(part.ref.ID))
}

func (b *storedBlob) isComplete(placementMap *ring.Map) bool {
	return b.countParts(func(part *blobCopies) bool { return lacksCopies(placementMap, part) }) == 0
}

// selectNodes returns the nodes whose copy of one of parts satisfies the predicate.
func selectNodes(parts []*blobCopies, predicate func(wire.CopyState) bool) (nodes []model.NodeID) {
	for _, part := range parts {
		nodes = append(nodes, part.selectNodes(predicate)...)
	}
	return nodes
}

// indexedStripe is the index's answer for one blob or fragment. Its stripe is nil for a blob with replicas.
type indexedStripe struct {
	stripe         *model.Stripe
	firstLiveShard int
}

// findStripes returns the stripe of each fragment, and that in which each other blob lives.
func (a *audit) findStripes(ctx context.Context, ids []model.BlobID) (stripes []indexedStripe, _ error) {
	for group := range slices.Chunk(ids, indexquery.MaxStripesPerQuery) {
		result, _, err := a.runQuery(ctx, indexquery.Query{Stripes: group})
		if err != nil {
			return nil, err
		}
		if len(result.FirstLiveShards) != len(result.Stripes) {
			return nil, fmt.Errorf("the index answered with %d stripes and %d first live shards",
				len(result.Stripes), len(result.FirstLiveShards))
		}
		for index, stripe := range result.Stripes {
			stripes = append(stripes, indexedStripe{stripe: stripe, firstLiveShard: int(result.FirstLiveShards[index])})
		}
	}
	return stripes, nil
}

// findBlobStripes returns the stripe of each of blobs that has one. It asks nothing in a cluster without stripe groups.
func (a *audit) findBlobStripes(
	ctx context.Context, placementMap *ring.Map, blobs []*storedBlob,
) (map[model.BlobID]indexedStripe, error) {
	var ids []model.BlobID
	for _, blob := range blobs {
		if blob.ref.Size >= model.MinCodedSize && placementMap.GetGroupCount() > 0 {
			ids = append(ids, blob.ref.ID)
		}
	}
	stripes, err := a.findStripes(ctx, ids)
	byBlob := map[model.BlobID]indexedStripe{}
	for index, stripe := range stripes {
		byBlob[ids[index]] = stripe
	}
	return byBlob, err
}

// checkHolders sets the parts of each blob, their holders, and the states of their copies.
//
// A holder never deletes a copy of an indexed blob or fragment (invariant I5), so a shortage of copies is real if the
// blob's stripe and the holders were the same before and after they were asked. Otherwise the blob is checked again.
func (a *audit) checkHolders(ctx context.Context, blobs []*storedBlob) (*ring.Map, error) {
	placementMap, err := a.index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	stripes, err := a.findBlobStripes(ctx, placementMap, blobs)
	for err == nil && len(blobs) > 0 {
		for _, blob := range blobs {
			indexed := stripes[blob.ref.ID]
			blob.setStripe(indexed.stripe)
			if indexed.stripe != nil && indexed.stripe.FindMember(blob.ref.ID) == indexed.firstLiveShard {
				blob.ownedCount += int(indexed.stripe.Code.ParityCount)
			}
		}
		a.checkParts(ctx, placementMap, blobs)
		previous := placementMap
		if placementMap, err = a.index.RefreshMap(ctx); err != nil {
			return nil, err
		}
		blobs = slices.DeleteFunc(slices.Clone(blobs),
			func(blob *storedBlob) bool { return blob.isComplete(placementMap) })
		stripes, err = a.findBlobStripes(ctx, placementMap, blobs)
		blobs = slices.DeleteFunc(blobs, func(blob *storedBlob) bool {
			return !blob.hasMoved(previous, placementMap, stripes[blob.ref.ID].stripe)
		})
	}
	return placementMap, err
}

func (b *storedBlob) hasMoved(before, after *ring.Map, current *model.Stripe) bool {
	if (current == nil) != (b.stripe == nil) || (current != nil && current.ID != b.stripe.ID) {
		return true
	}
	return slices.ContainsFunc(b.parts, func(part *blobCopies) bool {
		return !slices.Equal(before.LocateBlob(part.ref.ID).ListHolders(), after.LocateBlob(part.ref.ID).ListHolders())
	})
}

// checkParts asks the holders for their copies. A deep audit reads the parts that a blob does not own only if it has
// to be decoded from them.
func (a *audit) checkParts(ctx context.Context, placementMap *ring.Map, blobs []*storedBlob) {
	var listed, verified []*blobCopies
	owned := make([]*blobCopies, 0, len(blobs))
	holders := make([]model.NodeID, 0, len(blobs)*placementMap.GetReplicaCount())
	for _, blob := range blobs {
		for _, part := range blob.parts {
			start := len(holders)
			holders = placementMap.LocateBlob(part.ref.ID).AppendHolders(holders)
			part.nodes = slices.Clip(holders[start:])
		}
		owned = append(owned, blob.parts[:blob.ownedCount]...)
	}
	a.nodes.checkCopies(ctx, placementMap, owned, a.options.Deep)
	for _, blob := range blobs {
		others := blob.parts[blob.ownedCount:]
		if a.options.Deep && (a.verifiesStripes || !hasIntactCopy(blob.parts[0])) {
			verified = append(verified, others...)
		} else {
			listed = append(listed, others...)
		}
	}
	a.nodes.checkCopies(ctx, placementMap, listed, false)
	a.nodes.checkCopies(ctx, placementMap, verified, true)
}
