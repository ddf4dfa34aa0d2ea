package simulation

import (
	"context"
	"errors"
	"time"

	"photostore/internal/cluster/indexcmd"
)

// domainFailoverTimeout is below the 1.5 s after which missed heartbeats alone would mark a node as down.
const domainFailoverTimeout = 1200 * time.Millisecond

// runSilentRack stops one of three racks while gateways report racks as silent, rightly or not. Substitutes must
// follow sooner than a timeout of heartbeats could cause them, and no wrong verdict may lose or block anything.
func (s *simulation) runSilentRack() {
	s.replicaCount, s.racks, s.dataNodeCount = 3, []string{"a", "b", "c"}, 6+s.random.IntN(4)
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 20)
	isReporting := true
	var reportRack func()
	reportRack = func() {
		if isReporting {
			s.reportSilentRack()
			s.scheduleEvent(s.drawDuration(0, 20*time.Millisecond), nil, reportRack)
		}
	}
	reportRack()

	lostRack, stoppedAt := s.drawDataNode().rack, s.now
	s.recordFault("pause the rack %s", lostRack)
	for _, node := range s.dataNodes {
		if node.rack == lostRack {
			node.running.pausedUntil = s.now + 2*time.Second
		}
	}
	s.waitAtMost(domainFailoverTimeout, func() error {
		placementMap := s.oracle.reference.GetMap()
		for node := range placementMap.Nodes() {
			if node.Rack == lostRack && !node.Health.IsDown {
				return errors.New("a node of the paused rack is not down")
			}
		}
		if len(placementMap.ListWritablePartitions()) == 0 {
			return errors.New("no partition is writable")
		}
		return nil
	})
	s.writeTrace("substitutes after %v", s.now-stoppedAt)
	s.startLoad()
	s.startFaults(s.listTransientFaults())
	s.runUntil(s.faultsEndAt)
	s.stopFaults()
	s.isLoadRunning, isReporting = false, false
	s.requireConvergence()
}

// reportSilentRack reports a random rack to the leader, and runs Controller.StepFailures beside the leader's loop, as
// controller.Runner does.
func (s *simulation) reportSilentRack() {
	m := s.findLeader()
	if m == nil {
		return
	}
	current := m.leadership
	m.startTask(func() {
		view := m.getView()
		node := view.Map.FindNodeByName(s.drawDataNode().name)
		if m.leadership != current || node == nil {
			return
		}
		current.controller.ReportSilentDomain(view, node.ID)
		now := m.readMonotonicClock().Add(current.clockOffset)
		if change := current.controller.StepFailures(now, view); change != nil {
			// A change that fails is planned again.
			_, _ = current.client.Commit(context.Background(), indexcmd.Command{MapChange: change})
		}
	})
}
