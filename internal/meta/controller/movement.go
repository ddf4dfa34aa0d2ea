package controller

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/planner"
)

// movementProgress counts the vnodes that were finished since none was outstanding.
type movementProgress struct{ outstandingCount, finishedCount int }

func (p *movementProgress) recordOutstanding(count int) {
	p.finishedCount += max(0, p.outstandingCount-count)
	p.outstandingCount = count
	if count == 0 {
		p.finishedCount = 0
	}
}

func (p *movementProgress) getTotal() int { return p.outstandingCount + p.finishedCount }

// GetMovementVnodes returns the value that model.Settings.MovementVnodes should have.
func (c *Controller) GetMovementVnodes(now time.Time, view View) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshSummary(now, view)
	return c.movement.getTotal()
}

func (s *placementSummary) sumBytes(usage planner.Usage, partitions []model.PartitionID) (total int64) {
	for _, partition := range partitions {
		total += s.getDigest(usage, partition).Bytes
	}
	return total
}

func (c *Controller) describeMovement(state string, fleet fleetReport, usage planner.Usage) statusapi.Movement {
	s := c.summary
	unconfirmedBytes := fleet.copiedBytes - s.placementMap.SumCopiedBytes()
	movement := statusapi.Movement{
		State:         state,
		TotalVnodes:   c.movement.getTotal(),
		PlannedVnodes: s.plannedVnodes, RunningVnodes: s.runningVnodes,
		RepairVnodes: s.repairVnodes, DeferredVnodes: s.deferredVnodes,
		RemainingBytes: s.sumBytes(usage, s.plannedCopies) +
			max(0, s.sumBytes(usage, s.runningCopies)-unconfirmedBytes),
	}
	if state == "blocked" {
		dispatch := c.newStatusDispatcher(fleet, usage)
		dispatch.listMoves(moveRebalance)
		movement.SpaceWaitCount = dispatch.spaceWaitCount
	}
	rate := c.copyRate.getRate()
	if movement.State == "moving" && rate > 0 && movement.RemainingBytes > 0 {
		movement.BytesPerSecond, movement.RemainingSeconds = rate, (movement.RemainingBytes+rate-1)/rate
	}
	return movement
}

// classifyMovement returns statusapi.Movement.State.
func (c *Controller) classifyMovement(
	fleet fleetReport, settings model.Settings, usage planner.Usage, isEven bool,
) string {
	s := c.summary
	switch {
	case s.isSettled() && fleet.isCurrent && isEven:
		return "settled"
	case s.plannedVnodes+s.runningVnodes == 0:
		return "idle"
	case settings.BackgroundPaused:
		return "paused"
	case c.hasAdvancingBackfill(fleet) || c.hasStartableMove(fleet, usage):
		return "moving"
	}
	return "blocked"
}

// hasAdvancingBackfill reports whether a running node has a backfill that is not known to be blocked.
func (c *Controller) hasAdvancingBackfill(fleet fleetReport) bool {
	for node := range c.summary.placementMap.Nodes() {
		backfills := c.summary.nodes[node.ID].backfills
		if node.Health.IsDown || c.isStalled(node.ID) || len(backfills) == 0 {
			continue
		}
		report := fleet.observations[node.ID].report
		if max(report.BlockedCount, len(report.Blockers)) < len(backfills) {
			return true
		}
	}
	return false
}

// hasStartableMove reports whether the dispatcher would start a move.
func (c *Controller) hasStartableMove(fleet fleetReport, usage planner.Usage) bool {
	return len(c.newStatusDispatcher(fleet, usage).listMoves(moveRebalance)) > 0
}

// newStatusDispatcher also works before the first StepPlacement for the summary's nodes.
func (c *Controller) newStatusDispatcher(fleet fleetReport, usage planner.Usage) *dispatcher {
	nodeProgress := slices.Concat(c.progress, make([]progress, len(c.summary.nodes)-len(c.progress)))
	return newDispatcher(c.summary, fleet, nodeProgress, usage)
}

func (c *Controller) isStalled(node model.NodeID) bool {
	return int(node) < len(c.progress) && c.progress[node].isStalled
}
