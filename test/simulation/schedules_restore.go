package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// runRestoreOnStalledDisk: the member that restores the index still has its former log, and its disk delays the
// deletion of that. The new group's log must not be written before.
func (s *simulation) runRestoreOnStalledDisk() {
	s.memberCount = 3
	s.formRecoverableCluster()
	for _, node := range s.metaNodes[1:] {
		s.replaceMetaDisk(node, vfs.NewCrashableMem())
		s.startMetaNode(node)
	}
	s.runUntil(s.now + restartTime)
	s.metaNodes[0].discardDelay = restartTime
	s.startRestoreOperator()
	s.runUntil(s.now + 2*restartTime)
	s.requireConvergence()
	requireState(s.result.PathCounts[pathRestored] == 1, "one restore completes")
}

// runFormerGroupConfirmsCache: an access key is revoked, and every member returns to a disk from before that. They
// reach only each other and a gateway whose PUT awaits the confirmation of its
// cached key. No answer of theirs may give it.
func (s *simulation) runFormerGroupConfirmsCache() {
	s.memberCount = 3
	s.formRecoverableCluster()
	requireSuccess(s.commitAsOperator(indexcmd.Command{
		CreateAccessKey: &model.AccessKey{ID: temporaryKeyID, Secret: "secret"},
	}), "create the access key")
	s.runUntil(s.now + time.Second)
	var oldDisks []*vfs.MemFS
	for _, node := range s.metaNodes {
		oldDisks = append(oldDisks, copyMetaDisk(node))
	}
	stale := newGateway(s.startProcess(s.gateways[0]))
	s.runTask(stale.process, func() (err error) {
		for range 2 { // The first lookup fills the cache, and the second is a quorum read.
			_, err = stale.lookUpObject(temporaryKeyID, formatKey(0))
		}
		return err
	})
	requireSuccess(s.commitAsOperator(indexcmd.Command{RevokeAccessKey: new(temporaryKeyID)}), "revoke the access key")

	s.cutOffClients(observationTime)
	cached := stale.ResolveFromCache(temporaryKeyID, bucketName)
	s.runUntil(s.now + settleTime)
	for index, node := range s.metaNodes {
		s.replaceMetaDisk(node, oldDisks[index])
		node.blockedUntil[stale.host], stale.host.blockedUntil[node.host] = 0, 0
	}
	s.runUntil(s.now + settleTime)
	for _, node := range s.metaNodes {
		s.startMetaNode(node)
	}
	s.runUntil(s.now + 2*restartTime)
	requireState(s.hasRaftLeader() && cached != nil, "the old disks elect a leader, and the gateway has its cache")
	stale.startTask(func() {
		if isCurrent, _ := cached.Confirm(context.Background()); isCurrent {
			reportViolation("P2: a group on old disks confirmed an access key that is revoked")
		}
	})
	s.runUntil(s.now + 3*requestTimeout)
}

// runRollbackWithoutWitness: every member returns to a disk from before the last commit, and every process that has
// seen that commit has lost power. Only the recovery log can tell the elected leader.
func (s *simulation) runRollbackWithoutWitness() {
	s.memberCount = 3
	s.formRecoverableCluster()
	s.runUntil(s.now + time.Second)
	var oldDisks []*vfs.MemFS
	for _, node := range s.metaNodes {
		oldDisks = append(oldDisks, copyMetaDisk(node))
	}
	s.putObjects(4, 4)
	for _, node := range s.dataNodes {
		s.stopDataNode(node)
		node.disk.cutPower(&s.scheduler)
	}
	for index, node := range s.metaNodes {
		s.replaceMetaDisk(node, oldDisks[index])
	}
	s.runUntil(s.now + settleTime)
	for _, node := range s.metaNodes {
		s.startMetaNode(node)
	}
	s.runUntil(s.now + 2*restartTime)
	for _, node := range s.dataNodes {
		s.startDataNode(node)
	}
	s.runUntil(s.now + 2*restartTime)
	requireState(s.result.PathCounts[pathFencedByLog] > 0, "the recovery log fences the leader")
	s.observeGroup()
}

// runAbandonedSeal: a restore seals the log nodes of a serving group, and ends there. The group must begin a new epoch.
func (s *simulation) runAbandonedSeal() {
	s.memberCount = 3
	s.formRecoverableCluster()
	// A probe may tell the leader before it has sent a frame.
	for key := 4; key < 20 && s.result.PathCounts[pathFrameRefused] == 0; key++ {
		s.runUntil(s.now + s.drawDuration(time.Second, 2*time.Second))
		seal := &wire.SealTailRequest{Cluster: s.oracle.reference.GetState().Cluster}
		for _, node := range s.dataNodes {
			seal.Epoch = max(seal.Epoch, node.running.tail.GetStatus().PromisedEpoch.GetSuccessor(0))
		}
		for _, node := range s.dataNodes {
			_, err := node.running.serveLogRequest(seal)
			requireSuccess(err, "seal a tail file")
		}
		s.putObjects(key, key)
	}
	requireState(s.result.PathCounts[pathFrameRefused] > 0 && s.result.PathCounts[pathEpochOvertaken] > 0,
		"a log node refuses a frame, and the leader learns of the higher epoch")
	s.requireConvergence()
}

// runCanceledRetirement: a retirement is canceled once it has finished, which races with the erasure of the disk (I5).
func (s *simulation) runCanceledRetirement() {
	s.formRecoverableCluster()
	s.addDataNode()
	ids := []model.NodeID{1}
	s.waitUntil(func() error { return s.commitAsOperator(indexcmd.Command{MapChange: &ring.Change{Retire: ids}}) })
	s.waitUntil(func() error {
		if state := s.oracle.reference.GetMap().GetNode(ids[0]).State; state != ring.NodeRetired {
			return fmt.Errorf("the node has the state %v", state)
		}
		return nil
	})
	s.runUntil(s.now + s.drawDuration(0, time.Second))
	requireSuccess(s.commitAsOperator(indexcmd.Command{MapChange: &ring.Change{CancelRetirement: ids}}), "cancel it")
	s.requireConvergence()
}

// runEntriesOnNoMember: each member in turn gets an empty disk and a snapshot while no frame can be stored. The leader
// must skip the entries that all of them lack, and a new checkpoint must close that gap.
func (s *simulation) runEntriesOnNoMember() {
	s.memberCount = 3
	s.formRecoverableCluster()
	for _, node := range s.dataNodes {
		s.stopDataNode(node)
	}
	s.runUntil(s.now + 2*restartTime)
	leader := s.findLeader().node // It comes last, since its successor would fetch the entries.
	isLeader := func(node *metaNode) bool { return node == leader }
	for _, node := range append(slices.DeleteFunc(slices.Clone(s.metaNodes), isLeader), leader) {
		s.replaceMetaDisk(node, vfs.NewCrashableMem())
		s.startMetaNode(node)
		s.waitForProbes(node)
		s.runUntil(s.now + restartTime)
	}
	for _, node := range s.dataNodes {
		s.startDataNode(node)
	}
	s.runLoad(3 * gapTimeout)
	requireState(s.result.PathCounts[pathLogGap] > 0 && s.result.PathCounts[pathLogRestarted] > 0,
		"the recovery log restarts after a gap")
	s.requireConvergence()
}
