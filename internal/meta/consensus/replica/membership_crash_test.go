package replica_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/meta/consensus/replica"
	"photostore/test/knownbug"
)

func TestKnownBugCrashDuringAMemberChangeNeedsTheFormerVoters(t *testing.T) {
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
	var violation error
	if !leader.core.GetStatus().IsLeader {
		violation = errors.New("the only voter after a committed removal is not elected without the removed member")
		c.start(removed)
	}
	c.commit(1)
	knownbug.ExpectFailure(t, violation)
}
