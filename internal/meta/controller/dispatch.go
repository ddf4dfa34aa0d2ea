package controller

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/planner"
)

const (
	// maxMovesPerChange bounds a Raft entry to about 100 KiB.
	maxMovesPerChange = 4096
	// A node's window is the number of vnodes that it may have in flight: as many as add up to
	// windowBytes, counting blobOverheadBytes for each blob, and at least minWindow. Small vnodes
	// therefore do not wait for a heartbeat and two commits each.
	windowBytes       = 256 << 20
	blobOverheadBytes = 32 << 10
	minWindow         = 4
	// stallTimeout without a copied byte or a confirmation frees a node's window for other vnodes,
	// until maxStalledWindows windows are outstanding.
	stallTimeout      = time.Minute
	maxStalledWindows = 4
	// At most maxReturnsPerStep nodes take their vnodes back from substitutes in each StepInterval, so that a zone of
	// 1,000 does not begin all its backfills, connections and confirmations at once.
	maxReturnsPerStep = 8
)

// progress tracks whether a node's backfill advances.
type progress struct {
	copiedBytes   int64
	backfillCount int
	advancedAt    time.Time
	// stalledThrough is the epoch of the last stall. Vnodes assigned up to it are outside the window.
	stalledThrough model.Epoch
	isStalled      bool
}

// trackProgress updates c.progress from the summary and the reports.
func (c *Controller) trackProgress(now time.Time, fleet fleetReport, isPaused bool) {
	c.progress = append(c.progress, make([]progress, len(c.summary.nodes)-len(c.progress))...)
	for node := range c.summary.placementMap.Nodes() {
		state := &c.progress[node.ID]
		copiedBytes := fleet.observations[node.ID].report.CopiedBytes
		backfillCount := len(c.summary.nodes[node.ID].backfills)
		switch {
		case isPaused || state.backfillCount == 0 ||
			backfillCount < state.backfillCount || copiedBytes != state.copiedBytes:
			state.advancedAt, state.isStalled = now, false
		case now.Sub(state.advancedAt) >= stallTimeout:
			state.advancedAt, state.isStalled, state.stalledThrough = now, true, c.summary.placementMap.GetEpoch()
		}
		state.copiedBytes, state.backfillCount = copiedBytes, backfillCount
	}
}

// inFlight counts the vnodes that one node has to backfill. Only total includes stalled ones.
type inFlight struct{ total, active, repairs int }

// dispatcher selects the pending moves that start in one change.
type dispatcher struct {
	*placementSummary
	space  *spaceBudget
	window int
	// inFlight is indexed by node ID.
	inFlight []inFlight
	// isRepairing means that a repair is in flight, which postpones retirement and rebalancing.
	isRepairing bool
	// isOffPlan means that a selected move deviates from the plan.
	isOffPlan bool
	// lacksSpace means that a receiver of the current partition has no room for it. spaceWaitCount counts the
	// partitions that do not move for that reason.
	lacksSpace     bool
	spaceWaitCount int
	// The loads of selector count the vnodes that a node has yet to confirm.
	selector   *ownerSelector
	isFlapping map[model.NodeID]bool
	// isReturning has the nodes that take vnodes back from substitutes in this change, which are at most returnLimit.
	isReturning map[model.NodeID]bool
	returnLimit int
	// isGroupMoving has the stripe groups of which this change moves a slot.
	isGroupMoving map[model.GroupID]bool
}

func newDispatcher(s *placementSummary, fleet fleetReport, nodeProgress []progress, usage planner.Usage) *dispatcher {
	d := &dispatcher{
		placementSummary: s,
		space:            newSpaceBudget(s, fleet, usage),
		window:           s.placementMap.GetPartitionCount(),
		inFlight:         make([]inFlight, len(s.nodes)),
		selector:         newOwnerSelector(s.placementMap),
		isFlapping:       fleet.isFlapping,
		isReturning:      map[model.NodeID]bool{},
		returnLimit:      maxReturnsPerStep,
		isGroupMoving:    map[model.GroupID]bool{},
	}
	if cost := fleet.blobBytes + fleet.blobCount*blobOverheadBytes; cost > 0 {
		vnodeCount := int64(s.placementMap.GetPartitionCount() * s.placementMap.GetReplicaCount())
		vnodeCount += int64(s.placementMap.GetGroupCount() * model.MaxSlotCount)
		d.window = max(minWindow, int(windowBytes*vnodeCount/cost))
	}
	for node := range s.placementMap.Nodes() {
		d.selector.loads[node.ID] = s.nodes[node.ID].unconfirmed
		counts := &d.inFlight[node.ID]
		for _, running := range s.nodes[node.ID].backfills {
			if running.lacksSource {
				continue
			}
			counts.total++
			if running.since <= nodeProgress[node.ID].stalledThrough {
				continue
			}
			counts.active++
			if running.isReplacement {
				counts.repairs++
				d.isRepairing = d.isRepairing || node.CanStore()
			}
		}
	}
	return d
}

// listMoves returns the moves to start, most urgent first. lastKind is the least urgent kind allowed.
func (d *dispatcher) listMoves(lastKind moveKind) []ring.Move {
	var moves []ring.Move
	for _, pending := range d.pending {
		isPostponed := pending.kind > lastKind || (pending.kind >= moveRetire && d.isRepairing)
		if len(moves) == maxMovesPerChange || (isPostponed && d.underSpreadCount == 0) {
			break
		}
		if isPostponed && !d.isSpreadRestorableWithoutCopy(pending.partition) {
			continue
		}
		if pending.kind == moveRestore && !d.admitReturn(pending.partition) {
			continue
		}
		if claims := d.selectClaims(pending); claims != nil {
			moves = append(moves, newMove(pending.partition, claims))
			d.isRepairing = d.isRepairing || (pending.kind == moveRepair && pending.copyCount > 0)
		}
	}
	return moves
}

// admitReturn reports whether the nodes for which the partition has substitutes may take it back in this change.
func (d *dispatcher) admitReturn(partition *ring.Partition) bool {
	for _, owner := range partition.Owners {
		id := owner.SubstituteFor
		if id == 0 || d.isReturning[id] || !d.placementMap.GetNode(id).CanStore() {
			continue
		}
		if d.isFlapping[id] || len(d.isReturning) >= d.returnLimit {
			return false
		}
		d.isReturning[id] = true
	}
	return true
}

// isSpreadRestorableWithoutCopy reports whether the partition has no blobs, and owners that share more failure domains
// than the planned ones. A substitute in such a partition is confirmed at once, so only the plan replaces it again.
func (d *dispatcher) isSpreadRestorableWithoutCopy(partition *ring.Partition) bool {
	return !partition.ID.IsSlot() && d.space.estimateDiskBytes(partition.ID) == 0 &&
		d.countOverlaps(d.listPlannedClaims(partition)) < d.countOverlaps(listCurrentClaims(d.placementMap, partition))
}

func (d *dispatcher) listPlannedClaims(partition *ring.Partition) []ring.Claim {
	claims := make([]ring.Claim, len(d.plan.GetOwners(partition.ID)))
	for position, id := range d.plan.GetOwners(partition.ID) {
		claims[position].Node = id
	}
	return claims
}

// selectClaims returns the partition's next owners and reserves their windows and space, or returns nil.
func (d *dispatcher) selectClaims(pending pendingMove) (claims []ring.Claim) {
	d.lacksSpace = false
	if pending.partition.ID.IsSlot() {
		claims = d.selectSlotClaims(pending)
	} else if claims = d.selectPreferredClaims(pending); claims == nil && d.lacksSpace &&
		(pending.kind == moveRepair || pending.kind == moveRetire) {
		claims = d.selectClaimsWithinSpace(pending)
	}
	if claims == nil && d.lacksSpace {
		d.spaceWaitCount++
	}
	return claims
}

// selectPreferredClaims prefers the planned owners. While one of those is busy or cannot store blobs, it takes a
// single step toward them, and a repair may go to a node outside the plan.
func (d *dispatcher) selectPreferredClaims(pending pendingMove) []ring.Claim {
	partition := pending.partition
	if d.isRepairBlocked(partition, pending.copyCount) {
		mustReplace := func(node *ring.Node) bool { return node.NeedsRepair() || isFullReceiver(partition, node) }
		if claims := d.selector.replaceOwners(partition, mustReplace); d.reserveMove(pending, claims) {
			d.isOffPlan = true
			return claims
		}
	} else if d.isRetirementBlocked(partition) {
		claims := d.selector.replaceOwners(partition,
			func(node *ring.Node) bool { return !node.IsMember() || isFullReceiver(partition, node) })
		keepsSpread := d.countOverlaps(claims) <= d.countOverlaps(listCurrentClaims(d.placementMap, partition))
		if keepsSpread && d.reserveMove(pending, claims) {
			d.isOffPlan = true
			return claims
		}
	}
	plannedIDs, planned := d.plan.GetOwners(partition.ID), d.listPlannedClaims(partition)
	if len(partition.Owners) > len(planned) {
		claims := d.replaceStoppedClaims(partition, planned)
		if claims == nil {
			return nil
		} else if !slices.Equal(claims, planned) && d.reserveWindows(pending, claims) {
			d.isOffPlan = true
			return claims
		}
	}
	isAvailable := true
	for _, id := range plannedIDs {
		isAvailable = isAvailable && (partition.FindOwner(id) != nil || d.placementMap.GetNode(id).CanStore())
	}
	if isAvailable && d.reserveMove(pending, planned) {
		return planned
	}
	for position, owner := range partition.Owners[:min(len(partition.Owners), len(plannedIDs))] {
		incoming := d.placementMap.GetNode(plannedIDs[position])
		isUrgent := pending.kind != moveRepair || d.placementMap.GetNode(owner.Node).NeedsRepair()
		isLeaving := !slices.Contains(plannedIDs, owner.Node)
		canEnter := partition.FindOwner(incoming.ID) == nil && incoming.CanStore()
		if !isUrgent || !isLeaving || !canEnter {
			continue
		}
		claims := listCurrentClaims(d.placementMap, partition)
		overlapLimit := max(d.countOverlaps(claims), d.countOverlaps(planned))
		if d.deferredVnodes > 0 && owner.SubstituteFor == 0 && d.placementMap.GetNode(owner.Node).IsMember() {
			overlapLimit = d.countOverlaps(claims) - 1 // A step that only rebalances waits like any such move.
		}
		claims[position] = planned[position]
		if d.countOverlaps(claims) <= overlapLimit && d.reserveMove(pending, claims) {
			return claims
		}
	}
	if isAvailable {
		return nil
	}
	claims := d.selectOffPlanClaims(pending, plannedIDs)
	if claims == nil || !d.reserveMove(pending, claims) {
		return nil
	}
	d.isOffPlan = true
	return claims
}

// selectOffPlanClaims returns owners for a partition whose planned ones cannot all store blobs, or nil.
// A repair takes any node. A retirement waits for a node that is down, but goes around one that is
// full if the spread does not suffer.
func (d *dispatcher) selectOffPlanClaims(pending pendingMove, plannedIDs []model.NodeID) []ring.Claim {
	partition := pending.partition
	if pending.kind == moveRepair {
		return d.selector.replaceOwners(partition, (*ring.Node).NeedsRepair)
	}
	isRetiring := func(node *ring.Node) bool { return node.State == ring.NodeRetiring }
	hasRetiringOwner := slices.ContainsFunc(partition.Owners, func(owner ring.Owner) bool {
		return isRetiring(d.placementMap.GetNode(owner.Node))
	})
	isFull := func(id model.NodeID) bool { return d.placementMap.GetNode(id).Health.IsFull }
	if !hasRetiringOwner || !slices.ContainsFunc(plannedIDs, isFull) {
		return nil
	}
	claims := d.selector.replaceOwners(partition, func(node *ring.Node) bool { return !node.IsMember() })
	if d.countOverlaps(claims) > d.countOverlaps(listCurrentClaims(d.placementMap, partition)) {
		return nil
	}
	return claims
}

// countOverlaps returns the number of failure domains that pairs of the claims have in common.
func (d *dispatcher) countOverlaps(claims []ring.Claim) int {
	count := 0
	for position, claim := range claims {
		for _, other := range claims[:position] {
			otherPath := d.placementMap.GetDomainPath(other.Node)
			count += d.placementMap.GetDomainPath(claim.Node).CountSharedLevels(otherPath)
		}
	}
	return count
}

// reserveWindows reports whether the claims change something and every node that they give work
// has room for it in its window, and if so counts the work. A repair competes only with other repairs.
//
// A partition without a verified copy takes no room there: its backfill may never end, and must not
// keep the partitions that have a source from being repaired.
func (d *dispatcher) reserveWindows(pending pendingMove, claims []ring.Claim) bool {
	var receivers []ring.Claim
	isThrottled := pending.kind != moveRestore && pending.copyCount > 0
	for _, claim := range claims {
		owner := pending.partition.FindOwner(claim.Node)
		if owner != nil && owner.SubstituteFor == claim.SubstituteFor {
			continue
		}
		counts := &d.inFlight[claim.Node]
		used := counts.active
		if pending.kind == moveRepair {
			used = counts.repairs
		}
		if isThrottled && (used >= d.window || counts.total-counts.active >= maxStalledWindows*d.window) {
			return false
		}
		receivers = append(receivers, claim)
	}
	for _, claim := range receivers {
		if beginsCopy(pending.partition, claim) {
			d.space.chargeCopy(pending.partition.ID, claim.Node)
		}
		if counts := &d.inFlight[claim.Node]; pending.copyCount > 0 {
			counts.total++
			counts.active++
			if pending.kind == moveRepair {
				counts.repairs++
			}
		}
	}
	return len(receivers) > 0 || len(claims) < len(pending.partition.Owners)
}
