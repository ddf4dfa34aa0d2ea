package ring

import (
	"math"
	"slices"

	"photostore/internal/cluster/model"
)

// This file is the only place that counts copies. Safety, spread, the order of repairs and the guards on
// destructive commands all rest on MeasureRedundancy, and on MeasureGroupRedundancy for stripes.
//
// Goal: a lower bound on the copies of every blob in a partition, from evidence alone. Being a
// holder is no evidence, and neither is a plan.
//
// Each piece of evidence says that one incarnation of a node holds the blobs that were committed
// in a range of epochs:
//
//   - A confirmed owner has compared its disk with the index, so it covers all epochs.
//   - An unconfirmed owner has acknowledged every commit since it became an owner, last reported a
//     loss or last started, whichever is latest (invariant I1).
//   - A former owner keeps the range that it had, up to the epoch at which it was replaced.
//
// Evidence counts while its node is up, and ends with the incarnation or with a report of a loss.
// The partition's redundancy is that of its least covered epoch.
//
// Example: A, B and C are confirmed. C is replaced by D at epoch 10, and D by E at epoch 20.
//
//	epochs     0..9    10..19   20..
//	holders    A B C   A B D    A B E     3 copies
//	D is down  A B C   A B      A B E     2 copies, until E confirms and covers all epochs

// maxRetainedRangeCount bounds Partition.RetainedRanges. Omitting a range can only lower a count.
const maxRetainedRangeCount = 4 * MaxReplicaCount

const unboundedEpoch model.Epoch = math.MaxUint64

// CopyRange states that an incarnation of a node holds every blob of a partition that was committed
// at an epoch from From, inclusive, to Until, exclusive.
type CopyRange struct {
	_           struct{} `cbor:",toarray"`
	Node        model.NodeID
	Incarnation model.Incarnation
	From, Until model.Epoch
}

// Redundancy holds lower bounds that apply to every blob of a partition.
type Redundancy struct {
	// CopyCount is the number of verified copies on nodes that are up, and at most N.
	CopyCount int
	// DomainCounts are the numbers of failure domains that contain those copies, and at most N.
	DomainCounts DomainCounts
}

// NewFullRedundancy returns the redundancy of copyCount copies that share no failure domain.
func NewFullRedundancy(copyCount int) Redundancy {
	return Redundancy{CopyCount: copyCount, DomainCounts: DomainCounts{copyCount, copyCount, copyCount, copyCount}}
}

// LowerTo lowers each count to that of other.
func (r *Redundancy) LowerTo(other Redundancy) {
	r.CopyCount = min(r.CopyCount, other.CopyCount)
	for level, count := range other.DomainCounts {
		r.DomainCounts[level] = min(r.DomainCounts[level], count)
	}
}

// MeasureRedundancy returns the partition's verified redundancy. The nodes in excluded count as down.
func (m *Map) MeasureRedundancy(partition *Partition, excluded ...model.NodeID) Redundancy {
	return m.measureRedundancy(partition, m.GetExpectedCopyCount(partition), excluded, m.GetDomainPath)
}

// CountVerifiedCopies returns the CopyCount of a partition with owners, for a caller that has no map. Its limit is the
// number of owners, which is at least N. holders are the records of all its holders, from the same epoch.
func CountVerifiedCopies(partition *Partition, holders []*Node) int {
	var maxID model.NodeID
	for _, holder := range holders {
		maxID = max(maxID, holder.ID)
	}
	partial := &Map{nodes: make([]*Node, maxID)}
	for _, holder := range holders {
		partial.nodes[holder.ID-1] = holder
	}
	return partial.measureRedundancy(partition, len(partition.Owners), nil, getUnlabelledPath).CopyCount
}

func getUnlabelledPath(node model.NodeID) DomainPath { return DomainPath{LevelNode: DomainID(node)} }

func (m *Map) measureRedundancy(
	partition *Partition, maxCount int, excluded []model.NodeID, getPath func(model.NodeID) DomainPath,
) Redundancy {
	lowest := NewFullRedundancy(maxCount)
	if len(partition.Owners) == 0 {
		return lowest // The partition has never taken a write, so no blob lacks a copy.
	}
	ranges := m.appendLiveRanges(make([]CopyRange, 0, 2*MaxReplicaCount), partition, excluded)
	// Coverage falls only where a range ends.
	lowest.LowerTo(measureRedundancyAt(ranges, 0, getPath))
	for _, retained := range partition.RetainedRanges {
		lowest.LowerTo(measureRedundancyAt(ranges, retained.Until, getPath))
	}
	return lowest
}

// appendLiveRanges fills the empty slice ranges with the partition's evidence that counts now, the owners' first.
func (m *Map) appendLiveRanges(ranges []CopyRange, partition *Partition, excluded []model.NodeID) []CopyRange {
	for _, owner := range partition.Owners {
		ranges = append(ranges, m.getOwnerRange(owner))
	}
	return slices.DeleteFunc(append(ranges, partition.RetainedRanges...), func(candidate CopyRange) bool {
		node := m.GetNode(candidate.Node)
		return node.Health.IsDown || node.Incarnation != candidate.Incarnation || slices.Contains(excluded, node.ID)
	})
}

func (r CopyRange) covers(epoch model.Epoch) bool { return epoch >= r.From && epoch < r.Until }

// measureRedundancyAt returns the redundancy of the blobs that were committed at epoch.
func measureRedundancyAt(ranges []CopyRange, epoch model.Epoch, getPath func(model.NodeID) DomainPath) Redundancy {
	paths := make([]DomainPath, 0, 2*MaxReplicaCount)
	for _, candidate := range ranges {
		if candidate.covers(epoch) {
			paths = append(paths, getPath(candidate.Node))
		}
	}
	counts := CountDomains(paths)
	return Redundancy{CopyCount: counts[LevelNode], DomainCounts: counts}
}

func (m *Map) getOwnerRange(owner Owner) CopyRange {
	node := m.GetNode(owner.Node)
	covered := CopyRange{Node: node.ID, Incarnation: node.Incarnation, Until: unboundedEpoch}
	if !m.IsConfirmed(owner) {
		covered.From = max(owner.Since, node.IncarnationSince)
	}
	return covered
}

// listRetainedRanges returns the RetainedRanges of next, which replaces previous at the map's epoch.
func (m *Map) listRetainedRanges(previous, next *Partition) []CopyRange {
	ranges := slices.DeleteFunc(slices.Clone(previous.RetainedRanges), func(retained CopyRange) bool {
		return m.GetNode(retained.Node).Incarnation != retained.Incarnation
	})
	for _, owner := range previous.Owners {
		if next.FindOwner(owner.Node) == nil && len(ranges) < maxRetainedRangeCount {
			retained := m.getOwnerRange(owner)
			retained.Until = m.GetEpoch()
			ranges = append(ranges, retained)
		}
	}
	return ranges
}

// CountPartitionsBelow returns the number of partitions with fewer than copyCount verified copies.
func (m *Map) CountPartitionsBelow(copyCount int) int {
	partitionCount := 0
	for partition := range m.Partitions() {
		if m.MeasureRedundancy(partition).CopyCount < copyCount {
			partitionCount++
		}
	}
	return partitionCount
}

// CheckCollectionSafety returns the reason why collection must not be turned on, or nil. While it
// was off, as after a restore, blobs may have been stored on nodes that the map does not list as holders.
func (m *Map) CheckCollectionSafety() error {
	if groupCount, _ := m.countDamagedGroups(); groupCount > 0 {
		return model.Errorf(model.CodeInvalidRequest,
			"%d stripe groups lack a verified fragment, and after a restore collection could delete it; "+
				"wait until `photostore status` shows that every object has its copies, or give --force", groupCount)
	}
	partitionCount := m.CountPartitionsBelow(m.GetReplicaCount())
	if partitionCount == 0 {
		return nil
	}
	return model.Errorf(model.CodeInvalidRequest,
		"%d partitions have fewer than %d verified copies, and after a restore collection could delete their only "+
			"copies; wait until `photostore status` shows that every object has its copies, or give --force",
		partitionCount, m.GetReplicaCount())
}

// checkRemovalSafety returns the reason why a node that holds no partition must be kept, or nil.
// While collection is off, any disk may have the blobs of a partition without a verified copy.
func (m *Map) checkRemovalSafety(environment Environment) error {
	if environment.Format < model.Format2 || !environment.IsCollectionOff {
		return nil
	}
	_, groupCount := m.countDamagedGroups()
	partitionCount := m.CountPartitionsBelow(1) + groupCount
	if partitionCount == 0 {
		return nil
	}
	return model.Errorf(model.CodeInvalidRequest,
		"%d partitions have no verified copy, and while collection is off any data node may hold their blobs; "+
			"wait until `photostore status` shows that every object has a copy", partitionCount)
}
