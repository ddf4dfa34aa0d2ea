package simulation

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

// runPausedGateway: a gateway is paused with a round in flight, and another gateway writes the key. When
// it resumes, an equal lookup begins before the round's responses are read.
func (s *simulation) runPausedGateway() {
	const pauseDuration = quorumCallTimeout / 2
	s.formGroup(3)
	paused, key := newGateway(s.startProcess(s.gateways[0])), formatKey(1)
	answerCount := 0
	lookUpKey := func() {
		_, err := paused.lookUpObject(permanentKeyID, key)
		requireSuccess(err, "look up "+key)
		answerCount++
	}
	paused.startTask(lookUpKey) // It fills the cache of the configuration.
	s.runUntil(s.now + settleTime)
	paused.startTask(lookUpKey)
	s.runUntil(s.now)
	paused.pausedUntil = s.now + pauseDuration
	paused.startTask(lookUpKey)
	s.runUntil(s.now + settleTime)
	s.putObjects(1, 1)
	requireState(s.now < paused.pausedUntil, "the write ends before the pause")
	s.runUntil(s.now + 2*pauseDuration)
	requireState(answerCount == 3, "every lookup is answered")
}

// runRestartedVoters: two of five voters hold a write, and restart with empty change tables. With a
// voter that lacks the write they are a majority.
func (s *simulation) runRestartedVoters() {
	_, followers := s.formGroup(5)
	lagging, restarted := followers[0], followers[1:3]
	s.isolateMembers(lagging)
	s.putObjects(1, 1)
	s.runUntil(s.now + settleTime)
	for _, node := range restarted {
		s.stopMetaNode(node, false)
		s.startMetaNode(node)
		s.waitForProbes(node)
	}
	term := lagging.running.core.GetStatus().Witness.Term
	requireState(restarted[1].running.core.GetStatus().Witness.Term == term, "the restarts cause no election")
	s.auditLaggingMembers()
}

// runRemovedVoters: two of five voters do not learn that they were removed, and two of the remaining
// three commit a write. The other three lack it, and are a majority of the old voters.
func (s *simulation) runRemovedVoters() {
	leader, followers := s.formGroup(5)
	removed, lagging := followers[:2], followers[2]
	s.isolateMembers(removed...)
	for _, node := range removed {
		s.waitUntil(func() error {
			if !leader.running.hasMember(node) {
				return nil
			}
			leader.running.core.RemoveMember(node.name, func([]byte, model.LogIndex, error) {})
			return fmt.Errorf("%s is still a member", node.name)
		})
	}
	s.runUntil(s.now + settleTime)
	s.isolateMembers(lagging)
	s.putObjects(1, 1)
	s.runWithAudits(settleTime)
}

// runLateAcknowledgement: a follower acknowledges a write and restarts on a disk without it. The
// acknowledgement arrives only after the follower has applied all that the leader has committed.
func (s *simulation) runLateAcknowledgement() {
	leader, followers := s.formGroup(3)
	damaged, lagging := followers[0], followers[1]
	dropAppends := func(_ *metaProcess, envelope replica.Envelope) bool {
		return envelope.Message.GetType() == raftpb.MsgApp
	}
	s.interceptMessage = dropAppends
	s.runUntil(s.now + settleTime)
	oldDisk, oldEnd := copyMetaDisk(damaged), damaged.running.core.GetReport().LastEntry.Index

	var acknowledgements []replica.Envelope
	s.interceptMessage = func(sender *metaProcess, envelope replica.Envelope) bool {
		message := envelope.Message
		if message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() > oldEnd {
			acknowledgements = append(acknowledgements, envelope)
			return true
		}
		return envelope.Address == lagging.name && dropAppends(sender, envelope)
	}
	s.operator.startTask(func() {
		_, _ = s.operator.Commit(context.Background(), indexcmd.Command{
			CreateAccessKey: &model.AccessKey{ID: temporaryKeyID, Secret: "secret"},
		})
	})
	s.runUntil(s.now + settleTime)

	s.interceptMessage = dropAppends
	s.replaceMetaDisk(damaged, oldDisk)
	s.startMetaNode(damaged)
	// Replies to the probes of its start keep arriving, from a member that lacks the write too.
	for end := s.now + time.Second; s.now < end; s.runUntil(s.now + auditStep) {
		report := lagging.running.core.GetReport()
		damaged.running.core.HandleProbeReply(model.Member{ID: report.ID, Name: report.Name, Address: report.Address},
			report)
	}
	for _, envelope := range acknowledgements {
		damaged.running.sendEnvelope(envelope)
	}
	s.runWithAudits(settleTime)
	requireState(s.oracle.getNewestConfig().secret != "" && leader.running.leadership != nil,
		"the late acknowledgement commits the write")
}

// runDeposedLeader: a frozen leader is replaced, and three of five voters commit a write. One of them
// restarts on a disk from before that election, and hears only from the old leader, which resumes.
func (s *simulation) runDeposedLeader() {
	const pauseDuration = 20 * time.Second
	leader, followers := s.formGroup(5)
	damaged, lagging := followers[0], followers[1]
	// The leader's own proposals would end its log with entries that nobody can apply.
	leader.blockedUntil[leader.host] = math.MaxInt64
	s.runUntil(s.now + settleTime)
	resumedAt := s.now + pauseDuration
	leader.running.pausedUntil = resumedAt
	s.isolateMembers(leader, lagging)
	s.runUntil(s.now + replica.TickInterval)
	oldDisk := copyMetaDisk(damaged)
	s.putObjects(1, 1)

	s.isolateMembers(damaged)
	s.runUntil(s.now + settleTime)
	s.replaceMetaDisk(damaged, oldDisk)
	s.startMetaNode(damaged)
	requireState(s.now+restartTime < resumedAt, "the restart ends before the pause")
	s.runUntil(resumedAt - auditStep)
	connectMembers(leader, damaged)
	s.runWithAudits(2 * settleTime)
	requireState(damaged.running.core.GetStatus().Leader == leader.name, "the restarted member follows the old leader")
	s.runWithAudits(time.Second)
}

// runDiscardDuringRead: a voter that holds a write discards its state, and with it its change table,
// after a quorum read has checked its status.
func (s *simulation) runDiscardDuringRead() {
	leader, followers := s.formGroup(3)
	discarded, lagging := followers[0], followers[1]
	s.isolateMembers(lagging)
	s.putObjects(1, 1)
	s.stopMetaNode(leader, false)
	s.runUntil(s.now + restartTime)
	member := discarded.running
	member.earlierStatus = new(member.core.GetStatus())
	requireState(member.earlierStatus.QuorumReadID != raft.None, "a voter without a leader answers quorum reads")
	requireSuccess(member.core.DiscardState(), "discard the state")
	s.runWithAudits(settleTime)
}

// runLongerFork: a rollback forks the log, as in runForgottenTerm. The abandoned branch holds no write
// but is longer, so its member's applied index exceeds that of a write on the other branch.
func (s *simulation) runLongerFork() {
	const abandonedEntryCount = 100
	first, followers := s.formGroup(3)
	damaged, abandoned := followers[0], followers[1]
	s.allowGroupLoss()
	s.stopMetaNode(first, false)
	s.cutOffClients(observationTime)
	s.runUntil(s.now + replica.TickInterval)
	oldDisk := copyMetaDisk(damaged)
	s.runUntil(s.now + restartTime)
	for range abandonedEntryCount { // Without log nodes in reach, the leader adds no entry of its own.
		for _, node := range followers {
			node.running.core.Propose(codec.Marshal(indexcmd.Batch{}), func([]byte, model.LogIndex, error) {})
		}
	}
	s.runUntil(s.now + observationTime - restartTime - 2*settleTime)
	s.isolateMembers(abandoned)
	s.replaceMetaDisk(damaged, oldDisk)
	s.runUntil(s.now + settleTime) // A report that is still in flight would prevent the fork.
	s.startMetaNode(first)
	s.startMetaNode(damaged)
	s.waitForProbes(s.metaNodes...)
	s.putObjects(1, 1)
	witness := s.operator.GetState().Witness
	requireState(abandoned.running.index.GetPosition().Index > witness.Index, "the abandoned branch is the longer one")
	s.runUntil(s.now + settleTime)
	s.auditAcknowledgedKey(formatKey(1), witness)
}

// runLostWrite: two of three voters restart on disks without a write, and elect a leader. A gateway that
// has seen the write must believe none of their answers. Once they are fenced, no gateway may.
func (s *simulation) runLostWrite() {
	leader, damaged := s.formGroup(3)
	oldWitness := s.operator.GetState().Witness
	oldDisks := []*vfs.MemFS{copyMetaDisk(damaged[0]), copyMetaDisk(damaged[1])}
	s.putObjects(1, 1)
	witness := s.operator.GetState().Witness
	s.allowGroupLoss()
	s.stopMetaNode(leader, false)
	s.isolateMembers(s.metaNodes...)
	s.runUntil(s.now + settleTime)
	connectMembers(damaged[0], damaged[1])
	for index, node := range damaged {
		node.blockedUntil[node.host] = 0
		s.replaceMetaDisk(node, oldDisks[index])
	}
	for _, node := range damaged {
		s.startMetaNode(node)
	}
	s.waitForProbes(damaged...)
	s.runUntil(s.now + restartTime)
	s.auditAcknowledgedKey(formatKey(1), witness)
	for _, node := range damaged {
		node.running.core.ObserveWitness(witness)
		requireState(node.running.core.GetStatus().IsFenced, "the witness fences both members")
	}
	s.auditAcknowledgedKey(formatKey(1), oldWitness)
}
