package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	maxFaultDuration = 4 * time.Second
	maxDataNodeCount = 9
)

// listTransientFaults returns the kinds of faults that destroy no data. Any number of nodes may have them.
func (s *simulation) listTransientFaults() []func() {
	return []func(){
		func() { s.crashMetaNode(s.drawMetaNode(), s.drawChance(0.7)) },
		func() { s.crashDataNode(s.drawDataNode(), s.drawChance(0.7)) },
		s.cutAllPower, s.crashGateway, s.pauseProcess, s.partitionNetwork, s.isolateLeader, s.pauseDataNodes,
		s.stallMetaDisk, s.transferLeadership, s.stallDataDisk, s.armCrashInsideWrite,
	}
}

// listFaults returns the kinds of faults that destroy data only on one metadata node and on N-1 data hosts. A run that
// also loses the whole group rolls back no data disk: nothing can show a rollback of all disks that knew an entry.
func (s *simulation) listFaults() []func() {
	kinds := append(s.listTransientFaults(),
		s.jumpClock, s.changeMembers, s.failNextSync, s.wipeDataDisk, s.flipBits, s.fillDataDisks,
		s.joinDataNode, s.retireDataNode, s.removeDataNode,
	)
	if s.losesGroup {
		return kinds
	}
	return append(kinds, s.wipeMetaDisk, s.rollBackMetaDisk, s.rollBackDataDisk)
}

// startFaults draws a subset of the kinds for this seed, so that some runs repeat a few kinds often.
func (s *simulation) startFaults(kinds []func()) {
	period := faultPeriod
	if s.losesGroup {
		period += faultPeriod / 2 // The load must outlast a restore.
	}
	s.faultsEndAt = s.now + period
	s.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	kinds = kinds[:2+s.random.IntN(len(kinds)-1)]
	maxGap := drawElement(&s.scheduler, 500*time.Millisecond, time.Second, 2*time.Second)
	for delay := s.drawDuration(0, maxGap); delay < period; delay += s.drawDuration(0, maxGap) {
		s.scheduleEvent(delay, nil, drawElement(&s.scheduler, kinds...))
	}
	s.lossRate, s.duplicationRate, s.lateRate = s.drawRate(0.08), s.drawRate(0.05), s.drawRate(0.03)
}

func (s *simulation) drawRequestFaults() {
	s.stallRate, s.oldMapRate, s.partialWriteRate, s.wrongIndexRate = s.drawRate(0.2),
		s.drawRate(0.9), s.drawRate(1), s.drawRate(0.1)
	s.interruptionRate = s.drawRate(0.6)
}

// drawRate returns zero half of the time.
func (s *simulation) drawRate(limit float64) float64 { return max(0, limit*(2*s.random.Float64()-1)) }

func (s *simulation) stopFaults() {
	s.lossRate, s.duplicationRate, s.lateRate, s.faultRates = 0, 0, 0, faultRates{}
	// The leader refuses a client that disagrees with a majority of the members' clocks, so only one stays wrong.
	hasWrongClock := false
	for _, node := range s.metaNodes {
		if hasWrongClock {
			node.clockOffset = 0
		}
		hasWrongClock = hasWrongClock || node.clockOffset != 0
	}
	for _, node := range s.dataNodes {
		if d := node.running; d != nil && (d.store.GetUsage().Failure != nil || d.tail.GetStatus().Failure != nil) {
			s.crashDataNode(node, true)
		} else if d != nil {
			d.injector = faultInjector{}
		}
	}
}

func (s *simulation) recordFault(format string, arguments ...any) {
	s.result.FaultCount++
	s.writeTrace("FAULT "+format, arguments...)
}

// drawFaultDuration favours short faults, and ends every fault soon after the fault period.
func (s *simulation) drawFaultDuration() time.Duration {
	return min(s.drawDuration(0, s.drawDuration(0, maxFaultDuration)+time.Second),
		max(0, s.faultsEndAt-s.now)+time.Second)
}

func (s *simulation) drawMetaNode() *metaNode {
	if leader := s.findLeader(); leader != nil && s.drawChance(0.4) {
		return leader.node
	}
	return drawElement(&s.scheduler, s.metaNodes...)
}

func (s *simulation) drawDataNode() *dataNode { return drawElement(&s.scheduler, s.dataNodes...) }

// drawUnreliableDataNode returns one of the N-1 hosts that may lose data.
func (s *simulation) drawUnreliableDataNode() *dataNode {
	return drawElement(&s.scheduler, s.dataNodes[:s.replicaCount-1]...)
}

func (s *simulation) crashMetaNode(node *metaNode, isPowerLoss bool) {
	s.recordFault("crash %s, power loss %t", node.name, isPowerLoss)
	s.stopMetaNode(node, isPowerLoss)
	s.scheduleEvent(s.drawFaultDuration(), nil, func() {
		if node.running == nil && !node.isKeptStopped {
			s.startMetaNode(node)
		}
	})
}

func (s *simulation) crashDataNode(node *dataNode, isPowerLoss bool) {
	s.recordFault("crash %s, power loss %t", node.name, isPowerLoss)
	s.stopDataNode(node)
	if isPowerLoss {
		node.disk.cutPower(&s.scheduler)
	}
	s.scheduleEvent(s.drawFaultDuration(), nil, func() {
		if node.running == nil && !node.isRemoved {
			s.startDataNode(node)
		}
	})
}

func (s *simulation) cutAllPower() {
	for _, node := range s.metaNodes {
		s.crashMetaNode(node, true)
	}
	for _, node := range s.dataNodes {
		s.crashDataNode(node, true)
	}
}

func (s *simulation) crashGateway() {
	crashed := drawElement(&s.scheduler, s.gateways...)
	s.recordFault("restart %s", crashed.name)
	if crashed.process != nil {
		crashed.process.stopProcess()
	}
	s.startGateway(crashed)
}

func (s *simulation) pauseProcess() {
	if paused := drawElement(&s.scheduler, s.drawMetaNode().host,
		s.drawDataNode().host, s.gateways[0]); paused.process != nil {
		paused.process.pausedUntil = max(paused.process.pausedUntil, s.now+s.drawFaultDuration())
		s.recordFault("pause %s until %v", paused.name, paused.process.pausedUntil)
	}
}

// pauseDataNodes outlasts the failure detection, and often leaves no partition writable.
func (s *simulation) pauseDataNodes() {
	for range 2 {
		if d := s.drawDataNode().running; d != nil {
			d.pausedUntil = max(d.pausedUntil, min(s.now+maxFaultDuration, s.faultsEndAt+time.Second))
			s.recordFault("pause %s until %v", d.host.name, d.pausedUntil)
		}
	}
}

func (s *simulation) partitionNetwork() {
	s.cutOffHosts(slices.DeleteFunc(slices.Clone(s.hosts), func(*host) bool { return s.drawChance(0.7) }))
}

// isolateLeader often leaves a gateway on the leader's side, which invites stale reads.
func (s *simulation) isolateLeader() {
	s.cutOffHosts([]*host{s.drawMetaNode().host, s.gateways[0]}[:1+s.random.IntN(2)])
}

// cutOffHosts blocks the packets from side, to side, or both.
func (s *simulation) cutOffHosts(side []*host) {
	until, direction := s.now+s.drawFaultDuration(), drawElement(&s.scheduler,
		"from", "to", "from and to", "from and to")
	var names []string
	for _, inside := range side {
		names = append(names, inside.name)
		for _, outside := range s.hosts {
			if !slices.Contains(side, outside) && direction != "to" {
				inside.blockedUntil[outside] = until
			}
			if !slices.Contains(side, outside) && direction != "from" {
				outside.blockedUntil[inside] = until
			}
		}
	}
	s.recordFault("block the packets %s %v until %v", direction, names, until)
}

func (s *simulation) jumpClock() {
	const maxOffset = 30 * 24 * time.Hour
	affected := drawElement(&s.scheduler, s.drawMetaNode().host, s.gateways[0])
	affected.clockOffset = s.drawDuration(-maxOffset, maxOffset)
	if affected != s.gateways[0] && affected.clockOffset > 0 {
		s.oracle.wasMemberClockAhead = true
	}
	s.recordFault("set the clock of %s off by %v", affected.name, affected.clockOffset)
}

func (s *simulation) stallMetaDisk() {
	if m := s.drawMetaNode().running; m != nil {
		m.diskStalledUntil = s.now + s.drawFaultDuration()
		s.recordFault("stall the disk of %s until %v", m.host.name, m.diskStalledUntil)
	}
}

func (s *simulation) wipeMetaDisk() {
	node := s.unreliableMetaNode
	s.writeTrace("wipe %s", node.name)
	s.crashMetaNode(node, false)
	node.disk = vfs.NewCrashableMem()
}

// rollBackMetaDisk copies the disk now, and restores an earlier copy later.
func (s *simulation) rollBackMetaDisk() {
	node := s.unreliableMetaNode
	if node.oldDisk == nil || s.drawChance(0.5) {
		node.oldDisk = cloneSyncedData(node.disk)
	}
	s.scheduleEvent(s.drawFaultDuration(), nil, func() {
		s.writeTrace("roll back %s", node.name)
		s.crashMetaNode(node, false)
		node.disk, node.wasRolledBack = cloneSyncedData(node.oldDisk), true
	})
}

func (s *simulation) transferLeadership() {
	if leader := s.findLeader(); leader != nil {
		leader.runAfter(0, func() {
			s.recordFault("transfer the leadership of %s: %v", leader.host.name, leader.core.TransferLeadership(""))
		})
	}
}

// changeMembers adds or removes the spare or the unreliable member. The removal of another one could
// leave the unreliable member as half of the group.
func (s *simulation) changeMembers() {
	node, leader := drawElement(&s.scheduler, s.spareMetaNode, s.unreliableMetaNode), s.findLeader()
	if leader == nil {
		return
	}
	if !leader.hasMember(node) {
		s.recordFault("add %s to the group", node.name)
		leader.addMember(node)
		return
	}
	s.recordFault("remove %s from the group", node.name)
	leader.runAfter(0, func() { leader.core.RemoveMember(node.name, leader.countMemberChange) })
}

func (s *simulation) failNextSync() {
	// On an SSD it makes the tail give up its frames, which only failSSD keeps within the bounds of a restore.
	if d := s.drawDataNode().running; d != nil && (!s.hasLogDirectories || !s.losesGroup) {
		s.recordFault("fail the next fsync of %s", d.host.name)
		d.injector.isNextSyncFailing = true
	}
}

func (s *simulation) stallDataDisk() {
	if d := s.drawDataNode().running; d != nil {
		d.diskStalledUntil = s.now + s.drawFaultDuration()
		s.recordFault("stall the disk of %s until %v", d.host.name, d.diskStalledUntil)
	}
}

func (s *simulation) armCrashInsideWrite() {
	if d := s.drawDataNode().running; d != nil {
		d.injector.writesUntilCrash = 1 + s.random.IntN(12)
	}
}

func (s *simulation) wipeDataDisk() {
	node := s.drawUnreliableDataNode()
	if !s.reserveTailLoss(node) {
		return
	}
	s.writeTrace("wipe %s", node.name)
	s.crashDataNode(node, false)
	node.disk = newDataDisk()
}

func (s *simulation) rollBackDataDisk() {
	node := s.drawUnreliableDataNode()
	disk := node.disk
	if disk.oldFiles == nil || s.drawChance(0.5) {
		disk.oldFiles = cloneSyncedData(disk.files)
	}
	s.scheduleEvent(s.drawFaultDuration(), nil, func() {
		s.writeTrace("roll back %s", node.name)
		s.crashDataNode(node, false)
		disk.files, disk.isRolledBack, disk.wasRolledBack = cloneSyncedData(disk.oldFiles), true, true
	})
}

func (s *simulation) flipBits() {
	node := s.drawUnreliableDataNode()
	for _, id := range slices.SortedFunc(maps.Keys(node.disk.blobs), model.BlobID.Compare) {
		if s.drawChance(0.2) {
			s.recordFault("flip a bit of blob %s on %s", id, node.name)
			node.disk.flipBit(&s.scheduler, id, s.oracle.contents[id])
		}
	}
}

// fillDataDisks fills the disks of one rack, or one disk if there are no racks.
func (s *simulation) fillDataDisks() {
	drawn, until := s.drawDataNode(), s.now+s.drawFaultDuration()
	for _, node := range s.dataNodes {
		if node == drawn || (node.rack != "" && node.rack == drawn.rack) {
			s.recordFault("fill the disk of %s until %v", node.name, until)
			node.fullUntil = until
		}
	}
}

func (s *simulation) addDataNode() {
	node := &dataNode{host: s.addHost(fmt.Sprint("data-", len(s.dataNodes)+1)), disk: newDataDisk()}
	if len(s.racks) > 0 {
		node.rack = s.racks[len(s.dataNodes)%len(s.racks)]
	}
	s.dataNodes = append(s.dataNodes, node)
	s.startDataNode(node)
}

func (s *simulation) joinDataNode() {
	if len(s.dataNodes) < maxDataNodeCount {
		s.recordFault("add a data node")
		s.addDataNode()
	}
}

// reserveSpareNode reports whether N nodes remain if one more leaves, and counts it as gone.
func (s *simulation) reserveSpareNode() bool {
	if len(s.dataNodes)-s.leavingNodeCount <= s.replicaCount+s.spareReplicaCount ||
		(s.hasStripes && s.leavingNodeCount > 0) { // The code leaves room for the loss of one node.
		return false
	}
	s.leavingNodeCount++
	return true
}

func (s *simulation) retireDataNode() {
	record := s.oracle.reference.GetMap().FindNodeByName(s.drawDataNode().name)
	if record == nil || !s.reserveSpareNode() {
		return
	}
	s.recordFault("retire %s", record.Name)
	isCanceled, ids := s.drawChance(0.8), []model.NodeID{record.ID}
	changeMap := func(change ring.Change) {
		s.operator.ObserveState(s.oracle.reference.GetState())
		// The index may refuse the change, and either outcome is valid.
		_, _ = s.operator.Commit(context.Background(), indexcmd.Command{MapChange: &change})
	}
	s.operator.startTask(func() {
		changeMap(ring.Change{Retire: ids})
		// A cancellation races with the erasure of the disk, which needs no floor (I5).
		for ; isCanceled && s.now < s.faultsEndAt; s.operator.sleep(s.drawDuration(0, time.Second)) {
			if node := s.oracle.reference.GetMap().GetNode(record.ID); node != nil && node.State == ring.NodeRetired {
				s.countPath(pathRetirementCanceled)
				changeMap(ring.Change{CancelRetirement: ids})
				return
			}
		}
	})
}

func (s *simulation) removeDataNode() {
	if node := s.drawUnreliableDataNode(); !node.isRemoved && s.reserveTailLoss(node) && s.reserveSpareNode() {
		s.recordFault("remove %s permanently", node.name)
		node.isRemoved = true
		s.stopDataNode(node)
	}
}
