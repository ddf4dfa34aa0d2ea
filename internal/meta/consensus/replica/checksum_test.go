package replica_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// compareChecksums returns the names of the members that differ.
func (c *cluster) compareChecksums() (names []string) {
	leader := c.waitForLeader()
	require.NoError(c.t, c.waitForOutcome(c.submit(leader, leader.core.RequestChecksum)))
	c.runTicks(3 * ticksPerSecond)
	statuses, err := c.waitForLeader().core.ListMembers()
	require.NoError(c.t, err)
	for _, status := range statuses {
		require.NotZero(c.t, status.Checksum.Index)
		if status.HasDiverged {
			names = append(names, status.Name)
		}
	}
	return names
}

func (c *cluster) damageState(m *member) { c.applyUnloggedValue(m, m.name) }

func (c *cluster) applyUnloggedValue(m *member, value string) {
	_, err := m.machine.Apply([]model.Proposal{{Data: []byte(value)}}, m.machine.GetPosition())
	require.NoError(c.t, err)
	require.NoError(c.t, m.machine.Sync())
}

func TestMemberThatDiffersFromMajorityStopsAnsweringAndLeading(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		c := newCluster(t, 1, 3)
		require.Empty(t, c.compareChecksums())
		damaged := c.listFollowers()[0]
		if isLeader {
			damaged = c.waitForLeader()
		}
		c.damageState(damaged)
		require.Equal(t, []string{damaged.name}, c.compareChecksums())
		require.True(t, c.waitForLeader().core.GetStatus().HasDiverged)
		for range 2 {
			c.commit(1)
			c.runTicks(2 * ticksPerSecond)
			require.NotSame(t, damaged, c.waitForLeader())
			require.ErrorContains(t, c.waitForLeader().core.TransferLeadership(damaged.name), "cannot lead")
			require.ErrorContains(t, c.waitForOutcome(c.startRead(damaged)), "differs")
			require.Zero(t, damaged.core.GetStatus().QuorumReadID)
			c.crash(c.members...)
			c.start(c.members...)
		}
		c.restartOnDisk(damaged, vfs.NewCrashableMem())
		c.requireConverged()
		require.Empty(t, c.compareChecksums())
		require.NoError(t, c.waitForOutcome(c.startRead(damaged)))
	}
}

func TestMemberThatDiffersPassesItsLogToASuccessor(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, damaged, intact := c.waitForLeader(), c.listFollowers()[0], c.listFollowers()[1]
	c.damageState(damaged)
	c.compareChecksums()
	intact.isIsolated = true
	c.commit(3)
	c.crash(leader)
	intact.isIsolated = false
	require.Same(t, intact, c.waitForLeader())
	c.commit(1)
}

func TestMembersStopAnsweringIfNoMajorityAgrees(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.waitForLeader()
	for _, m := range c.listFollowers() {
		c.damageState(m)
	}
	require.NoError(t, c.waitForOutcome(c.submit(leader, leader.core.RequestChecksum)))
	c.runTicks(3 * ticksPerSecond)
	var statuses []wire.MemberStatus
	for _, m := range c.members {
		require.True(t, m.core.GetStatus().HasDiverged, m.name)
		// Only the member that leads in Raft has a list, and leadership may have moved.
		listed, _ := m.core.ListMembers()
		statuses = append(statuses, listed...)
	}
	require.Len(t, statuses, 3)
	for _, status := range statuses {
		require.True(t, status.HasDiverged, status.Name)
	}
	c.requireRefusal()
}

func TestAbsentMemberDecidesDisputedChecksum(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, damaged, absent := c.waitForLeader(), c.listFollowers()[0], c.listFollowers()[1]
	c.damageState(damaged)
	c.crash(absent)
	require.NoError(t, c.waitForOutcome(c.submit(leader, leader.core.RequestChecksum)))
	c.runTicks(3 * ticksPerSecond)
	c.requireRefusal()
	c.start(absent)
	c.runTicks(5 * ticksPerSecond)
	c.commit(1)
	require.NoError(t, c.waitForOutcome(c.startRead(leader)))
	require.ErrorContains(t, c.waitForOutcome(c.startRead(damaged)), "differs")
}

func TestMemberThatIsKnownToDifferDisputesNoChecksum(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, damaged, absent := c.waitForLeader(), c.listFollowers()[0], c.listFollowers()[1]
	c.damageState(damaged)
	require.Equal(t, []string{damaged.name}, c.compareChecksums())
	c.crash(absent)
	require.NoError(t, c.waitForOutcome(c.submit(leader, leader.core.RequestChecksum)))
	c.runTicks(5 * ticksPerSecond)
	require.NoError(t, c.waitForOutcome(c.startRead(leader)))
	require.ErrorContains(t, c.waitForOutcome(c.startRead(damaged)), "differs")
	c.commit(1)
}

func TestOutvotedMemberIsRememberedUntilItIsEmptied(t *testing.T) {
	c := newCluster(t, 1, 3)
	require.Empty(t, c.compareChecksums())
	damaged := []*member{c.waitForLeader(), c.listFollowers()[0]}
	for _, m := range damaged {
		c.applyUnloggedValue(m, "never proposed")
	}
	intact := c.listFollowers()[1]
	require.Equal(t, []string{intact.name}, c.compareChecksums())
	c.crash(c.members...)
	c.start(damaged...)
	c.waitForLeader()
	for _, m := range damaged {
		require.Equal(t, intact.name, m.core.GetStatus().OutvotedMember)
	}
	c.start(intact)
	c.restartOnDisk(intact, vfs.NewCrashableMem())
	c.requireConverged()
	for _, m := range c.members {
		require.Empty(t, m.core.GetStatus().OutvotedMember)
	}
}
