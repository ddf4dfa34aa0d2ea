package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// offerProposals starts ten proposals in each tick, and returns how many entries the leader has applied meanwhile.
func (c *cluster) offerProposals(tickCount int) int {
	leader := c.waitForLeader()
	firstIndex := leader.core.GetStatus().Witness.Index
	for range tickCount {
		for range 10 {
			c.startProposal(leader)
		}
		c.runTicks(1)
	}
	return int(leader.core.GetStatus().Witness.Index - firstIndex)
}

func TestLeaderSlowsDownOnlyWhileAMajorityTrails(t *testing.T) {
	c := newCluster(t, 1, 3)
	followers := c.listFollowers()
	followers[0].isApplyStalled = true
	require.Equal(t, 200, c.offerProposals(20))

	followers[1].isApplyStalled = true
	c.offerProposals(10)
	require.Equal(t, 20, c.offerProposals(20))

	followers[0].isApplyStalled, followers[1].isApplyStalled = false, false
	c.runTicks(ticksPerSecond)
	c.requireConverged()
	require.Len(t, c.acknowledged, 500)
}
