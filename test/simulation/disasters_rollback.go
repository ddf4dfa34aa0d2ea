package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// observationTime lets a rolled-back log grow past its old end, and the newer blobs fall below its floor.
const observationTime = 30 * time.Second

// copyMetaDisk returns what a power loss would leave of the node's disk after a sync of its index.
func copyMetaDisk(node *metaNode) *vfs.MemFS {
	requireSuccess(node.running.index.Sync(), "sync the index of "+node.name)
	return cloneSyncedData(node.disk)
}

// replaceMetaDisk stops the node. Unlike rollBackMetaDisk, it supplies no witness that the product lacks.
func (s *simulation) replaceMetaDisk(node *metaNode, disk *vfs.MemFS) {
	s.recordFault("roll back %s", node.name)
	s.stopMetaNode(node, false)
	node.disk = disk
}

// cutOffClients separates the metadata nodes from every other host.
func (s *simulation) cutOffClients(duration time.Duration) {
	s.recordFault("cut off the clients of the metadata group for %v", duration)
	for _, node := range s.metaNodes {
		for _, client := range s.hosts {
			if !slices.ContainsFunc(s.metaNodes, func(other *metaNode) bool { return other.host == client }) {
				node.blockedUntil[client], client.blockedUntil[node.host] = s.now+duration, s.now+duration
			}
		}
	}
}

// formRecoverableCluster returns a cluster with the keys 0 to 3, whose metadata disks may all be lost.
func (s *simulation) formRecoverableCluster() {
	s.losesGroup = true
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 3)
	s.allowGroupLoss()
}

// runForgottenTerm rolls one disk back behind a term that only it and one other member know. What the
// group acknowledges next must survive the return of the other member.
func (s *simulation) runForgottenTerm() {
	s.memberCount = 3
	s.formRecoverableCluster()
	first := s.findLeader().node
	followers := slices.DeleteFunc(slices.Clone(s.metaNodes), func(node *metaNode) bool { return node == first })
	damaged, intact := followers[0], followers[1]
	oldDisk := copyMetaDisk(damaged)

	duration := s.drawDuration(2*time.Second, observationTime)
	s.cutOffClients(duration)
	s.stopMetaNode(first, false)
	s.runUntil(s.now + duration)
	s.stopMetaNode(intact, false)
	s.replaceMetaDisk(damaged, oldDisk)
	s.startMetaNode(first)
	s.startMetaNode(damaged)
	// If first remembers an acknowledgement that the old disk lacks, the two are no majority.
	s.runUntil(s.now + faultPeriod)
	if s.findLeader() == nil {
		s.startMetaNode(intact)
	}
	s.putObjects(4, 4+s.random.IntN(30))
	if intact.running == nil {
		s.startMetaNode(intact)
	}
	s.observeGroup()
}

// runSoleVoterRollback gives a member of three the disk from when it was the only voter.
func (s *simulation) runSoleVoterRollback() {
	s.memberCount = 1
	s.formRecoverableCluster()
	first := s.metaNodes[0]
	oldDisk := copyMetaDisk(first)
	s.addMetaNode()
	s.addMetaNode()
	s.waitUntil(func() error {
		s.addMissingMembers()
		return s.checkMembers()
	})
	s.putObjects(4, 10)
	s.runUntil(s.now + s.drawDuration(0, 2*time.Second))
	s.replaceMetaDisk(first, oldDisk)
	s.runUntil(s.now + s.drawDuration(0, 2*time.Second))
	s.startMetaNode(first)
	s.observeGroup()
}

// runMajorityRollback rolls back a majority or all of the disks while no data node or witness is in reach, for so
// long that the wrong log can grow past the end of the stored one.
func (s *simulation) runMajorityRollback() {
	s.formRecoverableCluster()
	damaged := s.metaNodes[s.random.IntN(s.memberCount/2+1):]
	var oldDisks []*vfs.MemFS
	for _, node := range damaged {
		oldDisks = append(oldDisks, copyMetaDisk(node))
	}
	const lastKey = 20
	s.putObjects(4, lastKey)
	s.runUntil(s.now + s.drawDuration(time.Second, 3*s.settings.GCGrace))

	isolation := s.drawDuration(0, observationTime)
	s.cutOffClients(isolation)
	for _, node := range s.metaNodes {
		s.stopMetaNode(node, false)
	}
	for index, node := range damaged {
		s.replaceMetaDisk(node, oldDisks[index])
		s.startMetaNode(node)
	}
	for _, node := range s.dataNodes {
		if s.drawChance(0.5) {
			s.crashDataNode(node, s.drawChance(0.5))
		}
	}
	for end := s.now + isolation + s.drawDuration(0, observationTime); s.now < end; s.runUntil(s.now + pollInterval) {
		s.auditAcknowledgedKey(formatKey(lastKey), s.operator.GetState().Witness)
	}
	for _, node := range s.metaNodes {
		if node.running == nil {
			s.startMetaNode(node)
		}
	}
	s.observeGroup()
}

// checkAcknowledgedKey audits key, which the operator has written, and starts a lookup of it that may fail.
func (s *simulation) checkAcknowledgedKey(key string) {
	s.auditAcknowledgedKey(key, s.operator.GetState().Witness)
	s.operator.startTask(func() {
		if object, err := s.operator.lookUpObject(permanentKeyID, key); err == nil && object == nil {
			reportViolation("P2: a lookup found that the acknowledged key %s does not exist", key)
		}
	})
}

// observeGroup moves the leadership around under load and audits. The operator then restores the index if that is
// necessary, and the cluster must converge.
func (s *simulation) observeGroup() {
	s.startAudits()
	s.startLoad()
	for end := s.now + faultPeriod; s.now < end; s.runUntil(s.now + pollInterval) {
		if s.drawChance(0.05) {
			s.transferLeadership()
		}
	}
	s.isLoadRunning = false
	s.startRestoreOperator()
	s.requireConvergence()
}
