package replica_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

func (c *cluster) addMember(report wire.MemberReport) error {
	leader := c.waitForLeader()
	return c.waitForOutcome(c.submit(leader, func(done replica.ProposalCallback) {
		leader.core.AddMember(report, done)
	}))
}

func (c *cluster) removeMember(name string) error {
	leader := c.waitForLeader()
	return c.waitForOutcome(c.submit(leader, func(done replica.ProposalCallback) {
		leader.core.RemoveMember(name, done)
	}))
}

func TestGrowAndShrink(t *testing.T) {
	c := newCluster(t, 1, 3)
	for range 2 {
		require.NoError(t, c.addMember(c.addEmptyNode().core.GetReport()))
		c.commit(2)
		c.requireConverged()
	}
	require.Len(t, c.waitForLeader().core.GetMembers(), 5)

	first, second := c.waitForLeader(), c.listFollowers()[3]
	firstID := first.core.GetReport().ID
	require.Equal(t, model.CodeNotLeader, model.CodeOf(c.removeMember(first.name)))
	c.waitUntil("the leader has handed over", func() bool { return c.findLeader() != first })
	require.NoError(t, c.removeMember(first.name))
	require.NoError(t, c.removeMember(second.name))
	c.commit(2)
	c.requireConverged()
	require.Len(t, c.waitForLeader().core.GetMembers(), 3)

	c.waitUntil("the removed node has a new ID", func() bool { return first.core.GetReport().ID != firstID })
	require.Error(t, c.waitForOutcome(c.startRead(first)))
	require.NoError(t, c.addMember(first.core.GetReport()))
	c.requireConverged()
	require.NoError(t, c.waitForOutcome(c.startRead(first)))
}

func TestUnsafeMembershipChangesAreRefused(t *testing.T) {
	c := newCluster(t, 1, 3)
	followers := c.listFollowers()
	c.crash(followers[0])
	c.runTicks(ticksPerSecond)
	require.ErrorContains(t, c.removeMember(followers[1].name), "no majority")
	require.Equal(t, model.CodeNotFound, model.CodeOf(c.removeMember("absent")))
	require.ErrorContains(t, c.waitForLeader().core.TransferLeadership(followers[0].name), "cannot lead")
	require.ErrorContains(t, c.addMember(newCluster(t, 2, 1).members[0].core.GetReport()), "another cluster")
	namesake := c.addEmptyNode().core.GetReport()
	namesake.Name = followers[1].name
	require.ErrorContains(t, c.addMember(namesake), "has the name or the address")
	_, err := c.members[3].core.BeginBootstrap([]wire.MemberReport{followers[1].core.GetReport()}, model.EntryID{})
	require.ErrorContains(t, err, "already belongs to a cluster")

	require.NoError(t, c.removeMember(followers[0].name))
	require.NoError(t, c.addMember(c.members[3].core.GetReport()))
	c.requireConverged()
}

func TestNewGroupTakesNoProposalUntilAllMembersVote(t *testing.T) {
	c := bootstrapCluster(t, 1, 3)
	c.members[2].isIsolated = true
	c.runTicks(2 * ticksPerSecond)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(c.waitForOutcome(c.startProposal(c.waitForLeader()))))
	c.members[2].isIsolated = false
	c.waitUntilSettled()
	c.commit(1)
}

// The node's stored ID is in no member list, and only the leader's probe can tell it so.
func TestRemovedNodeIsAddedAgainAfterRestart(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, removed := c.waitForLeader(), c.listFollowers()[0]
	removeMember := func(done replica.ProposalCallback) { leader.core.RemoveMember(removed.name, done) }
	require.NoError(t, c.waitForOutcome(c.submit(leader, removeMember)))
	c.runTicks(ticksPerSecond)
	removed.isIsolated = true
	c.restartOnDisk(removed, removed.copyDisk())
	c.runTicks(5 * ticksPerSecond)

	report := removed.core.HandleProbe(leader.core.GetReport())
	removed.isIsolated = false
	addMember := func(done replica.ProposalCallback) { leader.core.AddMember(report, done) }
	require.NoError(t, c.waitForOutcome(c.submit(leader, addMember)))
	c.requireConverged()
	require.Len(t, leader.core.GetMembers(), 3)
}

func TestRemovedMemberDoesNotFenceItself(t *testing.T) {
	c := newCluster(t, 1, 3)
	removed, formerPeers := c.listFollowers()[0], []*member{c.waitForLeader(), c.listFollowers()[1]}
	require.NoError(t, c.removeMember(removed.name))
	for range 3 {
		require.NoError(t, c.addMember(c.addEmptyNode().core.GetReport()))
		c.requireConverged()
	}
	c.crash(formerPeers...)
	for _, peer := range formerPeers {
		require.NoError(t, c.removeMember(peer.name))
	}
	c.commit(2)
	// The logs of all nodes in the removed member's list now end before the clients' witness.
	c.crash(c.members[3:]...)
	c.start(formerPeers...)
	c.runTicks(5 * ticksPerSecond)
	require.False(t, removed.core.GetStatus().IsFenced)
}

// A power loss takes the commit index of the removal from the voters, so they count four voters again. Two of
// those cannot vote: the removed member has a new ID, and another has lost its disk.
func TestVotersThatForgotARemovalElectALeader(t *testing.T) {
	c := newCluster(t, 1, 4)
	leader, followers := c.waitForLeader(), c.listFollowers()
	removed, wiped, intact := followers[0], followers[1], followers[2]
	removedID := removed.core.GetReport().ID
	leader.isApplyStalled = true
	removal := c.submit(leader, func(done replica.ProposalCallback) { leader.core.RemoveMember(removed.name, done) })
	c.waitUntil("the removal is committed", func() bool { return len(intact.core.GetMembers()) == 3 })
	// No voter may store the entry that the leader proposes next, because that syncs the commit index.
	leader.isDiskStalled, wiped.isDiskStalled, intact.isDiskStalled = true, true, true
	leader.isApplyStalled = false
	require.NoError(t, c.waitForOutcome(removal))
	c.waitUntil("the removed node has a new ID", func() bool { return removed.core.GetReport().ID != removedID })
	c.runTicks(1)
	c.crash(c.members...)
	wiped.disk = vfs.NewCrashableMem()
	c.start(c.members...)
	for _, voter := range []*member{leader, intact} {
		require.Len(t, voter.core.GetMembers(), 4, "%s has synced the applied removal", voter.name)
		require.Empty(t, voter.applies, "%s has synced the commit index of the removal", voter.name)
	}
	c.commit(1)
}

func TestRemovalCountsNoMemberWithAStalledDisk(t *testing.T) {
	c := newCluster(t, 1, 3)
	followers := c.listFollowers()
	followers[0].isDiskStalled = true
	c.commit(1)
	c.runTicks(4 * ticksPerSecond)
	require.ErrorContains(t, c.removeMember(followers[1].name), "stalled disk")
	require.ErrorContains(t, c.removeMember(c.waitForLeader().name), "stalled disk")
	require.NoError(t, c.removeMember(followers[0].name))
	c.commit(1)
}

func TestNewLeaderLetsARemovalBeRetriedUntilItHasHeardFromAllMembers(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.runTicks(5 * ticksPerSecond)
	removed, followers := c.waitForLeader(), c.listFollowers()
	followers[1].isPaused = true
	require.NoError(t, removed.core.TransferLeadership(followers[0].name))
	c.waitUntil("the successor leads", func() bool { return c.findLeader() == followers[0] })
	require.Equal(t, model.CodeUnavailable, model.CodeOf(c.removeMember(removed.name)))
	followers[1].isPaused = false
	c.runTicks(ticksPerSecond)
	require.NoError(t, c.removeMember(removed.name))
}

func TestRemovalIsRefusedBetweenTheStallsOfASlowDisk(t *testing.T) {
	c := newCluster(t, 1, 3)
	followers := c.listFollowers()
	followers[0].isDiskStalled = true
	c.commit(1)
	c.runTicks(4 * ticksPerSecond)
	followers[0].isDiskStalled = false
	c.runTicks(2 * ticksPerSecond)
	require.Equal(t, model.CodeInvalidRequest, model.CodeOf(c.removeMember(followers[1].name)))
	c.runTicks(10 * ticksPerSecond)
	require.NoError(t, c.removeMember(followers[1].name))
}

// No client writes after the change, so no proposal syncs the commit index.
func TestMajorityOfNewMembersRestartsAfterAChange(t *testing.T) {
	for _, sizes := range [][2]int{{5, 3}, {3, 1}, {1, 3}} {
		t.Run(fmt.Sprintf("%d to %d", sizes[0], sizes[1]), func(t *testing.T) {
			c := newCluster(t, 1, sizes[0])
			leader := c.waitForLeader()
			for len(c.members) < sizes[1] {
				require.NoError(t, c.addMember(c.addEmptyNode().core.GetReport()))
				c.waitUntil("the member votes", func() bool { return leader.core.GetStatus().LearnerCount == 0 })
			}
			members := append(c.listFollowers(), leader)
			for ; len(members) > sizes[1]; members = members[1:] {
				require.NoError(t, c.removeMember(members[0].name))
				c.crash(members[0])
			}
			c.waitUntil("the change is synced", func() bool { return !leader.core.GetStatus().IsSyncingMembership })
			c.crash(members...)
			c.start(members[:len(members)/2+1]...)
			c.commit(1)
		})
	}
}

func TestMembershipIsSyncingUntilAMajorityStoresAFurtherEntry(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, followers := c.waitForLeader(), c.listFollowers()
	leader.isApplyStalled = true
	removal := c.submit(leader, func(done replica.ProposalCallback) {
		leader.core.RemoveMember(followers[0].name, done)
	})
	c.waitUntil("a follower applies the change", func() bool { return len(followers[1].core.GetMembers()) == 2 })
	leader.isApplyStalled, followers[1].isDiskStalled = false, true
	require.NoError(t, c.waitForOutcome(removal))
	c.runTicks(3)
	require.True(t, leader.core.GetStatus().IsSyncingMembership)
	followers[1].isDiskStalled = false
	c.runTicks(3)
	require.False(t, leader.core.GetStatus().IsSyncingMembership)
}
