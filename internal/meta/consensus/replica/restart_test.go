package replica_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// All members return at once on old disks, and so agree with each other. The witness arrives two seconds later.
func TestMembersWithoutLeaderWaitForWitnesses(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(1)
	oldDisks := map[*member]*vfs.MemFS{}
	for _, m := range c.members {
		require.NoError(t, m.machine.Sync())
		oldDisks[m] = m.copyDisk()
	}
	c.commit(1)
	c.crash(c.members...)
	c.isWitnessSent, c.isFenceExpected = false, true
	for _, m := range c.members {
		c.restartOnDisk(m, oldDisks[m])
	}
	c.runTicks(2 * ticksPerSecond)
	require.Nil(t, c.findLeader())
	c.isWitnessSent = true
	c.requireRefusal()
}
