package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// A partition with a lost blob is never confirmed, so it never counts as safe, and its owners keep searching.
// From format 4 on they confirm all its other blobs, which is enough to release the former owners.

// MaxLostBlobCount bounds LostBlobs.IDs, and so the size of the map.
const MaxLostBlobCount = 64

// LostBlobs states that some owners hold every blob of a partition except IDs. It is immutable.
type LostBlobs struct {
	_ struct{} `cbor:",toarray"`
	// IDs are sorted. Every holder has reported each of them missing.
	IDs    []model.BlobID
	Owners []model.Ack
}

// PartialConfirmation is a Confirmation of every blob except LostIDs.
type PartialConfirmation struct {
	_            struct{} `cbor:",toarray"`
	Confirmation Confirmation
	LostIDs      []model.BlobID
}

// HasPartialConfirmation reports whether node is an owner that holds every blob except those of LostBlobs.
func (p *Partition) HasPartialConfirmation(node *Node) bool {
	return p.LostBlobs != nil &&
		slices.Contains(p.LostBlobs.Owners, model.Ack{Node: node.ID, Incarnation: node.Incarnation})
}

// ListLostBlobs returns the IDs of LostBlobs, or nil.
func (p *Partition) ListLostBlobs() []model.BlobID {
	if p.LostBlobs == nil {
		return nil
	}
	return p.LostBlobs.IDs
}

// AreRemainingBlobsConfirmed reports whether all owners are live, and hold every blob that is not in LostBlobs.
func (p *Partition) AreRemainingBlobsConfirmed(getNode func(model.NodeID) *Node) bool {
	return len(p.Owners) > 0 && !slices.ContainsFunc(p.Owners, func(owner Owner) bool {
		node := getNode(owner.Node)
		return node.Health.IsDown || (owner.Confirmed != node.Incarnation && !p.HasPartialConfirmation(node))
	})
}

// removePartialConfirmation requires a partition that is being edited.
func (p *Partition) removePartialConfirmation(node model.NodeID) {
	if p.LostBlobs == nil {
		return
	}
	owners := slices.DeleteFunc(slices.Clone(p.LostBlobs.Owners), func(ack model.Ack) bool { return ack.Node == node })
	if p.LostBlobs = (&LostBlobs{IDs: p.LostBlobs.IDs, Owners: owners}); len(owners) == 0 {
		p.LostBlobs = nil
	}
}

func (b *mapBuilder) addPartialConfirmation(node *Node, partial PartialConfirmation) {
	partition, owner := b.findOwner(partial.Confirmation.Partition, node.ID)
	if b.environment.Format < model.Format4 || owner == nil || partial.Confirmation.Epoch < owner.Since ||
		owner.Confirmed == node.Incarnation {
		return
	}
	ids := slices.Concat(partition.ListLostBlobs(), partial.LostIDs)
	slices.SortFunc(ids, model.BlobID.Compare)
	if ids = slices.Compact(ids); len(ids) > MaxLostBlobCount {
		return
	}
	partition = b.editPartition(partition)
	partition.removePartialConfirmation(node.ID)
	owners := []model.Ack{{Node: node.ID, Incarnation: node.Incarnation}}
	if partition.LostBlobs != nil {
		owners = append(owners, partition.LostBlobs.Owners...)
	}
	partition.LostBlobs = &LostBlobs{IDs: ids, Owners: owners}
	b.releaseFormerOwners(partition)
}
