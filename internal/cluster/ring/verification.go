package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// A confirmation compares catalogs, so it covers a copy whose bytes have decayed unnoticed. An ordinary move can rely
// on that, because it writes a new copy for each that it releases. A lower replica count writes none. From format 6
// on, the surplus owners therefore stay until every owner has read its copies (invariant I3). An owner that finds
// damage reports a Loss first, and repairs it from them.

// Verification is the progress of that reading in one partition. It is immutable.
type Verification struct {
	// Since is the epoch at which the partition lost a surplus owner.
	Since model.Epoch
	// Nodes have read their copies since then.
	Nodes []model.NodeID
}

// GetVerificationEpoch returns Verification.Since if node is an owner that has yet to read its copies, or else zero.
func (p *Partition) GetVerificationEpoch(node model.NodeID) model.Epoch {
	if p.Verification == nil || p.FindOwner(node) == nil || slices.Contains(p.Verification.Nodes, node) {
		return 0
	}
	return p.Verification.Since
}

func (p *Partition) awaitsVerification() bool {
	return slices.ContainsFunc(p.Owners, func(owner Owner) bool { return p.GetVerificationEpoch(owner.Node) != 0 })
}

// planVerification sets the Verification of next, which a move has made of previous.
func (b *mapBuilder) planVerification(previous, next *Partition) {
	hasLostSurplus := len(next.Owners) < len(previous.Owners) && len(previous.Owners) > b.GetTargetReplicaCount()
	if len(next.FormerOwners) == 0 {
		next.Verification = nil
	} else if hasLostSurplus && b.environment.Format >= model.Format6 {
		next.Verification = &Verification{Since: b.GetEpoch()}
	}
}

// addVerification accepts a former owner too, which may become an owner again before it sees another assignment.
func (b *mapBuilder) addVerification(node model.NodeID, verified Confirmation) {
	partition, _ := b.findOwner(verified.Partition, node)
	if partition == nil || partition.Verification == nil || partition.Verification.Since != verified.Epoch ||
		!partition.IsHolder(node) || slices.Contains(partition.Verification.Nodes, node) {
		return
	}
	partition = b.editPartition(partition)
	partition.Verification = &Verification{
		Since: verified.Epoch, Nodes: append(slices.Clip(partition.Verification.Nodes), node),
	}
	b.releaseFormerOwners(partition)
}
