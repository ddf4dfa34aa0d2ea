package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/recoverylog"
)

const (
	operatorInterval  = 500 * time.Millisecond
	confirmationDelay = 10 * time.Second
)

// allowGroupLoss waits for the first checkpoint. From then on any metadata disks may be lost, and only the stored
// entries are final.
func (s *simulation) allowGroupLoss() {
	s.waitUntil(func() error {
		if !s.oracle.isRecoverable() {
			return errors.New("the recovery log does not lead to a checkpoint")
		}
		return nil
	})
	s.oracle.mayLoseGroup = true
	s.waitUntil(func() error {
		if s.oracle.stored != s.oracle.final {
			return fmt.Errorf("entry %d is not stored", s.oracle.final.id.Index)
		}
		return nil
	})
}

// startRestoreOperator runs a restore whenever no leader takes commits, without knowing why. It is exact, and must
// refuse a group that works, so no time is a wrong one.
func (s *simulation) startRestoreOperator() {
	servedAt, delay := s.now, drawElement(&s.scheduler, 0, time.Second, 3*time.Second)
	s.operator.repeatEvery(operatorInterval, func() {
		members := slices.Clone(s.metaNodes)
		first := members[0].running
		if leader := s.findLeader(); leader != nil && leader.isServing() {
			servedAt = s.now
		} else if s.now > servedAt+delay && first != nil && !first.isRestoring && !first.isFetching {
			first.isRestoring = true
			first.startTask(func() {
				s.writeTrace("restore on %s: %v", first.host.name, first.restoreIndex(members))
				first.isRestoring = false
			})
		}
	})
}

// startGroupFaults adds the faults that destroy any number of metadata disks to those of startFaults.
func (s *simulation) startGroupFaults() {
	s.copyMetaDisks()
	for delay := s.drawDuration(0, faultPeriod/3); s.now+delay < s.faultsEndAt-time.Second; {
		s.scheduleEvent(s.drawDuration(0, delay), nil, s.copyMetaDisks)
		s.scheduleEvent(delay, nil, drawElement(&s.scheduler,
			s.loseMetaDisks, s.loseMetaDisks, s.loseUnstoredEntries, s.loseUnstoredEntries, s.replaceMetaHosts))
		delay += s.drawDuration(0, 2*faultPeriod)
	}
}

// copyMetaDisks lets a later rollback return to the present, even after a restore.
func (s *simulation) copyMetaDisks() {
	for _, node := range s.metaNodes {
		if node.oldDisk == nil || s.drawChance(0.7) {
			node.oldDisk = cloneSyncedData(node.disk)
		}
	}
}

// loseMetaDisks wipes or rolls back each of some or all disks. The gap that a truncated Raft log leaves in the
// recovery log is a documented time without a restore.
func (s *simulation) loseMetaDisks() {
	if !s.oracle.isRecoverable() {
		return
	}
	lossRate, wipeRate := drawElement(&s.scheduler, 0.6, 1, 1), drawElement(&s.scheduler, 0, 0.5, 1)
	cutsAllPower, keepsLostDisks := s.drawChance(0.2), s.drawChance(0.3)
	for _, node := range s.metaNodes {
		if !s.drawChance(lossRate) {
			continue
		}
		s.crashMetaNode(node, true)
		lost := node.disk
		if node.oldDisk == nil || s.drawChance(wipeRate) {
			s.writeTrace("wipe %s", node.name)
			node.disk = vfs.NewCrashableMem()
		} else {
			s.writeTrace("roll back %s", node.name)
			node.disk = cloneSyncedData(node.oldDisk)
		}
		if keepsLostDisks {
			node.oldDisk = lost
		}
	}
	if s.countPath(pathMetaDisksLost); cutsAllPower {
		s.cutAllPower()
	} else if s.drawChance(0.3) {
		// Nobody tells the old disks where the log ends, so they elect a leader.
		s.cutOffClients(min(restartTime+time.Second, max(0, s.faultsEndAt-s.now)))
	}
}

// loseUnstoredEntries first keeps the leader from most data nodes, so that the lost log is ahead of the stored one.
func (s *simulation) loseUnstoredEntries() {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	delay := s.drawDuration(0, time.Second)
	s.recordFault("block the frames of %s for %v", leader.host.name, delay)
	for _, node := range s.dataNodes {
		if s.drawChance(0.7) {
			leader.host.blockedUntil[node.host] = s.now + delay
		}
	}
	s.scheduleEvent(delay, nil, s.loseMetaDisks)
}

// replaceMetaHosts stops the whole group, and gives the operator new hosts. The old ones start again on their intact
// disks once the restored group has stored an entry, and the clients still know their addresses.
func (s *simulation) replaceMetaHosts() {
	if !s.oracle.isRecoverable() || len(s.formerMetaNodes) > 0 {
		return
	}
	s.recordFault("replace the hosts of the metadata group")
	s.formerMetaNodes, s.metaNodes = s.metaNodes, nil
	for _, node := range s.formerMetaNodes {
		node.isKeptStopped = true
		s.stopMetaNode(node, true)
	}
	for range s.memberCount {
		s.addMetaNode()
	}
	s.unreliableMetaNode, s.spareMetaNode = s.metaNodes[0], s.metaNodes[1]
	s.operator.startTask(func() {
		for slices.Contains(s.formerMetaNodes, s.oracle.stored.member) {
			s.operator.sleep(pollInterval)
		}
		s.recordFault("start the former metadata group")
		s.countPath(pathFormerGroupReturned)
		for _, node := range s.formerMetaNodes {
			s.startMetaNode(node)
		}
		s.operator.sleep(faultPeriod)
		s.scheduleEvent(0, nil, func() {
			for _, node := range s.formerMetaNodes {
				s.stopMetaNode(node, false)
			}
		})
	})
}

// reserveTailLoss reports whether a restore stays possible without the node's tail file: each set that a search may
// need keeps a write quorum, and each frame a copy. Without a loss of the group, the operator has 'member confirm'.
func (s *simulation) reserveTailLoss(destroyed *dataNode) bool {
	if !s.oracle.mayLoseGroup {
		return true
	}
	if s.oracle.storedHeader.NewestSegment.Last.Index < s.tailLossIndex {
		return false // Nothing repairs a tail file, so only a segment makes up for the last loss.
	}
	survives := func(node recoverylog.Node) bool {
		return node.Address != destroyed.name && !s.oracle.isLost(node) &&
			s.findDataNode(node.Address).disk.tail == node.Tail && !s.findDataNode(node.Address).disk.isSSDFailed
	}
	for _, header := range s.oracle.lastHeaders {
		isCovered := header.Last.Index <= s.oracle.storedHeader.NewestSegment.Last.Index
		if !isCovered && !header.Nodes.IsSealQuorum(survives) {
			return false // The node may have the only copy of a frame of an earlier set.
		}
	}
	sets := []recoverylog.NodeSet{s.oracle.storedHeader.Nodes, s.oracle.storedHeader.NextNodes}
	for _, node := range s.metaNodes {
		if node.running != nil {
			logNodes, _ := node.running.index.GetLogNodes()
			sets = append(sets, logNodes.Current)
		}
	}
	if slices.ContainsFunc(sets, func(set recoverylog.NodeSet) bool { return lacksQuorum(set, survives) }) {
		return false
	}
	for id := range s.oracle.entries {
		s.tailLossIndex = max(s.tailLossIndex, id.Index)
	}
	return true
}

func lacksQuorum(set recoverylog.NodeSet, survives func(recoverylog.Node) bool) bool {
	return len(set.Nodes) > 0 && (!set.IsWriteQuorum(survives) || !set.IsSealQuorum(survives))
}

// emptyFormerMembers follows the manual for a member whose disk is from before a restore. It answers nothing, but
// it does not rejoin by itself.
func (s *simulation) emptyFormerMembers() {
	leader := s.findLeader()
	if leader == nil || s.now < s.faultsEndAt+confirmationDelay || !leader.isServing() {
		return
	}
	for _, node := range s.metaNodes {
		if m := node.running; m != nil && m.getStatus().IsInitialized &&
			m.getStatus().Witness.Group != leader.getStatus().Witness.Group {
			s.writeTrace("start %s on an empty directory", node.name)
			s.stopMetaNode(node, false)
			node.disk = vfs.NewCrashableMem()
			s.startMetaNode(node)
		}
	}
}

// confirmLostLogNodes runs 'member confirm', but only if the log nodes that are lost for good leave no quorum, and
// the group has had the time to continue by itself.
func (s *simulation) confirmLostLogNodes() {
	if s.losesGroup || s.now < s.faultsEndAt+confirmationDelay {
		return
	}
	survives := func(node recoverylog.Node) bool {
		holder := s.findDataNode(node.Address)
		isUnreadable := holder.running != nil && holder.running.tail.GetStatus().ID == 0
		return !s.oracle.isLost(node) && !holder.disk.wasRolledBack && !isUnreadable
	}
	for _, node := range s.metaNodes {
		m := node.running
		if m == nil || !m.getStatus().IsLeader || m.isServing() {
			continue
		}
		logNodes, _ := m.index.GetLogNodes()
		for _, set := range []recoverylog.NodeSet{logNodes.Former, logNodes.Current} {
			if lacksQuorum(set, survives) {
				m.runAfter(0, func() {
					m.commits.ConfirmLog(func(err error) {
						if s.writeTrace("member confirm: %v", err); err == nil {
							s.countPath(pathLogConfirmed)
						}
					})
				})
				return
			}
		}
	}
}

// resumeCollection follows a 'member confirm' that has recorded a possible loss.
func (s *simulation) resumeCollection() {
	if leader := s.findLeader(); leader != nil && leader.isServing() && !leader.index.GetSettings().CollectionEnabled {
		s.enableCollection()
	}
}
