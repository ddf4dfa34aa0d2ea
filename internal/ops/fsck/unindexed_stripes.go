package fsck

import (
	"context"
	"maps"
	"slices"
	"sync"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
)

// After a restore that has accepted a loss, the disks may hold stripes that the index lacks, also in groups that the
// map lacks. They have the only bytes of the blobs that were coded or rewritten since the backup. Every fragment's
// label describes its whole stripe, so any one of them finds the others.

// endOfSlots follows the last slot of the last possible group.
var endOfSlots = model.GroupID(model.MaxGroupCount).GetSlotPartition(0)

// FoundStripe is a stripe, and the nodes on which its fragments were found.
type FoundStripe struct {
	Stripe *model.Stripe `cbor:"1,keyasint"`
	// Nodes is indexed by shard.
	Nodes [][]model.NodeID `cbor:"2,keyasint"`
}

// UnindexedStripe is a stripe that the disks hold and the index lacks.
type UnindexedStripe struct {
	FoundStripe
	// Labels has the label of each member, which is zero if no fragment has it.
	Labels []stripecode.Label
}

// WalkUnindexedStripes passes such stripes to visit, one group at a time. It returns the error of each node that did
// not answer.
func WalkUnindexedStripes(
	ctx context.Context, index Index, visit func([]*UnindexedStripe) error,
) (map[model.NodeID]error, error) {
	a := &audit{index: index, nodes: newNodeClient(index.GetTransport())}
	err := a.walkUnindexedStripes(ctx, visit)
	failures := map[model.NodeID]error{}
	for id, failure := range a.nodes.failures {
		failures[id] = failure.err
	}
	return failures, err
}

func (a *audit) walkUnindexedStripes(ctx context.Context, visit func([]*UnindexedStripe) error) error {
	placementMap, err := a.index.RefreshMap(ctx)
	if err != nil {
		return err
	}
	holders := a.nodes.listGroupHolders(ctx, slices.Collect(placementMap.Nodes()))
	for _, group := range slices.Sorted(maps.Keys(holders)) {
		stripes, err := a.findUnindexedStripes(ctx, group, holders[group])
		if err == nil && len(stripes) > 0 {
			err = visit(stripes)
		}
		if err != nil {
			return err
		}
	}
	// A cancelled call looks like an unreachable node.
	return ctx.Err()
}

// listGroupHolders returns the nodes that store a fragment of each group, whatever the map says.
func (c *nodeClient) listGroupHolders(ctx context.Context, nodes []*ring.Node) map[model.GroupID][]*ring.Node {
	holders := map[model.GroupID][]*ring.Node{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			for from := (wire.CopyPosition{Partition: model.FirstSlotPartition}); ; {
				page := callNode(ctx, c, node, wire.MethodListRecords,
					&wire.ListCopiesRequest{DiskID: node.Disk, From: from, EndPartition: endOfSlots, Limit: 1})
				if page == nil || (len(page.Records) == 0 && page.Next == nil) {
					return
				}
				if len(page.Records) == 0 {
					from = *page.Next // The fragment was deleted meanwhile.
					continue
				}
				group := page.Records[0].Ref.ID.GetGroup()
				mutex.Lock()
				holders[group] = append(holders[group], node)
				mutex.Unlock()
				from = wire.CopyPosition{Partition: (group + 1).GetSlotPartition(0)}
			}
		})
	}
	calls.Wait()
	return holders
}

// findUnindexedStripes leaves out a stripe of which no fragment has a readable label.
func (a *audit) findUnindexedStripes(
	ctx context.Context, group model.GroupID, nodes []*ring.Node,
) ([]*UnindexedStripe, error) {
	fragments, stripeIDs := make([][]model.BlobID, len(nodes)), map[model.BlobID]bool{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			_ = a.nodes.listCopies(ctx, node, getSlotRange(group), func(page []model.BlobRef) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, ref := range page {
					fragments[index], stripeIDs[ref.ID.GetStripeID()] = append(fragments[index], ref.ID), true
				}
				return nil
			})
		})
	}
	calls.Wait()
	ids := slices.Collect(maps.Keys(stripeIDs))
	indexed, err := a.findStripes(ctx, ids)
	if err != nil {
		return nil, err
	}
	for index, answer := range indexed {
		stripeIDs[ids[index]] = answer.stripe == nil
	}
	isIndexed := func(fragment model.BlobID) bool { return !stripeIDs[fragment.GetStripeID()] }
	found := map[model.BlobID]*UnindexedStripe{}
	for index, node := range nodes {
		fragments[index] = slices.DeleteFunc(fragments[index], isIndexed)
		calls.Go(func() {
			a.nodes.readRecords(ctx, node, fragments[index], func(stored wire.StoredRecord) {
				mutex.Lock()
				defer mutex.Unlock()
				addLabel(found, stored)
			})
		})
	}
	calls.Wait()
	for index, node := range nodes {
		for _, fragment := range fragments[index] {
			if stripe := found[fragment.GetStripeID()]; stripe != nil {
				shard := stripe.Stripe.FindShard(fragment)
				stripe.Nodes[shard] = append(stripe.Nodes[shard], node.ID)
			}
		}
	}
	return slices.Collect(maps.Values(found)), nil
}

func addLabel(found map[model.BlobID]*UnindexedStripe, stored wire.StoredRecord) {
	stripe, member, err := stripecode.DecodeLabel(
		stripecode.Label{Bucket: stored.Bucket, Key: stored.Key, Descriptor: stored.Descriptor})
	if err != nil || stripe.ID != stored.Ref.ID.GetStripeID() {
		return
	}
	if found[stripe.ID] == nil {
		found[stripe.ID] = &UnindexedStripe{
			FoundStripe: FoundStripe{Stripe: stripe, Nodes: make([][]model.NodeID, stripe.Code.GetSlotCount())},
			Labels:      make([]stripecode.Label, len(stripe.Members)),
		}
	}
	if shard := stripe.FindShard(stored.Ref.ID); shard < len(stripe.Members) && member.Bucket != "" {
		found[stripe.ID].Labels[shard] = member
	}
}

// readRecords visits the records of fragments, which are in the node's order, until the node fails to answer.
func (c *nodeClient) readRecords(
	ctx context.Context, node *ring.Node, fragments []model.BlobID, visit func(wire.StoredRecord),
) {
	for len(fragments) > 0 {
		slot := fragments[0].GetSlotPartition()
		count := slices.IndexFunc(fragments, func(id model.BlobID) bool { return id.GetSlotPartition() != slot })
		if count < 0 {
			count = len(fragments)
		}
		page := callNode(ctx, c, node, wire.MethodListRecords, &wire.ListCopiesRequest{
			DiskID: node.Disk, From: wire.CopyPosition{Partition: slot, ID: fragments[0]}, EndPartition: slot + 1,
			Limit: uint16(min(count, wire.MaxAuditCount)),
		})
		if page == nil {
			return
		}
		for _, stored := range page.Records {
			_, isSelected := slices.BinarySearchFunc(fragments[:count], stored.Ref.ID, model.BlobID.Compare)
			if isSelected {
				visit(stored)
			}
		}
		if page.Next != nil {
			count, _ = slices.BinarySearchFunc(fragments[:count], page.Next.ID, model.BlobID.Compare)
		}
		fragments = fragments[count:]
	}
}

// listUnindexedStripes returns those that have blob as a member. The first call searches all disks.
func (a *audit) listUnindexedStripes(ctx context.Context, blob model.BlobRef) ([]*FoundStripe, error) {
	if a.unindexedStripes != nil {
		return a.unindexedStripes[blob], nil
	}
	a.unindexedStripes = map[model.BlobRef][]*FoundStripe{}
	err := a.walkUnindexedStripes(ctx, func(stripes []*UnindexedStripe) error {
		for _, unindexed := range stripes {
			found := new(unindexed.FoundStripe)
			for _, member := range found.Stripe.Members {
				a.unindexedStripes[member] = append(a.unindexedStripes[member], found)
			}
		}
		return nil
	})
	return a.unindexedStripes[blob], err
}

// useUnindexedStripes gives each unreadable blob the parts of an unindexed stripe from which it can be read, if any.
func (a *audit) useUnindexedStripes(ctx context.Context, placementMap *ring.Map, blobs []*storedBlob) error {
	candidates := map[*storedBlob][]*storedBlob{}
	var parts []*blobCopies
	for _, blob := range blobs {
		if blob.ref.Size < model.MinCodedSize || blob.isReadable() {
			continue
		}
		stripes, err := a.listUnindexedStripes(ctx, blob.ref)
		if err != nil {
			return err
		}
		for _, found := range stripes {
			candidate := &storedBlob{ref: blob.ref}
			candidate.setStripe(found.Stripe)
			for _, part := range candidate.parts {
				part.nodes = found.Nodes[found.Stripe.FindShard(part.ref.ID)]
			}
			candidates[blob], parts = append(candidates[blob], candidate), append(parts, candidate.parts...)
		}
	}
	a.nodes.checkCopies(ctx, placementMap, parts, false)
	for blob, checked := range candidates {
		if index := slices.IndexFunc(checked, (*storedBlob).isReadable); index >= 0 {
			*blob = *checked[index]
		}
	}
	// A cancelled call looks like an unreachable node.
	return ctx.Err()
}
