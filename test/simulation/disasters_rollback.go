package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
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

// runForgottenTerm rolls one disk back behind a term that only it and one other member know. The store
// cannot detect that at first. What it acknowledges next must survive the return of the other member.
func (s *simulation) runForgottenTerm() {
	s.memberCount = 3
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 3)
	first := s.findLeader().node
	followers := slices.DeleteFunc(slices.Clone(s.metaNodes), func(node *metaNode) bool { return node == first })
	damaged, intact := followers[0], followers[1]
	oldDisk := copyMetaDisk(damaged)

	s.exceedBounds()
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
	lastKey := 4 + s.random.IntN(30)
	s.putObjects(4, lastKey)
	for _, id := range s.waitForLeader().listLiveBlobs() {
		s.oracle.protectedBlobs[id] = true
	}
	if intact.running == nil {
		s.startMetaNode(intact)
	}
	s.observeGroup(lastKey)
}

// runSoleVoterRollback gives a member of three the disk from when it was the only voter.
func (s *simulation) runSoleVoterRollback() {
	s.memberCount = 1
	s.formCluster()
	s.waitUntil(s.checkSettled)
	first := s.metaNodes[0]
	oldDisk := copyMetaDisk(first)
	s.addMetaNode()
	s.addMetaNode()
	s.waitUntil(func() error {
		s.addMissingMembers()
		return s.checkMembers()
	})
	const lastKey = 10
	s.putObjects(0, lastKey)
	s.runUntil(s.now + s.drawDuration(0, 2*time.Second))
	s.exceedBounds()
	s.replaceMetaDisk(first, oldDisk)
	s.runUntil(s.now + s.drawDuration(0, 2*time.Second))
	s.startMetaNode(first)
	s.observeGroup(lastKey)
}

// runMajorityRollback rolls back a majority or all of the disks while no witness is in reach. The group
// may then be wrong, but the data nodes have seen the newer log and must delete nothing (I10).
func (s *simulation) runMajorityRollback() {
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 3)
	damaged := s.metaNodes[s.random.IntN(s.memberCount/2+1):]
	var oldDisks []*vfs.MemFS
	for _, node := range damaged {
		oldDisks = append(oldDisks, copyMetaDisk(node))
	}
	const lastKey = 20
	s.putObjects(4, lastKey)
	s.runUntil(s.now + s.drawDuration(time.Second, 3*s.settings.GCGrace))

	s.exceedBounds()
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
	for end := s.now + observationTime; s.now < end; s.runUntil(s.now + time.Second) {
		s.checkAcknowledgedKey(formatKey(lastKey))
	}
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

// observeGroup moves the leadership around, and requires that no member denies one of the keys up to
// lastKey. A member may refuse to answer.
func (s *simulation) observeGroup(lastKey int) {
	for end := s.now + observationTime; s.now < end; s.runUntil(s.now + pollInterval) {
		if s.drawChance(0.05) {
			s.transferLeadership()
		}
		node, key := drawElement(&s.scheduler, s.metaNodes...), formatKey(s.random.IntN(lastKey+1))
		s.checkAcknowledgedKey(key)
		request := &wire.ReadRequest{Witness: s.operator.GetState().Witness, Queries: []indexquery.Query{
			{Resolve: &indexquery.ResolveQuery{Bucket: bucketName, Key: key, Version: model.LatestVersion}},
		}}
		startCall(s.operator.process, node.host, attemptTimeout,
			func(respond func(*wire.ReadResponse, error)) { node.running.handleRead(request, respond) },
			func(received reply[*wire.ReadResponse]) {
				// A gateway discards an answer from a log index below one that it has seen.
				if received.err == nil && received.response.Results[0].Object == nil &&
					received.response.State.Index >= s.operator.GetState().Index {
					reportViolation("P2: %s answered that the acknowledged key %s does not exist", node.name, key)
				}
			})
	}
}
