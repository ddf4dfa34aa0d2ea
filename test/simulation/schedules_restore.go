package simulation

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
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
