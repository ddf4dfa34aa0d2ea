package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// IsConfirmed reports whether the owner has shown, in its current incarnation, that it holds every
// blob of its partition.
func (m *Map) IsConfirmed(owner Owner) bool {
	return owner.Confirmed == m.GetNode(owner.Node).Incarnation
}

// CountConfirmedOwners returns the number of owners that are live and confirmed.
func (m *Map) CountConfirmedOwners(partition *Partition) int {
	count := 0
	for _, owner := range partition.Owners {
		if m.IsConfirmed(owner) && !m.GetNode(owner.Node).Health.IsDown {
			count++
		}
	}
	return count
}

// IsMoving reports whether an unconfirmed owner of the partition may be new: it has replaced another one, or the
// partition has more than N. Otherwise such an owner has only restarted or reported a loss.
func (m *Map) IsMoving(partition *Partition) bool {
	return len(partition.FormerOwners) > 0 || len(partition.Owners) > m.GetReplicaCount()
}

// releaseFormerOwners is the only way in which a partition with blobs loses a holder (invariant I3).
func (b *mapBuilder) releaseFormerOwners(partition *Partition) {
	if len(partition.FormerOwners) == 0 || !partition.AreRemainingBlobsConfirmed(b.GetNode) ||
		partition.awaitsVerification() {
		return
	}
	partition = b.editPartition(partition)
	partition.FormerOwners, partition.RetainedRanges, partition.Verification = nil, nil, nil
	for index := range partition.Owners {
		partition.Owners[index].SubstituteFor = 0
	}
}

func (b *mapBuilder) isMoveValid(move Move) bool {
	if !b.HasPartition(move.Partition) || !b.isOwnerCountValid(b.GetPartition(move.Partition), len(move.Owners)) {
		return false
	}
	partition := b.GetPartition(move.Partition)
	for index, claim := range move.Owners {
		node := b.GetNode(claim.Node)
		isRepeated := slices.ContainsFunc(move.Owners[:index], func(other Claim) bool {
			return other.Node == claim.Node
		})
		if node == nil || isRepeated {
			return false
		}
		if partition.FindOwner(claim.Node) == nil && node.State != NodeActive && node.State != NodeRetiring {
			return false
		}
	}
	return partition.ChangedEpoch == move.ChangedEpoch
}

func (b *mapBuilder) moveOwners(moves []Move) {
	for _, move := range moves {
		if !b.isMoveValid(move) {
			continue
		}
		previous := b.GetPartition(move.Partition)
		partition := b.editPartition(previous)
		partition.Owners = make([]Owner, len(move.Owners))
		for index, claim := range move.Owners {
			owner := Owner{Node: claim.Node, Since: b.GetEpoch()}
			if kept := previous.FindOwner(claim.Node); kept != nil {
				owner = *kept
			} else {
				partition.ChangedEpoch, owner.Confirmed = b.GetEpoch(), b.findRevokedConfirmation(previous, claim.Node)
			}
			partition.Owners[index] = owner
		}
		for _, owner := range previous.Owners {
			if partition.FindOwner(owner.Node) == nil {
				partition.ChangedEpoch = b.GetEpoch()
				partition.removePartialConfirmation(owner.Node)
			}
		}
		if b.environment.IsPartitionEmpty != nil && b.environment.IsPartitionEmpty(partition.ID) {
			partition.FormerOwners, partition.RetainedRanges, partition.LostBlobs = nil, nil, nil
			partition.Verification = nil
			for index, owner := range partition.Owners {
				partition.Owners[index].Confirmed = b.GetNode(owner.Node).Incarnation
				partition.Owners[index].SubstituteFor = 0
			}
			continue
		}
		// A replaced owner stays a holder even if it never confirmed: it has the blobs that it acknowledged.
		partition.FormerOwners = slices.DeleteFunc(previous.ListHolders(),
			func(id model.NodeID) bool { return partition.FindOwner(id) != nil })
		if b.environment.Format >= model.Format2 {
			partition.RetainedRanges = b.listRetainedRanges(previous, partition)
		}
		for index, claim := range move.Owners {
			partition.Owners[index].SubstituteFor = 0
			if slices.Contains(partition.FormerOwners, claim.SubstituteFor) {
				partition.Owners[index].SubstituteFor = claim.SubstituteFor
			}
		}
		b.planVerification(previous, partition)
		if len(partition.Owners) < len(previous.Owners) {
			b.releaseFormerOwners(partition) // The remaining owners may have nothing left to confirm.
		}
	}
}

// findRevokedConfirmation returns the earlier incarnation in which a former owner was confirmed, or zero.
// Such a node has erased nothing since, so it returns like a restarted owner and need not read its copies.
func (b *mapBuilder) findRevokedConfirmation(partition *Partition, id model.NodeID) model.Incarnation {
	for _, retained := range partition.RetainedRanges {
		isRevoked := retained.Node == id && retained.From == 0 && retained.Incarnation != b.GetNode(id).Incarnation
		if isRevoked && b.environment.Format >= model.Format4 {
			return retained.Incarnation
		}
	}
	return 0
}

func (b *mapBuilder) confirmPartitions(confirm *Confirm) error {
	node := b.GetNode(confirm.Node)
	if node == nil || node.Incarnation != confirm.Incarnation {
		return model.Errorf(model.CodeStalePlacement, "incarnation %d of data node %d is not current",
			confirm.Incarnation, confirm.Node)
	}
	if confirm.CopiedBytes > node.CopiedBytes {
		b.editNode(node).CopiedBytes = confirm.CopiedBytes
	}
	for _, confirmation := range confirm.Partitions {
		partition, owner := b.findOwner(confirmation.Partition, confirm.Node)
		if owner == nil || confirmation.Epoch < owner.Since || owner.Confirmed == confirm.Incarnation {
			continue
		}
		partition = b.editPartition(partition)
		partition.FindOwner(confirm.Node).Confirmed = confirm.Incarnation
		partition.removePartialConfirmation(confirm.Node)
		b.releaseFormerOwners(partition)
	}
	for _, partial := range confirm.PartialConfirmations {
		b.addPartialConfirmation(node, partial)
	}
	for _, verified := range confirm.Verifications {
		b.addVerification(node.ID, verified)
	}
	return nil
}

func (b *mapBuilder) revokeConfirmations(loss *Loss) {
	isOfLossNode := func(retained CopyRange) bool { return retained.Node == loss.Node }
	for _, id := range loss.Partitions {
		partition, owner := b.findOwner(id, loss.Node)
		if partition != nil && slices.ContainsFunc(partition.RetainedRanges, isOfLossNode) {
			partition = b.editPartition(partition)
			partition.RetainedRanges = slices.DeleteFunc(partition.RetainedRanges, isOfLossNode)
		}
		if owner == nil {
			continue
		}
		partition = b.editPartition(partition)
		partition.ChangedEpoch = b.GetEpoch()
		partition.removePartialConfirmation(loss.Node)
		owner = partition.FindOwner(loss.Node)
		owner.Confirmed, owner.Since = 0, b.GetEpoch()
	}
}

func (m *Map) findOwner(id model.PartitionID, node model.NodeID) (*Partition, *Owner) {
	if !m.HasPartition(id) {
		return nil, nil
	}
	partition := m.GetPartition(id)
	return partition, partition.FindOwner(node)
}
