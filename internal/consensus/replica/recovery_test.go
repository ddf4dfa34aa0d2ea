package replica_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A and B commit X while C is cut off. A stops, B loses X, and C returns (invariant I8).
func TestNoAmnesia(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		for _, wasLeader := range []bool{true, false} {
			t.Run(fmt.Sprintf("wiped=%t/cut_off_leader=%t", isWiped, wasLeader), func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.commit(2)
				cutOff := c.listFollowers()[0]
				if wasLeader {
					// Its uncommitted entries make its log longer than the witness's index.
					cutOff = c.waitForLeader()
					cutOff.isIsolated = true
					for range 20 {
						c.startProposal(cutOff)
					}
					c.runTicks(1)
				}
				cutOff.isIsolated, cutOff.isPaused = true, true
				oldDisks := map[*member]*vfs.MemFS{}
				for _, m := range c.members {
					oldDisks[m] = m.copyDisk()
				}
				c.commit(3)
				intact := c.waitForLeader()
				amnesic := c.listFollowers()[0]
				if amnesic == cutOff {
					amnesic = c.listFollowers()[1]
				}
				oldID := amnesic.core.GetReport().ID

				c.crash(intact)
				if isWiped {
					oldDisks[amnesic] = vfs.NewCrashableMem()
				}
				c.restartOnDisk(amnesic, oldDisks[amnesic])
				c.runTicks(5 * ticksPerSecond)
				cutOff.isIsolated, cutOff.isPaused = false, false
				c.requireRefusal()

				c.start(intact)
				c.requireConverged()
				require.NotEqual(t, oldID, amnesic.core.GetReport().ID)
				require.Len(t, intact.core.GetMembers(), 3)
			})
		}
	}
}

// No survivor knows that X was committed, and no client is left. The intact member's log decides.
func TestRollbackDuringPowerCutLosesNothing(t *testing.T) {
	for seed := range uint64(3) {
		c := newCluster(t, seed, 3)
		c.isWitnessSent = false
		c.crash(c.waitForLeader())
		intact := c.waitForLeader()
		c.start(c.members[0])
		c.requireConverged()
		followers := c.listFollowers()
		cutOff, amnesic := followers[seed%2], followers[1-seed%2]
		oldDisk := amnesic.copyDisk()
		cutOff.isIsolated = true
		c.commit(1)
		c.crash(c.members...)
		cutOff.isIsolated, amnesic.disk = false, oldDisk
		c.start(cutOff, amnesic, intact)
		c.requireConverged()
	}
}

func TestRolledBackFollowerRejoinsWithoutSnapshot(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, follower := c.waitForLeader(), c.listFollowers()[0]
	oldDisk, oldID := follower.copyDisk(), follower.core.GetReport().ID
	c.commit(3)
	c.restartOnDisk(follower, oldDisk)
	c.requireConverged()
	require.NotEqual(t, oldID, follower.core.GetReport().ID)
	require.Zero(t, follower.core.GetStatus().InstallCount)
	require.Same(t, leader, c.waitForLeader())

	// The disk's ID has left the group now.
	c.restartOnDisk(follower, oldDisk.CrashClone(vfs.CrashCloneCfg{}))
	c.requireConverged()
}

func TestHonestMajorityRestartsUnderItsIDs(t *testing.T) {
	for absentIndex := range 3 {
		c := newCluster(t, 1, 3)
		lagging := c.listFollowers()[0]
		lagging.isIsolated = true
		c.commit(3)
		members := c.waitForLeader().core.GetMembers()
		c.crash(c.members...)
		lagging.isIsolated = false
		for index, m := range c.members {
			if index != absentIndex {
				c.start(m)
			}
		}
		require.Less(t, c.waitUntil("a leader is elected", func() bool { return c.findLeader() != nil }), 4*ticksPerSecond)
		c.commit(1)
		c.start(c.members[absentIndex])
		c.requireConverged()
		require.Equal(t, members, c.waitForLeader().core.GetMembers())
	}
}

func TestEmptyMajorityCreatesNoCluster(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(1)
	for _, m := range c.listFollowers() {
		c.restartOnDisk(m, vfs.NewCrashableMem())
	}
	c.requireRefusal()
}
