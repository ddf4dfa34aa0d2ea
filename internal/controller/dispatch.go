package controller

import (
	"slices"
	"time"

	"photostore/internal/model"
	"photostore/internal/ring"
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

// trackProgress updates c.progress from the survey and the reports.
func (c *Controller) trackProgress(now time.Time, fleet fleetReport, isPaused bool) {
	c.progress = append(c.progress, make([]progress, len(c.survey.nodes)-len(c.progress))...)
	for node := range c.survey.placement.Nodes() {
		state := &c.progress[node.ID]
		copiedBytes, backfillCount := fleet.observations[node.ID].report.CopiedBytes, len(c.survey.nodes[node.ID].backfills)
		switch {
		case isPaused || state.backfillCount == 0 || backfillCount < state.backfillCount || copiedBytes != state.copiedBytes:
			state.advancedAt, state.isStalled = now, false
		case now.Sub(state.advancedAt) >= stallTimeout:
			state.advancedAt, state.isStalled, state.stalledThrough = now, true, c.survey.placement.Epoch()
		}
		state.copiedBytes, state.backfillCount = copiedBytes, backfillCount
	}
}

// inFlight counts the vnodes that one node has to backfill. Only total includes stalled ones.
type inFlight struct{ total, active, repairs int }

// dispatcher selects the pending moves that start in one change.
type dispatcher struct {
	*survey
	window int
	// inFlight is indexed by node ID.
	inFlight []inFlight
	// isRepairing means that a repair is in flight, which postpones retirement and rebalancing.
	isRepairing bool
	// isOffPlan means that a selected move deviates from the plan.
	isOffPlan bool
	selector  *ownerSelector
}

func newDispatcher(s *survey, fleet fleetReport, nodeProgress []progress) *dispatcher {
	d := &dispatcher{survey: s, window: s.placement.PartitionCount(), inFlight: make([]inFlight, len(s.nodes)), selector: newOwnerSelector(s)}
	if cost := fleet.blobBytes + fleet.blobCount*blobOverheadBytes; cost > 0 {
		vnodeCount := int64(s.placement.PartitionCount() * s.placement.ReplicaCount())
		d.window = max(minWindow, int(windowBytes*vnodeCount/cost))
	}
	for node := range s.placement.Nodes() {
		counts := &d.inFlight[node.ID]
		for _, running := range s.nodes[node.ID].backfills {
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
		if len(moves) == maxMovesPerChange || pending.kind > lastKind || pending.kind >= moveRetire && d.isRepairing {
			break
		}
		move, isPossible := d.buildMove(pending)
		if isPossible && d.reserveWindows(pending, move) {
			moves = append(moves, move)
			d.isRepairing = d.isRepairing || pending.kind == moveRepair
		}
	}
	return moves
}

// buildMove returns the move to the planned owners. If one of the new ones cannot store blobs now,
// a repair goes to another node, and any other move waits.
func (d *dispatcher) buildMove(pending pendingMove) (move ring.Move, isPossible bool) {
	partition := pending.partition
	planned := d.plan.GetOwners(partition.ID)
	isUnavailable := func(id model.NodeID) bool {
		return partition.FindOwner(id) == nil && !d.placement.GetNode(id).CanStore()
	}
	if !slices.ContainsFunc(planned, isUnavailable) {
		move = ring.Move{Partition: partition.ID, ChangedEpoch: partition.ChangedEpoch, Owners: make([]ring.Claim, len(planned))}
		for position, id := range planned {
			move.Owners[position].Node = id
		}
		return move, true
	}
	if pending.kind != moveRepair {
		return ring.Move{}, false
	}
	return d.selector.replaceOwners(partition, needsRepair)
}

// reserveWindows reports whether every node that the move gives work has room for it, and if so
// counts the work. A repair competes only with other repairs.
func (d *dispatcher) reserveWindows(pending pendingMove, move ring.Move) bool {
	var receivers []*inFlight
	for _, claim := range move.Owners {
		if owner := pending.partition.FindOwner(claim.Node); owner != nil && owner.SubstituteFor == claim.SubstituteFor {
			continue
		}
		counts := &d.inFlight[claim.Node]
		used := counts.active
		if pending.kind == moveRepair {
			used = counts.repairs
		}
		if pending.kind != moveRestore && (used >= d.window || counts.total-counts.active >= maxStalledWindows*d.window) {
			return false
		}
		receivers = append(receivers, counts)
	}
	for _, counts := range receivers {
		counts.total++
		counts.active++
		if pending.kind == moveRepair {
			counts.repairs++
		}
	}
	planned := d.plan.GetOwners(move.Partition)
	d.isOffPlan = d.isOffPlan || slices.ContainsFunc(move.Owners, func(claim ring.Claim) bool { return !slices.Contains(planned, claim.Node) })
	return true
}
