package replica_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

func (c *cluster) getMemberStatus(m *member) wire.MemberStatus {
	members, err := c.waitForLeader().core.ListMembers()
	require.NoError(c.t, err)
	return members[slices.IndexFunc(members, func(status wire.MemberStatus) bool { return status.Name == m.name })]
}

func TestVoterThatCannotFetchASnapshotHasAProblem(t *testing.T) {
	c := newCluster(t, 1, 3)
	stuck := c.listFollowers()[0]
	c.crash(stuck)
	c.commit(30)
	c.truncateLogs()
	c.replaceSource = func(*member) *member { return &member{name: "source"} }
	c.start(stuck)
	c.runTicks(4 * ticksPerSecond)
	require.True(t, c.getMemberStatus(stuck).IsReachable)
	require.Contains(t, c.getMemberStatus(stuck).DescribeProblem(), "snapshot transfer has failed: source has no state")

	c.replaceSource = nil
	c.requireConverged()
	require.Empty(t, c.getMemberStatus(stuck).DescribeProblem())
}

func TestNoCurrentVoterIsBehindUnderWritesOrAfterAnElection(t *testing.T) {
	c := newCluster(t, 1, 5)
	requireNoneBehind := func() {
		for _, m := range c.listRunning() {
			require.False(t, c.getMemberStatus(m).IsBehind, m.name)
		}
	}
	for range 3 * ticksPerSecond {
		c.commit(1)
		c.runTicks(1)
		requireNoneBehind()
	}
	c.crash(c.waitForLeader())
	requireNoneBehind()
}
