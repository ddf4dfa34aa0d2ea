package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/meta/consensus/replica"
)

// docs/metadata-group.md states this limit, and its remedy.
func TestCrashDuringAMemberChangeNeedsTheFormerVoters(t *testing.T) {
	c := newCluster(t, 1, 2)
	leader, removed := c.waitForLeader(), c.listFollowers()[0]
	leader.isApplyStalled = true
	removal := c.submit(leader, func(done replica.ProposalCallback) { leader.core.RemoveMember(removed.name, done) })
	c.waitUntil("the removal is committed", func() bool { return len(removed.core.GetMembers()) < 2 })
	leader.isApplyStalled, leader.isDiskStalled = false, true
	require.NoError(t, c.waitForOutcome(removal))
	require.True(t, leader.core.GetStatus().IsSyncingMembership) // `member remove` still waits.
	c.crash(leader, removed)
	leader.isDiskStalled = false
	c.start(leader)
	c.runTicks(30 * ticksPerSecond)
	require.False(t, leader.core.GetStatus().IsLeader, "the leader cannot know that the removal is committed")
	c.start(removed)
	c.commit(1)
}
