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
	// moveRepair replaces an owner for which needsRepair holds, or starts the backfill of a substitute for one.
	moveRepair moveKind = iota
	// moveRestore gives a partition its first owners, or returns it from a substitute. It copies
	// only what was written in between, and is not throttled.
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
	since model.Epoch
	// isReplacement means that it replaces a node for which needsRepair holds.
	isReplacement bool
}

// needsRepair reports whether the node is down and not expected back.
func needsRepair(node *ring.Node) bool { return node.Health.IsDown && !node.IsMember() }

// nodeCounts are one node's vnodes.
type nodeCounts struct {
	owned, retained, unconfirmed int
	backfills                    []backfill
}

// survey is the result of one pass over a map and its plan.
type survey struct {
	placement *ring.Map
	plan      *planner.Plan
	// nodes is indexed by node ID.
	nodes []nodeCounts
	// pending is sorted by kind and then by fewest copies.
	pending       []pendingMove
	byCopyCount   []int
	writableCount int

	plannedVnodes, runningVnodes, repairVnodes, deferredVnodes int
	// copyingVnodes are the running vnodes whose data is new to their owner.
	copyingVnodes int
}

func newSurvey(placement *ring.Map, plan *planner.Plan) *survey {
	s := &survey{placement: placement, plan: plan, nodes: make([]nodeCounts, placement.MaxNodeID()+1), byCopyCount: make([]int, placement.ReplicaCount()+1)}
	for partition := range placement.Partitions() {
		s.countHolders(partition)
		copyCount := countLiveCopies(placement, partition)
		s.byCopyCount[copyCount]++
		if placement.GetWritability(partition) != ring.Unwritable {
			s.writableCount++
		}
		if plan != nil {
			s.compareWithPlan(partition, copyCount)
		}
	}
	slices.SortStableFunc(s.pending, func(a, b pendingMove) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.copyCount, b.copyCount))
	})
	return s
}

// countLiveCopies returns a lower bound on the live copies of every blob in the partition.
// During a move each blob has N copies among the owners and former owners together (promise P5).
func countLiveCopies(placement *ring.Map, partition *ring.Partition) int {
	if len(partition.Owners) == 0 {
		return placement.ReplicaCount() // It has never taken a write, so no blob lacks a copy.
	}
	verifiedCount := placement.CountVerifiedCopies(partition)
	if len(partition.FormerOwners) == 0 {
		return verifiedCount
	}
	count := placement.ReplicaCount() - placement.CountDownHolders(partition)
	for _, owner := range partition.Owners {
		if isRevoked := owner.Confirmed != 0 && !placement.IsConfirmed(owner); isRevoked {
			count--
		}
	}
	return max(count, verifiedCount)
}

func (s *survey) countHolders(partition *ring.Partition) {
	isReplacement := false
	for _, id := range partition.FormerOwners {
		s.nodes[id].retained++
		isReplacement = isReplacement || needsRepair(s.placement.GetNode(id))
	}
	for _, owner := range partition.Owners {
		counts := &s.nodes[owner.Node]
		counts.owned++
		if s.placement.IsConfirmed(owner) {
			continue
		}
		counts.unconfirmed++
		if owner.SubstituteFor != 0 {
			s.deferredVnodes++
			continue
		}
		counts.backfills = append(counts.backfills, backfill{since: owner.Since, isReplacement: isReplacement})
		s.runningVnodes++
		if isReplacement || len(partition.FormerOwners) == 0 {
			s.repairVnodes++
		}
		if len(partition.FormerOwners) > 0 {
			s.copyingVnodes++
		}
	}
}

// isStillDeferred reports whether the owner substitutes for a node that is still expected back.
func isStillDeferred(placement *ring.Map, owner ring.Owner) bool {
	return owner.SubstituteFor != 0 && placement.GetNode(owner.SubstituteFor).IsMember()
}

func (s *survey) compareWithPlan(partition *ring.Partition, copyCount int) {
	planned := s.plan.GetOwners(partition.ID)
	move := pendingMove{partition: partition, kind: moveRebalance, copyCount: copyCount}
	isPending := len(partition.Owners) == 0
	if isPending {
		move.kind = moveRestore
		s.plannedVnodes += len(planned)
	}
	for _, owner := range partition.Owners {
		if owner.SubstituteFor == 0 && slices.Contains(planned, owner.Node) {
			continue
		}
		isPending = true
		if owner.SubstituteFor == 0 {
			s.plannedVnodes++
		}
		switch node := s.placement.GetNode(owner.Node); {
		case needsRepair(node) || owner.SubstituteFor != 0 && !isStillDeferred(s.placement, owner):
			move.kind = moveRepair
			s.repairVnodes++
		case owner.SubstituteFor != 0:
			move.kind = min(move.kind, moveRestore)
		case node.State == ring.NodeRetiring:
			move.kind = min(move.kind, moveRetire)
		}
	}
	if isPending {
		s.pending = append(s.pending, move)
	}
}

// listDrainedNodes returns the nodes in the given state that hold no partition.
func (s *survey) listDrainedNodes(state ring.NodeState) []model.NodeID {
	var drained []model.NodeID
	for node := range s.placement.Nodes() {
		if counts := s.nodes[node.ID]; node.State == state && counts.owned+counts.retained == 0 {
			drained = append(drained, node.ID)
		}
	}
	return drained
}

// isSettled reports whether every partition has exactly its planned owners, live and confirmed.
func (s *survey) isSettled() bool {
	return s.plan != nil && len(s.pending) == 0 && s.runningVnodes == 0 &&
		s.byCopyCount[s.placement.ReplicaCount()] == s.placement.PartitionCount() && len(s.listDrainedNodes(ring.NodeRetiring)) == 0
}
