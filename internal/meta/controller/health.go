package controller

import (
	"cmp"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// An outage begins when a node goes down or restarts, and ends when the node is stable. The repair
// delay runs from its beginning, so a node that returns only to fail again does not reset it.
//
// Example, with a delay of 10 min: a node crashes every 5 s from 12:00 on. At 12:10 it is dead and its
// partitions are repaired, although it is up at times. At 13:00 it is fixed; at 13:01 it gets a new share.

const (
	// stablePeriod is the uptime after which a node that has confirmed its partitions is stable.
	stablePeriod = time.Minute
	// flapHoldTime is the uptime for which a node counts as flapping, from its second return in one outage on. Its
	// substitutes stay meanwhile, so that its next failure delays no upload and changes no owner.
	flapHoldTime = 10 * time.Second
)

// assessHealth returns the health that the map should show for the node. The caller holds the mutex.
func (d *failureDetector) assessHealth(now time.Time, node *ring.Node, view View) ring.Health {
	clusterTime, current := now.Add(view.ClusterTimeOffset), *node
	// A step of the cluster time changes the length of no outage.
	if startedAt, isKnown := d.outageStarts[node.ID]; isKnown && node.Health.DownSince != 0 {
		downSince := clusterTime.Add(-now.Sub(startedAt))
		if downSince.Sub(time.UnixMilli(node.Health.DownSince)).Abs() > model.ClockTolerance {
			current.Health.DownSince = downSince.UnixMilli()
		}
	}
	health := d.assessObservation(clusterTime, &current, view)
	if health.DownSince == 0 {
		delete(d.outageStarts, node.ID)
	} else {
		d.outageStarts[node.ID] = now.Add(time.UnixMilli(health.DownSince).Sub(clusterTime))
	}
	if node.IsInMaintenance(clusterTime) && !health.HasFailedDisk {
		health.IsDead = health.IsDead && node.Health.IsDead
	}
	return health
}

// assessObservation takes the cluster time, because the next leader's own clock may differ from this one's.
func (d *failureDetector) assessObservation(now time.Time, node *ring.Node, view View) ring.Health {
	seen := d.observations[node.ID]
	switch {
	case seen.isInSilentDomain || d.clock-seen.receivedAt > missedHeartbeatLimit*d.interval:
		return assessSilentNode(now, node.Health, view.Settings.RepairDelay)
	case seen.incarnation != node.Incarnation:
		return node.Health
	case seen.report.DiskError != "":
		downSince := cmp.Or(node.Health.DownSince, now.UnixMilli())
		return ring.Health{
			IsDown: true, IsDead: true, DownSince: downSince, ReturnCount: node.Health.ReturnCount,
			HasFailedDisk: true,
		}
	case seen.report.IsHung:
		return assessSilentNode(now, node.Health, view.Settings.RepairDelay)
	}
	health := d.assessRunningNode(now, node, view)
	health.IsFull, health.IsSlow = seen.report.IsFull, seen.report.IsSlow
	return health
}

func assessSilentNode(now time.Time, health ring.Health, repairDelay time.Duration) ring.Health {
	health.IsDown, health.IsFull, health.IsSlow, health.HasFailedDisk = true, false, false, false
	// A wall clock that jumped backward must not postpone the repair.
	if health.DownSince == 0 || time.UnixMilli(health.DownSince).After(now.Add(repairDelay)) {
		health.DownSince = now.UnixMilli()
	}
	health.IsDead = health.IsDead || now.Sub(time.UnixMilli(health.DownSince)) >= repairDelay
	return health
}

// computeTimeUntilRepair returns when assessHealth calls the node dead, if it is silent from clusterTime on.
func computeTimeUntilRepair(node *ring.Node, clusterTime time.Time, repairDelay time.Duration) time.Duration {
	remaining := repairDelay
	if node.Health.DownSince != 0 {
		remaining = max(0, time.UnixMilli(node.Health.DownSince).Add(repairDelay).Sub(clusterTime))
	}
	if node.IsInMaintenance(clusterTime) {
		remaining = max(remaining, time.UnixMilli(node.MaintenanceUntil).Sub(clusterTime))
	}
	return remaining
}

func (d *failureDetector) assessRunningNode(now time.Time, node *ring.Node, view View) ring.Health {
	health, repairDelay := node.Health, view.Settings.RepairDelay
	if health.IsDown {
		return health.RecordReturn(view.State.Format)
	}
	uptime := d.clock - d.upSince[node.ID]
	if health.ReturnCount == 0 || uptime >= repairDelay || (uptime >= stablePeriod && d.isVerified(node.ID)) {
		return ring.Health{}
	}
	// A node that restarts within the detection window is never seen as down.
	health.DownSince = cmp.Or(health.DownSince, now.UnixMilli())
	hasFailedAfterDelay := now.Add(-uptime).Sub(time.UnixMilli(health.DownSince)) >= repairDelay
	health.IsDead = health.IsDead || (health.IsCrashLooping() && hasFailedAfterDelay)
	return health
}

func (d *failureDetector) isFlapping(node *ring.Node) bool {
	return node.Health.ReturnCount > 1 && d.clock-d.upSince[node.ID] < flapHoldTime
}

// isVerified reports whether the node has confirmed every partition that it has to.
func (d *failureDetector) isVerified(node model.NodeID) bool {
	for id := range d.heldPartitions[node] {
		owner := d.placementMap.GetPartition(id).FindOwner(node)
		if owner != nil && owner.SubstituteFor == 0 && !d.placementMap.IsConfirmed(*owner) {
			return false
		}
	}
	return true
}
