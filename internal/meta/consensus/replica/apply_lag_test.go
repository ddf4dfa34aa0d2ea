package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// maxFailoverTicks ends before a member with a stopped state machine counts as stalled.
const maxFailoverTicks = 16

// startApplyLag stops the state machine of lagging, whose log stays complete.
func (c *cluster) startApplyLag(lagging *member) {
	lagging.isApplyStalled = true
	c.commit(1)
	c.runTicks(6)
}

func TestVoterWithAnApplyLagCampaignsLast(t *testing.T) {
	for _, size := range []int{3, 5} {
		for position := range size - 1 {
			c := newCluster(t, 1, size)
			leader, lagging := c.waitForLeader(), c.listFollowers()[position]
			c.startApplyLag(lagging)
			c.crash(leader)
			c.runTicks(maxFailoverTicks)
			require.NotNil(t, c.findLeader(), "follower %d of %d members lags", position, size)
		}
	}
}

func TestHandoverAvoidsAVoterWithAnApplyLag(t *testing.T) {
	for position := range 2 {
		c := newCluster(t, 1, 3)
		leader, followers := c.waitForLeader(), c.listFollowers()
		c.startApplyLag(followers[position])
		require.True(t, leader.core.StartDraining())
		c.dispatchOutput(leader)
		c.runTicks(1)
		require.Same(t, followers[1-position], c.findLeader())
	}
}

func TestRestartedLeaderWithAnApplyLagHandsOver(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, followers := c.waitForLeader(), c.listFollowers()
	lagging, current := followers[0], followers[1]
	require.NoError(t, lagging.machine.Sync())
	c.crash(lagging)
	c.commit(1)
	c.start(lagging)
	lagging.isApplyStalled = true
	c.waitUntil("the restarted member has the log", func() bool {
		return lagging.core.GetReport().LastEntry == leader.core.GetReport().LastEntry
	})
	c.runTicks(6)
	current.isIsolated = true
	c.commit(1)
	c.crash(leader)
	current.isIsolated = false
	c.runTicks(maxFailoverTicks)
	require.Same(t, current, c.findLeader())
	lagging.isApplyStalled = false
	c.start(leader)
	c.requireConverged()
}
