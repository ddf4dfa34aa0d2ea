package simulation

import (
	"math"
	"time"
)

// evacuationTimeout is far below the time after which an operator would act.
const evacuationTimeout = 10 * time.Second

// failSSD fails every request to a log directory for a while, or for good. It then returns with its old files.
func (s *simulation) failSSD() {
	node := s.drawDataNode()
	if node.disk.isSSDFailed || node.isRemoved || !s.reserveTailLoss(node) {
		return
	}
	s.recordFault("fail the SSD of %s", node.name)
	disk := node.disk
	if disk.isSSDFailed = true; s.drawChance(0.7) {
		s.scheduleEvent(s.drawFaultDuration(), nil, func() { disk.isSSDFailed = false })
	}
}

// runFaultsWithSSDs is a run of TestSeeds in which every data node has a log directory.
func (s *simulation) runFaultsWithSSDs() {
	s.hasLogDirectories = true
	s.runRandomFaults()
}

// runFailedSSDs: any number of SSDs fail at once, under running nodes or while those are down, and the cluster must
// serve without an operator. The SSDs then return with their old files, and all nodes start after a power loss.
func (s *simulation) runFailedSSDs() {
	s.hasLogDirectories, s.settings.RepairDelay = true, math.MaxInt32*time.Second
	s.formCluster()
	s.startAudits()
	s.runLoad(time.Second)
	failureRate, restartsNodes := drawElement(&s.scheduler, 0.5, 1), s.drawChance(0.5)
	for _, node := range s.dataNodes {
		if node.disk.isSSDFailed = s.drawChance(failureRate); node.disk.isSSDFailed && restartsNodes {
			s.crashDataNode(node, true)
		}
	}
	if !restartsNodes && s.drawChance(0.5) {
		for _, node := range s.metaNodes {
			s.crashMetaNode(node, true)
		}
	}
	failedAt := s.now
	s.putObjects(0, 1)
	requireState(s.now-failedAt < evacuationTimeout, "the cluster takes writes soon after the SSDs have failed")
	s.runLoad(time.Second)
	s.waitUntil(s.checkSettled)

	for _, node := range s.dataNodes {
		node.disk.isSSDFailed = node.disk.isSSDFailed && s.drawChance(0.3)
	}
	s.cutAllPower()
	s.putObjects(0, 1)
	s.requireConvergence()
	requireState(s.result.PathCounts[pathLogConfirmed] == 0, "no operator confirms the log")
}
