package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalDoesNotCountAMemberWhoseStalledDiskIsIdle(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(1)
	c.requireConverged()
	followers := c.listFollowers()
	followers[0].isDiskStalled = true
	c.runTicks(12 * ticksPerSecond)
	require.ErrorContains(t, c.removeMember(followers[1].name), "stalled disk")
	require.NoError(t, c.removeMember(followers[0].name))
	c.commit(1)
}
