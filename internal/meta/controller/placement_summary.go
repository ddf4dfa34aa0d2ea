package controller

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/planner"
)

// moveKind is the reason for a move, in order of priority.
type moveKind uint8

const (
	// moveRepair replaces an owner for which NeedsRepair holds, or starts the backfill of a substitute for one.
	// It also replaces a full receiver that blocks a repair.
	moveRepair moveKind = iota
	// moveRestore gives a partition its first owners, or returns it from a substitute. It copies
	// only what was written in between, and needs no room in a window.
	moveRestore
	moveRetire
	moveRebalance
)

// pendingMove is a partition whose owners differ from the plan.
type pendingMove struct {
	partition *ring.Partition
	kind      moveKind
	copyCount int
}

// backfill is an unconfirmed vnode that is not deferred.
type backfill struct {
	partition model.PartitionID
	since     model.Epoch
	// isCopy means that the node has never confirmed the partition, and so may lack all of it.
	isCopy bool
	// isReplacement means that it replaces a node for which NeedsRepair holds.
	isReplacement bool
	// lacksSource means that the partition has no verified copy, so the backfill may never end.
	lacksSource bool
}

// isFullReceiver reports whether the node is an owner whose disk became full before its backfill ended.
func isFullReceiver(partition *ring.Partition, node *ring.Node) bool {
	if !node.Health.IsFull {
		return false
	}
	owner := partition.FindOwner(node.ID)
	return owner != nil && owner.Confirmed == 0 && owner.SubstituteFor == 0
}

// isRepairBlocked reports whether the partition lacks a copy, has a source, and has a full receiver.
func (s *placementSummary) isRepairBlocked(partition *ring.Partition, copyCount int) bool {
	return copyCount > 0 && copyCount < s.placementMap.GetReplicaCount() && s.hasFullReceiver(partition)
}

// isRetirementBlocked reports whether a retiring former owner of the partition waits for a full receiver.
func (s *placementSummary) isRetirementBlocked(partition *ring.Partition) bool {
	isRetiring := func(id model.NodeID) bool { return s.placementMap.GetNode(id).State == ring.NodeRetiring }
	return slices.ContainsFunc(partition.FormerOwners, isRetiring) && s.hasFullReceiver(partition)
}

func (s *placementSummary) hasFullReceiver(partition *ring.Partition) bool {
	return slices.ContainsFunc(partition.Owners, func(owner ring.Owner) bool {
		return isFullReceiver(partition, s.placementMap.GetNode(owner.Node))
	})
}

// nodeCounts are one node's vnodes.
type nodeCounts struct {
	owned, retained, unconfirmed int
	// unavailable counts the partitions without a verified copy of which the node is a holder.
	unavailable int
	backfills   []backfill
}

// placementSummary is the result of one pass over a map and its plan.
type placementSummary struct {
	placementMap *ring.Map
	plan         *planner.Plan
	groups       groupSummary
	// nodes is indexed by node ID.
	nodes []nodeCounts
	// pending is sorted by kind and then by fewest copies.
	pending     []pendingMove
	byCopyCount []int
	// preferredCount counts the writable partitions of the rank ring.Writable.
	writableCount, preferredCount int
	// lowest is the minimum of each count over all partitions.
	lowest ring.Redundancy
	// unavailable are the partitions without a verified copy, and lastCopies those with one.
	// The first slot of a stripe group stands for a group that is as close to a loss.
	unavailable, lastCopies []model.PartitionID
	// underSpreadCount counts the partitions whose N copies are in fewer domains than the plan's.
	underSpreadCount int
	// awaitingReplicaCount counts the partitions that a change of the replica count has yet to finish.
	awaitingReplicaCount int

	plannedVnodes, runningVnodes, repairVnodes, deferredVnodes int
	// plannedCopies and runningCopies have the partition of each such vnode whose data is new to its owner.
	plannedCopies, runningCopies []model.PartitionID
}

func summarizePlacement(placementMap *ring.Map, plan *planner.Plan) *placementSummary {
	s := &placementSummary{
		placementMap: placementMap,
		plan:         plan,
		nodes:        make([]nodeCounts, placementMap.GetMaxNodeID()+1),
		byCopyCount:  make([]int, placementMap.GetReplicaCount()+1),
	}
	s.lowest = ring.NewFullRedundancy(placementMap.GetReplicaCount())
	for partition := range placementMap.Partitions() {
		redundancy := placementMap.MeasureRedundancy(partition)
		s.recordRedundancy(partition, redundancy)
		s.countHolders(partition, redundancy.CopyCount)
		switch placementMap.GetWritability(partition) {
		case ring.Writable:
			s.writableCount, s.preferredCount = s.writableCount+1, s.preferredCount+1
		case ring.Degraded:
			s.writableCount++
		}
		if isAwaitingReplicaCount(placementMap, partition) {
			s.awaitingReplicaCount++
		}
		if plan != nil {
			s.compareWithPlan(partition, redundancy.CopyCount)
		}
	}
	s.sortPending()
	return s
}

func (s *placementSummary) sortPending() {
	slices.SortStableFunc(s.pending, func(a, b pendingMove) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.copyCount, b.copyCount))
	})
}

// recordRedundancy counts a partition by its copies and by their spread.
func (s *placementSummary) recordRedundancy(partition *ring.Partition, redundancy ring.Redundancy) {
	s.byCopyCount[redundancy.CopyCount]++
	s.lowest.LowerTo(redundancy)
	if redundancy.CopyCount == 1 {
		s.lastCopies = append(s.lastCopies, partition.ID)
	}
	if redundancy.CopyCount == 0 {
		s.unavailable = append(s.unavailable, partition.ID)
		for _, id := range partition.ListHolders() {
			s.nodes[id].unavailable++
		}
	}
	if s.plan == nil || redundancy.CopyCount < s.placementMap.GetReplicaCount() {
		return
	}
	for level, count := range redundancy.DomainCounts {
		if count < s.plan.MinDomainCounts[level] {
			s.underSpreadCount++
			return
		}
	}
}

func (s *placementSummary) countHolders(partition *ring.Partition, copyCount int) {
	isReplacement := false
	for _, id := range partition.FormerOwners {
		s.nodes[id].retained++
		isReplacement = isReplacement || s.placementMap.GetNode(id).NeedsRepair()
	}
	for _, owner := range partition.Owners {
		counts := &s.nodes[owner.Node]
		counts.owned++
		if s.placementMap.IsConfirmed(owner) {
			continue
		}
		counts.unconfirmed++
		if owner.SubstituteFor != 0 {
			s.deferredVnodes++
			continue
		}
		started := backfill{
			partition: partition.ID, since: owner.Since, isCopy: owner.Confirmed == 0,
			isReplacement: isReplacement, lacksSource: copyCount == 0,
		}
		counts.backfills = append(counts.backfills, started)
		s.runningVnodes++
		isMoving := s.placementMap.IsMoving(partition)
		if isReplacement || !isMoving {
			s.repairVnodes++
		}
		if isMoving {
			s.runningCopies = append(s.runningCopies, partition.ID)
		}
	}
}

func (s *placementSummary) compareWithPlan(partition *ring.Partition, copyCount int) {
	planned := s.plan.GetOwners(partition.ID)
	move := pendingMove{partition: partition, kind: moveRebalance, copyCount: copyCount}
	isPending, surplusCount := len(partition.Owners) != len(planned), len(partition.Owners)-len(planned)
	s.plannedVnodes += max(0, -surplusCount)
	if len(partition.Owners) == 0 {
		move.kind = moveRestore
	} else {
		for range -surplusCount {
			s.plannedCopies = append(s.plannedCopies, partition.ID)
		}
	}
	for _, owner := range partition.Owners {
		if owner.SubstituteFor == 0 && slices.Contains(planned, owner.Node) {
			continue
		}
		isPending = true
		if owner.SubstituteFor == 0 {
			s.plannedVnodes++
			// A surplus owner leaves without a successor.
			if surplusCount--; surplusCount < 0 {
				s.plannedCopies = append(s.plannedCopies, partition.ID)
			}
		}
		node := s.placementMap.GetNode(owner.Node)
		switch {
		case node.NeedsRepair() || (owner.SubstituteFor != 0 && !isBackfillDeferrable(s.placementMap, partition)):
			move.kind = moveRepair
			s.repairVnodes++
		case owner.SubstituteFor != 0:
			move.kind = min(move.kind, moveRestore)
		case node.State == ring.NodeRetiring:
			move.kind = min(move.kind, moveRetire)
		}
	}
	if s.isRepairBlocked(partition, copyCount) {
		isPending, move.kind = true, moveRepair
	} else if s.isRetirementBlocked(partition) {
		isPending, move.kind = true, min(move.kind, moveRetire)
	}
	if copyCount == 0 && partition.AreRemainingBlobsConfirmed(s.placementMap.GetNode) {
		move.copyCount = len(partition.Owners) // A move does not wait for the lost blobs.
	}
	// Without a verified source a retirement or a rebalancing could not end, so it waits for one.
	if isPending && move.copyCount == 0 && move.kind >= moveRetire {
		return
	}
	if isPending {
		s.pending = append(s.pending, move)
	}
}

// listDrainedNodes returns the nodes in the given state that hold no partition.
func (s *placementSummary) listDrainedNodes(state ring.NodeState) []model.NodeID {
	var drained []model.NodeID
	for node := range s.placementMap.Nodes() {
		counts := s.nodes[node.ID]
		if node.State == state && counts.owned+counts.retained == 0 {
			drained = append(drained, node.ID)
		}
	}
	return drained
}

// isSettled reports whether every partition has exactly its planned owners, live and confirmed.
func (s *placementSummary) isSettled() bool {
	hasWork := len(s.pending) > 0 || s.runningVnodes > 0 || len(s.listDrainedNodes(ring.NodeRetiring)) > 0 ||
		s.describeReplicaChange() != nil ||
		(s.groups.counts != nil && s.groups.counts.Incomplete+s.groups.counts.DelayingRetirement > 0)
	return s.plan != nil && !hasWork && s.lowest.CopyCount == s.placementMap.GetReplicaCount()
}
