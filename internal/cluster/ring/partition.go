package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// Owner is one vnode: a node that takes a partition's writes.
type Owner struct {
	_    struct{} `cbor:",toarray"`
	Node model.NodeID
	// Since is the epoch at which the node became an owner or last reported a loss. A confirmation
	// from an older view of the index is ignored (invariant I3).
	Since model.Epoch
	// Confirmed is the incarnation that showed that it holds every blob in the index, or zero.
	// A new incarnation of the node therefore revokes it.
	Confirmed model.Incarnation
	// SubstituteFor, unless zero, is the former owner that cannot take writes at present and is
	// expected back. Until it is cleared, this owner takes new writes and defers its backfill.
	SubstituteFor model.NodeID
}

// Partition is the placement record of one partition. One that came from a Map is immutable.
type Partition struct {
	_  struct{} `cbor:",toarray"`
	ID model.PartitionID
	// Code is that of the stripe group if the partition is a slot, which needs format 5. Otherwise it is zero.
	Code model.StripeCode `cbor:"-"`
	// Owners is empty until the cluster first has N nodes, and has at least N distinct nodes from then on.
	// A slot has at most one.
	Owners []Owner
	// FormerOwners were replaced and keep their copies (invariant I3). None of them is an owner.
	FormerOwners []model.NodeID
	// ChangedEpoch is the epoch at which the set of owners last changed or one reported a loss.
	ChangedEpoch model.Epoch
	// Version is the epoch at which this record last changed.
	Version model.Epoch
	// RetainedRanges is the evidence of the owners that were replaced since FormerOwners was last
	// empty. Each names a holder. A cluster in format 1 records none.
	RetainedRanges []CopyRange
	// LostBlobs is nil unless an owner has made a PartialConfirmation, which needs format 4.
	LostBlobs *LostBlobs
	// Verification is nil unless FormerOwners has a surplus owner. It needs format 6.
	Verification *Verification `cbor:"-"`
}

// FindOwner returns the node's entry in Owners, or nil.
func (p *Partition) FindOwner(node model.NodeID) *Owner {
	for index := range p.Owners {
		if p.Owners[index].Node == node {
			return &p.Owners[index]
		}
	}
	return nil
}

// IsHolder reports whether the node is an owner or a former owner, and so must keep its copies.
func (p *Partition) IsHolder(node model.NodeID) bool {
	return p.FindOwner(node) != nil || slices.Contains(p.FormerOwners, node)
}

// ListHolders returns the owners followed by the former owners.
func (p *Partition) ListHolders() []model.NodeID {
	return p.AppendHolders(make([]model.NodeID, 0, len(p.Owners)+len(p.FormerOwners)))
}

// AppendHolders appends the result of ListHolders to holders.
func (p *Partition) AppendHolders(holders []model.NodeID) []model.NodeID {
	for _, owner := range p.Owners {
		holders = append(holders, owner.Node)
	}
	return append(holders, p.FormerOwners...)
}
