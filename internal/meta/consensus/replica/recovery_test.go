package replica_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/wire"
)

// A and B commit X while C is cut off. A stops, B loses X, and C returns (invariant I8).
func TestNoAmnesia(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		for _, wasLeader := range []bool{true, false} {
			t.Run(fmt.Sprintf("wiped=%t/cut_off_leader=%t", isWiped, wasLeader), func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.commit(2)
				cutOff := c.listFollowers()[0]
				if wasLeader {
					// Its uncommitted entries make its log longer than the witness's index.
					cutOff = c.waitForLeader()
					cutOff.isIsolated = true
					for range 20 {
						c.startProposal(cutOff)
					}
					c.runTicks(1)
				}
				intact, amnesic, oldDisk := c.commitWithout(cutOff, 3)
				oldID := amnesic.core.GetReport().ID

				c.crash(intact)
				if isWiped {
					oldDisk = vfs.NewCrashableMem()
				}
				c.restartOnDisk(amnesic, oldDisk)
				c.runTicks(5 * ticksPerSecond)
				cutOff.isIsolated, cutOff.isPaused = false, false
				c.requireRefusal()

				c.start(intact)
				c.requireConverged()
				require.NotEqual(t, oldID, amnesic.core.GetReport().ID)
				require.Len(t, intact.core.GetMembers(), 3)
			})
		}
	}
}

// No survivor knows that X was committed, and no client is left. The intact member's log decides.
func TestRollbackDuringPowerCutLosesNothing(t *testing.T) {
	for cutOffIndex := range 2 {
		c := newCluster(t, 1, 3)
		c.isWitnessSent = false
		// The intact member is the last one to campaign.
		require.NoError(t, c.waitForLeader().core.TransferLeadership(c.members[2].name))
		c.waitUntil("the last member leads", func() bool { return c.findLeader() == c.members[2] })
		_, amnesic, oldDisk := c.commitWithout(c.members[cutOffIndex], 1)
		c.crash(c.members...)
		c.members[cutOffIndex].isIsolated, amnesic.disk = false, oldDisk
		c.start(c.members...)
		c.requireConverged()
	}
}

func TestRolledBackFollowerRejoinsWithoutSnapshot(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, follower := c.waitForLeader(), c.listFollowers()[0]
	oldDisk, oldID := follower.copyDisk(), follower.core.GetReport().ID
	c.commit(3)
	c.restartOnDisk(follower, oldDisk)
	c.requireConverged()
	require.NotEqual(t, oldID, follower.core.GetReport().ID)
	require.Zero(t, follower.core.GetStatus().InstallCount)
	require.Same(t, leader, c.waitForLeader())

	// The disk's ID has left the group now.
	c.restartOnDisk(follower, oldDisk.CrashClone(vfs.CrashCloneCfg{}))
	c.requireConverged()
}

// The old disk has the leader's term and a log that is long enough, but with uncommitted entries.
func TestRolledBackFollowerCommitsNoOverwrittenEntry(t *testing.T) {
	c := newCluster(t, 1, 3)
	former := c.waitForLeader()
	former.isIsolated = true
	for range 20 {
		c.startProposal(former)
	}
	c.waitUntil("another member leads", func() bool { return c.findLeader() != nil && c.findLeader() != former })
	c.commit(3)
	// A witness raises the member's term before any entry reaches it.
	c.runTicks(ticksPerSecond)
	require.Equal(t, c.findLeader().core.GetStatus().Term, former.core.GetStatus().Term)
	oldDisk, oldID := former.copyDisk(), former.core.GetReport().ID
	former.isIsolated = false
	c.requireConverged()

	c.restartOnDisk(former, oldDisk)
	c.runTicks(ticksPerSecond)
	require.Subset(t, c.waitForLeader().machine.GetValues(), former.machine.GetValues())
	c.commit(1)
	c.requireConverged()
	require.NotEqual(t, oldID, former.core.GetReport().ID)
}

func TestHonestMajorityRestartsUnderItsIDs(t *testing.T) {
	for absentIndex := range 3 {
		c := newCluster(t, 1, 3)
		lagging := c.listFollowers()[0]
		lagging.isIsolated = true
		c.commit(3)
		members := c.waitForLeader().core.GetMembers()
		c.crash(c.members...)
		lagging.isIsolated = false
		for index, m := range c.members {
			if index != absentIndex {
				c.start(m)
			}
		}
		require.Less(t, c.waitUntil("a leader is elected", func() bool { return c.findLeader() != nil }),
			4*ticksPerSecond)
		c.commit(1)
		c.start(c.members[absentIndex])
		c.requireConverged()
		require.Equal(t, members, c.waitForLeader().core.GetMembers())
	}
}

func TestEmptyMajorityCreatesNoCluster(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(1)
	for _, m := range c.listFollowers() {
		c.restartOnDisk(m, vfs.NewCrashableMem())
	}
	c.requireRefusal()
}

// commitWithout commits count entries that cutOff does not get, and returns their leader,
// the follower that acknowledged them, and that follower's disk from before.
func (c *cluster) commitWithout(cutOff *member, count int) (leader, follower *member, oldDisk *vfs.MemFS) {
	cutOff.isIsolated, cutOff.isPaused = true, true
	oldDisks := map[*member]*vfs.MemFS{}
	for _, m := range c.members {
		oldDisks[m] = m.copyDisk()
	}
	c.commit(count)
	followers := slices.DeleteFunc(c.listFollowers(), func(m *member) bool { return m == cutOff })
	return c.waitForLeader(), followers[0], oldDisks[followers[0]]
}

func TestRestartedMemberWaitsForWitnesses(t *testing.T) {
	c := newCluster(t, 1, 3)
	cutOff := c.listFollowers()[0]
	intact, amnesic, oldDisk := c.commitWithout(cutOff, 3)
	c.isWitnessSent = false
	c.crash(intact)
	c.restartOnDisk(amnesic, oldDisk)
	cutOff.isIsolated, cutOff.isPaused = false, false
	c.runTicks(5 * ticksPerSecond / 2)
	c.isWitnessSent = true
	c.requireRefusal()
}

func TestLateWitnessEndsSupportForOldLeader(t *testing.T) {
	c := newCluster(t, 1, 3)
	oldLeader := c.waitForLeader()
	intact, amnesic, oldDisk := c.commitWithout(oldLeader, 3)
	c.isWitnessSent = false
	c.crash(intact)
	c.restartOnDisk(amnesic, oldDisk)
	c.runTicks(5 * ticksPerSecond)
	amnesic.core.ObserveWitness(c.witness)
	oldLeader.isIsolated, oldLeader.isPaused = false, false
	c.requireRefusal()
}

func TestRestartedMemberCastsNoVoteInKnownTerm(t *testing.T) {
	c := newCluster(t, 1, 3)
	followers := c.listFollowers()
	restarted, candidate := followers[0], followers[1].core.GetReport()
	// The member may have voted in the newer term, and lost that vote with its disk.
	c.crash(restarted)
	c.start(restarted)
	candidate.Term++
	for _, report := range []wire.MemberReport{candidate, c.waitForLeader().core.GetReport()} {
		restarted.core.HandleProbe(report)
	}
	c.dispatchOutput(restarted)
	restarted.core.Step(candidate.Address, &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(candidate.ID), To: new(restarted.core.GetReport().ID),
		Term: new(candidate.Term), LogTerm: new(candidate.LastEntry.Term), Index: new(candidate.LastEntry.Index),
	})
	tasks := slices.Concat(restarted.appends, restarted.core.TakeOutput().Appends)
	require.NoError(t, restarted.storage.Append(tasks))
	restarted.core.CompleteAppend(tasks)
	messages := restarted.core.TakeOutput().Messages
	require.Len(t, messages, 1)
	require.True(t, messages[0].Message.GetReject())
}

func TestRolledBackLeaderTakesNewID(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.waitForLeader()
	oldDisk, oldID := leader.copyDisk(), leader.core.GetReport().ID
	c.commit(3)
	c.runTicks(ticksPerSecond + 1)
	c.restartOnDisk(leader, oldDisk)
	c.requireConverged()
	require.NotEqual(t, oldID, leader.core.GetReport().ID)
}
