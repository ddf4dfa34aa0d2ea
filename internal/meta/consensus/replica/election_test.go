package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderIsElectedWithASlowVoter(t *testing.T) {
	for _, syncTicks := range []int{22, 40, 80} {
		for slowIndex := range 2 {
			t.Run(fmt.Sprintf("follower %d syncs in %d ticks", slowIndex, syncTicks), func(t *testing.T) {
				c := newCluster(t, 1, 3)
				slow := c.listFollowers()[slowIndex]
				slow.isDiskStalled = true
				c.commit(1)
				c.crash(c.findLeader())
				// A sync covers the tasks that were pending at its start.
				var syncingCount, completesAt int
				c.waitUntil("a leader is elected", func() bool {
					if syncingCount > 0 && c.tickCount >= completesAt {
						queued := slow.appends[syncingCount:]
						slow.appends, syncingCount = slow.appends[:syncingCount], 0
						c.executeAppends(slow)
						slow.appends = append(queued, slow.appends...)
					}
					if syncingCount == 0 {
						syncingCount, completesAt = len(slow.appends), c.tickCount+syncTicks
					}
					return c.findLeader() != nil
				})
				slow.isDiskStalled = false
				c.commit(1)
			})
		}
	}
}

func TestFailoverTicksWithASecondFrozenMember(t *testing.T) {
	for secondIndex := range 4 {
		// Only the survivor at longestIndex, if any, has the leader's last entry.
		for longestIndex := range 4 {
			c := newCluster(t, uint64(4*secondIndex+longestIndex), 5)
			leader, followers := c.waitForLeader(), c.listFollowers()
			c.commit(1)
			for index, follower := range followers {
				follower.isIsolated = index != longestIndex
			}
			c.startProposal(leader)
			c.runRound()
			for _, follower := range followers {
				follower.isIsolated = false
			}
			leader.isPaused, followers[secondIndex].isPaused = true, true
			tickCount := c.waitUntil("failover", func() bool { return c.findLeader() != nil })
			require.LessOrEqual(t, tickCount, 7, "follower %d frozen, %d ahead", secondIndex, longestIndex)

			c.commit(1)
			term := c.findLeader().core.GetStatus().Term
			c.runTicks(5 * ticksPerSecond)
			leader.isPaused, followers[secondIndex].isPaused = false, false
			c.requireConverged()
			require.Equal(t, term, c.findLeader().core.GetStatus().Term, "the return has caused an election")
		}
	}
}

func TestOneLongSilenceLengthensTheFailoverLessThanSeveral(t *testing.T) {
	for silenceCount, expectedTicks := range []int{6, 9, 12} {
		c := newCluster(t, 1, 3)
		leader := c.waitForLeader()
		// The first silence lengthens the timeout enough for the others.
		for _, pauseTicks := range []int{2, 5, 5}[:1+silenceCount] {
			leader.isPaused = true
			c.runTicks(pauseTicks)
			leader.isPaused = false
			c.runTicks(ticksPerSecond)
		}
		require.Same(t, leader, c.findLeader())
		leader.isPaused = true
		require.Equal(t, expectedTicks, c.waitUntil("failover", func() bool { return c.findLeader() != nil }))
	}
}
