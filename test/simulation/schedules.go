package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"photostore/internal/meta/consensus/replica"
)

const (
	// settleTime lets every message in flight arrive, and a heartbeat spread the commit index.
	settleTime = 3 * replica.TickInterval
	// restartTime exceeds the time for which a restarted member waits for witnesses.
	restartTime = 4 * time.Second
	auditStep   = time.Millisecond
)

// ListSchedules returns scripted schedules that would give a wrong answer without one rule of package
// quorumread, of replica's catchUpState, of metaclient's commits or of a restore.
// Random faults seldom or never produce them.
func ListSchedules() []Scenario {
	return []Scenario{
		{"paused-gateway", (*simulation).runPausedGateway},
		{"restarted-voters", (*simulation).runRestartedVoters},
		{"removed-voters", (*simulation).runRemovedVoters},
		{"late-acknowledgement", (*simulation).runLateAcknowledgement},
		{"deposed-leader", (*simulation).runDeposedLeader},
		{"discard-during-read", (*simulation).runDiscardDuringRead},
		{"longer-fork", (*simulation).runLongerFork},
		{"lost-write", (*simulation).runLostWrite},
		{"overtaken-delete", (*simulation).runOvertakenDelete},
		{"expiry-before-late-delete", (*simulation).runExpiryBeforeLateDelete},
		{"restore-on-stalled-disk", (*simulation).runRestoreOnStalledDisk},
		{"former-group-confirms-cache", (*simulation).runFormerGroupConfirmsCache},
		{"rollback-without-witness", (*simulation).runRollbackWithoutWitness},
		{"abandoned-seal", (*simulation).runAbandonedSeal},
		{"entries-on-no-member", (*simulation).runEntriesOnNoMember},
		{"canceled-retirement", (*simulation).runCanceledRetirement},
		{"write-below-floor", (*simulation).runWriteBelowFloor},
		{"commit-before-log-nodes", (*simulation).runCommitBeforeLogNodes},
		{"forgotten-result", (*simulation).runForgottenResult},
	}
}

// formGroup forms a cluster with key 0, in which every member answers quorum reads.
func (s *simulation) formGroup(memberCount int) (leader *metaNode, followers []*metaNode) {
	s.memberCount, s.retainedLogBytes, s.keyCount = memberCount, 1<<20, 2
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 0)
	s.waitForProbes(s.metaNodes...)
	s.runUntil(s.now + settleTime)
	leader = s.findLeader().node
	return leader, slices.DeleteFunc(slices.Clone(s.metaNodes), func(node *metaNode) bool { return node == leader })
}

func (s *simulation) waitForProbes(nodes ...*metaNode) {
	s.waitUntil(func() error {
		for _, node := range nodes {
			if node.running.core.GetStatus().QuorumReadID == raft.None {
				return fmt.Errorf("%s answers no quorum read", node.name)
			}
		}
		return nil
	})
}

// isolateMembers permanently blocks the packets between nodes and all other hosts.
func (s *simulation) isolateMembers(nodes ...*metaNode) {
	for _, node := range nodes {
		s.recordFault("isolate %s", node.name)
		for _, other := range s.hosts {
			node.blockedUntil[other], other.blockedUntil[node.host] = math.MaxInt64, math.MaxInt64
		}
	}
}

func connectMembers(first, second *metaNode) {
	first.blockedUntil[second.host], second.blockedUntil[first.host] = 0, 0
}

func (s *simulation) runWithAudits(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runUntil(s.now + auditStep) {
		s.auditLaggingMembers()
	}
}

// requireState fails a schedule that no longer reaches the state that it was written for.
func requireState(isReached bool, description string) {
	if !isReached {
		reportViolation("the schedule requires that %s", description)
	}
}
