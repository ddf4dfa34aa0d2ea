package ring

import "photostore/internal/cluster/model"

// N, the replica count, is what the promises and the status rest on. A partition with owners has at least N of them
// at every moment, and all of its owners acknowledge each write (invariant I1). A change of the count keeps that true:
//
//   - A lower count becomes N at once. The partitions then lose their surplus owners by ordinary moves, so a replaced
//     owner keeps its copies until the others have confirmed and read theirs (invariant I3, verification.go).
//   - A higher count is only the target. The partitions gain owners by ordinary moves, and N rises when every one has
//     that many verified copies.
//
// Nothing else is stored, so another count may be set at any time. journal/replica-count.md has the alternatives.

// GetTargetReplicaCount returns the count that the operator has set. It exceeds N while an increase is unfinished.
func (m *Map) GetTargetReplicaCount() int {
	return max(m.header.ReplicaCount, m.header.TargetReplicaCount)
}

// HasReplicaCountsOf reports whether the maps agree in N and in its target.
func (m *Map) HasReplicaCountsOf(other *Map) bool {
	return m.GetReplicaCount() == other.GetReplicaCount() && m.GetTargetReplicaCount() == other.GetTargetReplicaCount()
}

// HasTargetCopies reports whether the partition has at least the target's number of owners and of verified copies.
func (m *Map) HasTargetCopies(partition *Partition) bool {
	target := m.GetTargetReplicaCount()
	return len(partition.Owners) == 0 || (len(partition.Owners) >= target &&
		m.measureRedundancy(partition, target, nil, getUnlabelledPath).CopyCount == target)
}

// isOwnerCountValid reports whether a move may give the partition ownerCount owners.
func (m *Map) isOwnerCountValid(partition *Partition, ownerCount int) bool {
	if partition.ID.IsSlot() {
		return ownerCount == 1
	}
	return ownerCount >= m.GetReplicaCount() && ownerCount <= max(m.GetTargetReplicaCount(), len(partition.Owners))
}

func checkReplicaCount(replicaCount int) error {
	if replicaCount < 1 || replicaCount > MaxReplicaCount {
		return model.Errorf(model.CodeInvalidArgument, "replica count %d is outside the range 1 to %d",
			replicaCount, MaxReplicaCount)
	}
	return nil
}

func (b *mapBuilder) setReplicaCount(replicaCount int) error {
	if err := checkReplicaCount(replicaCount); err != nil {
		return err
	}
	memberCount := b.countNodes((*Node).IsMember)
	if replicaCount > b.GetTargetReplicaCount() && memberCount < replicaCount {
		return model.Errorf(model.CodeInvalidRequest,
			"%d replicas need as many data nodes, and the cluster has %d that are neither dead nor retiring: "+
				"add nodes first", replicaCount, memberCount)
	}
	if replicaCount > b.GetTargetReplicaCount() {
		if err := b.checkStripeTolerance(replicaCount); err != nil {
			return err
		}
	}
	b.putReplicaCounts(min(b.GetReplicaCount(), replicaCount), replicaCount)
	if b.GetReplicaCount() < minMaintenanceReplicaCount {
		for node := range b.base.Nodes() {
			if node.MaintenanceUntil != 0 {
				b.editNode(node).MaintenanceUntil = 0
			}
		}
	}
	return nil
}

func (b *mapBuilder) finishReplicaIncrease(replicaCount int) {
	if replicaCount != b.header.TargetReplicaCount {
		return
	}
	for partition := range b.Partitions() {
		if !b.HasTargetCopies(partition) {
			return
		}
	}
	b.putReplicaCounts(replicaCount, replicaCount)
}

func (b *mapBuilder) putReplicaCounts(replicaCount, targetCount int) {
	if replicaCount == b.GetReplicaCount() && targetCount == b.GetTargetReplicaCount() {
		return
	}
	if b.header.ReplicaCount, b.header.TargetReplicaCount = replicaCount, 0; targetCount > replicaCount {
		b.header.TargetReplicaCount = targetCount
	}
	b.domains, b.isChanged = &domainCache{}, true // UsesZones depends on N.
}
