package replica_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/meta/consensus/replica"
	"photostore/test/knownbug"
)

// isSupersededBy compares the membership indexes of two branches, although they have no order.
func TestKnownBugMemberWithALaterMemberListStaysOnALostBranch(t *testing.T) {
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
	var violation error
	if leader := c.findLeader().core; forked.core.HasForkedProposals(leader) {
		violation = fmt.Errorf("%s keeps its branch, with the membership index %d against the proven leader's %d",
			forked.name, forked.core.GetReport().MembershipIndex, leader.GetReport().MembershipIndex)
	}

	// On an empty disk, the same member rejoins.
	c.restartOnDisk(forked, vfs.NewCrashableMem())
	c.requireConverged()
	knownbug.ExpectFailure(t, violation)
}
