package replica_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

// forkSeedCount seeds put the random terms of the two branches in both orders.
const forkSeedCount = 24

func (c *cluster) commitMaintenance(count int) {
	for range count {
		leader := c.waitForLeader()
		propose := func(done replica.ProposalCallback) { leader.core.Propose([]byte("maintenance"), done) }
		require.NoError(c.t, c.waitForOutcome(c.submit(leader, propose)))
	}
}

func runForkSeeds(t *testing.T, size int, test func(t *testing.T, c *cluster, seed int)) {
	for seed := range forkSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, uint64(seed), size)
			c.commit(2)
			c.runTicks(2)
			test(t, c, seed)
		})
	}
}

// forkLog lets two members of three run commitLost, and then lets the third member and one of them,
// on an earlier disk, elect a leader. No witness is sent. It returns the member that holds the lost
// entries, which is stopped or, if isPaused is set, paused. It also returns that member's last witness.
func (c *cluster) forkLog(isPaused bool, commitLost func()) (*member, model.Witness) {
	c.isWitnessSent = false
	absent, followers := c.waitForLeader(), c.listFollowers()
	intact, rolledBack := followers[c.random.IntN(2)], followers[0]
	if intact == rolledBack {
		rolledBack = followers[1]
	}
	oldDisk := rolledBack.copyDisk()
	c.crash(absent)
	commitLost()
	c.runTicks(2)
	witness := intact.core.GetStatus().Witness
	intact.isIsolated, intact.isPaused = true, true
	if !isPaused {
		c.crash(intact)
	}
	c.crash(rolledBack)
	c.runTicks(1)
	rolledBack.disk = oldDisk
	c.start(absent, rolledBack)
	c.waitForLeader()
	return intact, witness
}

func (c *cluster) resume(m *member) {
	m.isIsolated, m.isPaused = false, false
	if m.core == nil {
		c.start(m)
	}
}

func (c *cluster) waitUntilFenced(members ...*member) {
	c.t.Helper()
	c.waitUntil("the members are fenced", func() bool {
		return !slices.ContainsFunc(members, func(m *member) bool { return !m.core.GetStatus().IsFenced })
	})
}

// trustLeader stands in for package commit.
func (c *cluster) trustLeader(trust replica.Trust) {
	leader := c.waitForLeader()
	leader.core.SetTrust(leader.core.GetStatus().Term, trust)
}

func TestBranchThatNoClientHasSeenIsDiscarded(t *testing.T) {
	runForkSeeds(t, 3, func(t *testing.T, c *cluster, seed int) {
		intact, _ := c.forkLog(seed%2 == 0, func() { c.commitMaintenance(1 + seed%4*10) })
		if seed%3 == 0 {
			c.commitMaintenance(10)
		} else {
			c.commit(10)
		}
		c.resume(intact)
		for range 4 * ticksPerSecond {
			for _, m := range c.members {
				if status := m.core.GetStatus(); m != intact && status.IsLeader {
					m.core.SetTrust(status.Term, replica.TrustProven)
				}
			}
			c.startRead(intact)
			c.runTicks(1)
		}
		c.commit(1)
		c.requireConverged()
		require.False(t, intact.core.GetStatus().IsFenced)
	})
}

func TestLeaderWithoutProofFencesItselfIfAnotherBranchHasProposals(t *testing.T) {
	runForkSeeds(t, 3, func(t *testing.T, c *cluster, seed int) {
		intact, _ := c.forkLog(seed%2 == 0, func() { c.commit(3) })
		c.acknowledged, c.acknowledgedCount, c.isFenceExpected = map[int]string{}, 0, true
		c.commit(1 + seed%3*2)
		others := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == intact })
		c.trustLeader(replica.TrustAssumed)
		c.resume(intact)
		c.waitUntilFenced(others...)
		c.runTicks(4 * ticksPerSecond)
		require.Contains(t, intact.machine.GetValues(), "value-4")

		c.crash(c.members...)
		c.start(others...)
		c.requireRefusal()
	})
}

// The leader is down, and so cannot say what the rolled-back member has acknowledged.
func TestFollowerRemembersTheAcknowledgementsOfAnother(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, followers := c.waitForLeader(), c.listFollowers()
	oldDisk := followers[0].copyDisk()
	c.commit(3)
	c.runTicks(2 * ticksPerSecond)
	c.commit(1)
	c.crash(followers[1])
	c.commit(3)
	c.isWitnessSent = false
	c.crash(leader, followers[0])
	c.runTicks(1)
	followers[0].disk = oldDisk
	c.start(followers...)
	c.requireRefusal()
	c.start(leader)
	c.requireConverged()
}

// The witness arrives after the log has passed its index, and after every member has restarted, has
// truncated its log or has received a snapshot.
func TestLateWitnessOfLostEntryFencesGroup(t *testing.T) {
	runForkSeeds(t, 3, func(t *testing.T, c *cluster, seed int) {
		intact, lostWitness := c.forkLog(false, func() { c.commitMaintenance(3) })
		commonWitness := c.witness
		intact.disk, intact.isIsolated = vfs.NewCrashableMem(), false
		c.start(intact)
		for range 3 {
			c.commit(10)
			c.requireConverged()
			c.truncateLogs()
			c.crash(c.members...)
			c.start(c.members...)
		}
		c.requireConverged()
		receiver := c.members[seed%3]
		require.NoError(t, receiver.core.CheckWitness(commonWitness))

		c.isFenceExpected = true
		require.ErrorContains(t, receiver.core.CheckWitness(lostWitness), "is fenced")
		c.waitUntilFenced(c.members...)
		c.requireRefusal()
	})
}

func TestRegressionOfAllDisksIsRecorded(t *testing.T) {
	c := newCluster(t, 1, 3)
	oldDisks := []*vfs.MemFS{c.members[0].copyDisk(), c.members[1].copyDisk(), c.members[2].copyDisk()}
	c.commit(3)
	c.crash(c.members...)
	c.runTicks(1)
	for index, m := range c.members {
		m.disk = oldDisks[index]
	}
	c.isFenceExpected = true
	c.start(c.members...)
	for _, m := range c.members {
		m.core.ObserveWitness(c.witness)
	}
	c.waitUntilFenced(c.members...)
	c.runTicks(1)

	c.isWitnessSent = false
	c.crash(c.members...)
	c.start(c.members...)
	c.requireRefusal()
}

func TestDiskOfSoleVoterRejoinsGrownGroup(t *testing.T) {
	// While the member is isolated, it leads itself or, if a witness reaches it, fences itself.
	for _, isolationTicks := range []int{0, 10 * ticksPerSecond} {
		for _, isWitnessSent := range []bool{false, true} {
			c := newCluster(t, 1, 1)
			first := c.members[0]
			c.commit(2)
			oldDisk := first.copyDisk()
			for range 2 {
				report := c.addEmptyNode().core.GetReport()
				addMember := func(done replica.ProposalCallback) { first.core.AddMember(report, done) }
				require.NoError(t, c.waitForOutcome(c.submit(first, addMember)))
				c.waitUntilSettled()
			}
			c.commit(3)

			c.isWitnessSent, c.isFenceExpected, first.isIsolated = isWitnessSent, isWitnessSent, true
			c.restartOnDisk(first, oldDisk)
			c.runTicks(isolationTicks)
			first.isIsolated = false
			c.waitUntil("the member has rejoined", func() bool {
				if isolationTicks == 0 || isWitnessSent {
					c.startRead(first)
				}
				return len(first.core.GetMembers()) == 3
			})
			c.requireConverged()
			require.NoError(t, c.waitForOutcome(c.startRead(first)))
		}
	}
}

func TestCorruptMembersAreReplacedWhileMajorityIsIntact(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(2)
	corrupt := c.waitForLeader()
	corrupt.core.ReportCorruption()
	c.waitUntil("a snapshot is installed", func() bool { return corrupt.core.GetStatus().InstallCount == 1 })
	c.requireConverged()
	require.False(t, corrupt.core.GetStatus().IsCorrupt)

	for _, m := range c.listFollowers() {
		m.core.ReportCorruption()
	}
	c.crash(c.listFollowers()[0])
	c.runTicks(5 * ticksPerSecond)
	c.commit(1)
}

func TestChecksumIsScheduledAcrossRestarts(t *testing.T) {
	c := newCluster(t, 1, 1)
	only := c.members[0]
	for range 2 {
		require.Zero(t, only.core.GetReport().Checksum.Index)
		c.crash(only)
		c.start(only)
		c.waitForLeader()
		for range 13 * 3600 * ticksPerSecond {
			only.core.Tick()
		}
		c.commit(1)
	}
	require.NotZero(t, only.core.GetReport().Checksum.Index)
}

// The membership indexes of two branches have no order.
func TestMemberWithALaterMemberListLeavesALostBranch(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(2)
	c.runTicks(2)
	forked, _ := c.forkLog(true, func() {
		c.commitMaintenance(30)
		learner := c.addEmptyNode()
		require.NoError(t, c.addMember(learner.core.GetReport()))
		require.NoError(t, c.removeMember(learner.name))
		c.crash(learner)
	})
	c.commit(10)
	c.resume(forked)
	for range 60 * ticksPerSecond {
		c.trustLeader(replica.TrustProven)
		c.runTicks(1)
	}
	require.False(t, forked.core.HasForkedProposals(c.findLeader().core))
	c.requireConverged()
}
