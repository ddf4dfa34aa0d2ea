package controller

import (
	"slices"
	"time"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
)

// Gateways avoid slow and absent nodes, and clients delete unevenly, so the bytes drift from the plan.
// Steering corrects that without copying, and is always at work. A deviation beyond planner.MaxDeviation
// shows that it was too weak, and a new plan follows unless the uploads are fast enough to close the gap
// within steeringTimeout, as in a cluster that is still nearly empty. It also waits that long while the gap
// widens: gateways are then avoiding slow nodes, and moves would leave fewer partitions without one.
const (
	measurementInterval = wire.GatewayHeartbeatInterval
	steeringTimeout     = 30 * time.Second
)

// driftMeasurement is the last comparison of the index's bytes with a plan.
type driftMeasurement struct {
	takenAt    time.Time
	plan       *planner.Plan
	totalBytes int64
	// gap is in proportion to the bytes by which the worst member differs from its share.
	gap float64
	// steeringDeadline is zero unless a new plan is due.
	steeringDeadline time.Time
}

// GetWriteWeights returns the weights by which gateways draw partitions, or nil. It never waits for planning.
func (c *Controller) GetWriteWeights() ring.WriteWeights {
	if weights := c.writeWeights.Load(); weights != nil {
		return *weights
	}
	return nil
}

// correctDrift updates the write weights, and replaces the plan if steering does not suffice.
func (c *Controller) correctDrift(now time.Time, view View) {
	previous, placementMap, plan := c.drift, c.summary.placementMap, c.summary.plan
	if plan == nil || now.Sub(previous.takenAt) < measurementInterval {
		return
	}
	c.correctGroupDrift(view)
	usage := view.ReadUsage()
	balance := plan.MeasureBalance(placementMap, usage)
	c.drift = driftMeasurement{takenAt: now, plan: plan, totalBytes: balance.TotalBytes}
	c.drift.gap = balance.Drift * float64(balance.TotalBytes)
	if plan != previous.plan || balance.TotalBytes != previous.totalBytes {
		c.writeWeights.Store(new(plan.ComputeWriteWeights(balance)))
	}
	// The drift of an outage is corrected once, when the member has returned or is dead.
	if balance.Drift == 0 || slices.ContainsFunc(planner.ListMembers(placementMap), isDown) {
		return
	}
	c.drift.steeringDeadline = previous.steeringDeadline
	if previous.steeringDeadline.IsZero() {
		c.drift.steeringDeadline = now.Add(steeringTimeout)
	}
	if c.drift.gap > previous.gap && now.Before(c.drift.steeringDeadline) {
		return
	}
	growth := float64(balance.TotalBytes-previous.totalBytes) / float64(balance.TotalBytes)
	expectedGrowth := max(0, growth) * c.drift.steeringDeadline.Sub(now).Seconds() / now.Sub(previous.takenAt).Seconds()
	if balance.Drift-planner.MaxWriteBias*expectedGrowth > planner.MaxDeviation {
		c.drift.steeringDeadline = time.Time{}
		groups := c.summary.groups
		c.setSummary(placementMap, planner.ComputePlan(placementMap, usage), groups.plan, groups.usage)
	}
}

// correctGroupDrift updates the sizes of the slots, and replaces their plan if a member is too far from its share,
// or if a retirement no longer waits for their stripes.
func (c *Controller) correctGroupDrift(view View) {
	s := c.summary
	if s.groups.plan == nil {
		return
	}
	usage := s.groups.usage
	copy(usage, view.ReadGroupUsage())
	hasDrift := s.measureGroupBalance().Drift > 0 && !slices.ContainsFunc(planner.ListMembers(s.placementMap), isDown)
	if hasDrift || s.groups.plan.HasOutdatedRetention(s.placementMap, usage) {
		c.setSummary(s.placementMap, s.plan, planner.ComputeSlotPlan(s.placementMap, usage), usage)
	}
}

func isDown(node *ring.Node) bool { return node.Health.IsDown }
