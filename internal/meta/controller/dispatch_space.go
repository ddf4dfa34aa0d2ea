package controller

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// selectClaimsWithinSpace is selectClaims for a repair or a retirement whose preferred receivers lack the space. It
// begins one copy, on any node that has room. A retirement does not reduce the spread.
func (d *dispatcher) selectClaimsWithinSpace(pending pendingMove) []ring.Claim {
	partition := pending.partition
	for position, owner := range partition.Owners {
		node := d.placementMap.GetNode(owner.Node)
		isLeaving := node.NeedsRepair() || isFullReceiver(partition, node) ||
			(pending.kind == moveRetire && node.State == ring.NodeRetiring)
		if !isLeaving && (owner.SubstituteFor == 0 || isBackfillDeferrable(d.placementMap, partition)) {
			continue
		}
		claims := listUnchangedClaims(partition)
		overlapLimit := d.countOverlaps(claims)
		// A substitute competes for its own position.
		claims[position] = ring.Claim{}
		receiver := d.selectReceiver(pending, claims, position, func(candidate *ring.Node) bool {
			return (isLeaving && candidate == node) || (pending.kind == moveRetire && !candidate.IsMember())
		})
		if receiver == nil {
			continue
		}
		claims[position].Node = receiver.ID
		hasEnoughSpread := pending.kind == moveRepair || d.countOverlaps(claims) <= overlapLimit
		if hasEnoughSpread && d.reserveWindows(pending, claims) {
			d.selector.loads[receiver.ID]++
			d.isOffPlan = true
			return claims
		}
		return nil
	}
	return nil
}

// selectReceiver is selectOwner among the nodes that have room for the partition. If a second copy has to take from
// the upload reserve, the emptiest disk gets it, so that none fills before the others.
func (d *dispatcher) selectReceiver(
	pending pendingMove, claims []ring.Claim, position int, isExcluded func(*ring.Node) bool,
) *ring.Node {
	diskBytes, reservedFraction := d.space.estimateDiskBytes(pending.partition.ID), d.space.reservedFraction
	isSecondCopy := d.needsSecondCopy(pending.partition, pending.copyCount)
	if isSecondCopy {
		reservedFraction = minNodeFreeFraction
	} else if diskBytes > d.space.maxSpareBytes {
		return nil
	}
	receiver := d.selector.selectOwner(claims, position, func(node *ring.Node) bool {
		return diskBytes > max(0, d.space.disks[node.ID].getSpareBytes(reservedFraction)) || isExcluded(node)
	})
	if receiver != nil || !isSecondCopy {
		return receiver
	}
	return d.selector.selectOwnerByLoad(claims, position, isExcluded,
		func(node *ring.Node) float64 { return -d.space.disks[node.ID].getFreeFraction() })
}

// reserveMove is reserveWindows for claims whose copies must fit into the spaceBudget.
func (d *dispatcher) reserveMove(pending pendingMove, claims []ring.Claim) bool {
	lacksRoom := func(claim ring.Claim) bool {
		return beginsCopy(pending.partition, claim) && !d.space.hasRoom(pending.partition.ID, claim.Node)
	}
	if slices.ContainsFunc(claims, lacksRoom) {
		d.lacksSpace = true
		return false
	}
	return d.reserveWindows(pending, claims)
}

// getPlannedOwners takes a partition or a slot.
func (s *placementSummary) getPlannedOwners(partition model.PartitionID) []model.NodeID {
	if !partition.IsSlot() {
		return s.plan.GetOwners(partition)
	}
	group, position := partition.LocateSlot()
	return s.groups.plan.GetOwners(group)[position:][:1]
}
