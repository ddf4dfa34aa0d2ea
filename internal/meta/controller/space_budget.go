package controller

import (
	"math"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/planner"
)

const (
	// recordOverheadBytes covers the header, name and descriptor that a disk stores with a blob.
	recordOverheadBytes = 2 << 10
	// minKeptReserveShare is the part of the upload reserve that a node keeps when it completes its planned copies.
	minKeptReserveShare = 0.75
)

// diskSpace is the space of one data node, in bytes.
type diskSpace struct {
	// capacityBytes is zero if the node has reported none. Every copy then fits.
	capacityBytes int64
	// freeBytes is what remains after the copies that have begun, and plannedBytes the size of the plan's other ones.
	freeBytes, plannedBytes int64
}

// spaceBudget decides which copies fit. Full disks would stop all uploads, so minNodeFreeFraction of each disk is the
// upload reserve, and a move of any kind takes only the space beyond it. There are two exceptions:
//
//   - A partition with one copy gets a second one wherever it fits best. Other moves leave the space for those.
//   - A node takes its planned copies if all of them together leave it most of the reserve, or of the free space of the
//     median disk if that is less. So a cluster that uploads have filled to 95% still refills a replaced disk.
type spaceBudget struct {
	summary *placementSummary
	usage   planner.Usage
	// disks is indexed by node ID.
	disks []diskSpace
	// reservedFraction of each disk is the upload reserve and the space for second copies. minFinalFraction must remain
	// after a node's planned copies.
	reservedFraction, minFinalFraction float64
	// maxSpareBytes is at least the space beyond reservedFraction of every node that can store blobs.
	maxSpareBytes int64
}

func newSpaceBudget(s *placementSummary, fleet fleetReport, usage planner.Usage) *spaceBudget {
	b := &spaceBudget{
		summary: s, usage: usage, disks: make([]diskSpace, len(s.nodes)), reservedFraction: minNodeFreeFraction,
	}
	var freeFractions []float64
	var totalCapacityBytes int64
	for node := range s.placementMap.Nodes() {
		report, disk := fleet.observations[node.ID].report, &b.disks[node.ID]
		disk.capacityBytes = report.CapacityBytes
		// A confirmation may be newer than the report.
		disk.freeBytes = report.FreeBytes - max(0, node.CopiedBytes-report.CopiedBytes)
		if disk.capacityBytes > 0 && node.CanStore() && node.IsMember() {
			freeFractions = append(freeFractions, disk.getFreeFraction())
			totalCapacityBytes += disk.capacityBytes
		}
		for _, running := range s.nodes[node.ID].backfills {
			if running.isCopy && lacksCopy(s.placementMap.GetPartition(running.partition), node.ID) {
				disk.freeBytes -= b.estimateDiskBytes(running.partition)
			}
		}
	}
	for _, pending := range s.pending {
		for _, id := range s.getPlannedOwners(pending.partition.ID) {
			if beginsCopy(pending.partition, ring.Claim{Node: id}) {
				b.disks[id].plannedBytes += b.estimateDiskBytes(pending.partition.ID)
			}
		}
	}
	if b.minFinalFraction = minKeptReserveShare * minNodeFreeFraction; len(freeFractions) > 0 {
		slices.Sort(freeFractions)
		b.minFinalFraction = min(b.minFinalFraction, minKeptReserveShare*freeFractions[(len(freeFractions)-1)/2])
		for _, id := range s.lastCopies {
			if s.needsSecondCopy(s.placementMap.GetPartition(id), 1) {
				b.reservedFraction += float64(b.estimateDiskBytes(id)) / float64(totalCapacityBytes)
			}
		}
	}
	for node := range s.placementMap.Nodes() {
		if node.CanStore() && !node.IsRemoved() {
			b.maxSpareBytes = max(b.maxSpareBytes, b.disks[node.ID].getSpareBytes(b.reservedFraction))
		}
	}
	return b
}

func (d diskSpace) getFreeFraction() float64 {
	return float64(d.freeBytes) / float64(max(1, d.capacityBytes))
}

// getSpareBytes returns the free space beyond reservedFraction of the disk, which may be negative.
func (d diskSpace) getSpareBytes(reservedFraction float64) int64 {
	if d.capacityBytes == 0 {
		return math.MaxInt64
	}
	return d.freeBytes - int64(reservedFraction*float64(d.capacityBytes))
}

// estimateDiskBytes returns the space that one replica of the partition takes.
func (b *spaceBudget) estimateDiskBytes(partition model.PartitionID) int64 {
	digest := b.summary.getDigest(b.usage, partition)
	return digest.Bytes + digest.Count*recordOverheadBytes
}

// hasRoom reports whether the node may take a copy of the partition that saves no last one.
func (b *spaceBudget) hasRoom(partition model.PartitionID, node model.NodeID) bool {
	disk, diskBytes := b.disks[node], b.estimateDiskBytes(partition)
	return diskBytes == 0 || diskBytes <= disk.getSpareBytes(b.reservedFraction) ||
		(disk.plannedBytes <= disk.getSpareBytes(b.minFinalFraction) && b.isPlanned(partition, node))
}

func (b *spaceBudget) isPlanned(partition model.PartitionID, node model.NodeID) bool {
	return slices.Contains(b.summary.getPlannedOwners(partition), node)
}

// chargeCopy counts a copy that begins.
func (b *spaceBudget) chargeCopy(partition model.PartitionID, node model.NodeID) {
	disk, diskBytes := &b.disks[node], b.estimateDiskBytes(partition)
	disk.freeBytes -= diskBytes
	if b.isPlanned(partition, node) {
		disk.plannedBytes -= diskBytes
	}
}

// beginsCopy reports whether the claim makes its node copy the partition's blobs. A substitute copies none.
func beginsCopy(partition *ring.Partition, claim ring.Claim) bool {
	owner := partition.FindOwner(claim.Node)
	if claim.SubstituteFor != 0 || (owner != nil && (owner.SubstituteFor == 0 || owner.Confirmed != 0)) {
		return false
	}
	isSubstituted := func(other ring.Owner) bool { return other.SubstituteFor == claim.Node }
	return lacksCopy(partition, claim.Node) && !slices.ContainsFunc(partition.Owners, isSubstituted)
}

// lacksCopy is false for a node that had the whole partition when it was replaced, and so lacks only later uploads.
func lacksCopy(partition *ring.Partition, node model.NodeID) bool {
	return !slices.ContainsFunc(partition.RetainedRanges,
		func(retained ring.CopyRange) bool { return retained.Node == node && retained.From == 0 })
}

// needsSecondCopy reports whether the partition, or the stripe group of a slot, is one failure from a loss and no copy
// has begun that changes this.
func (s *placementSummary) needsSecondCopy(partition *ring.Partition, copyCount int) bool {
	if copyCount > 1 {
		return false
	}
	confirmedCount, backfillCount := 0, 0
	for _, source := range s.listSourcePartitions(partition.ID) {
		for _, owner := range source.Owners {
			switch node := s.placementMap.GetNode(owner.Node); {
			case node.Health.IsDown, owner.SubstituteFor != 0, isFullReceiver(source, node):
			case s.placementMap.IsConfirmed(owner):
				confirmedCount++
			default:
				backfillCount++
			}
		}
	}
	// An only live owner that has restarted or lacks a blob has no verified copy.
	return copyCount+backfillCount == 1 && (copyCount == 1 || confirmedCount == 0)
}
