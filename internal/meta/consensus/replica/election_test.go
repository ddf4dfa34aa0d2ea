package replica_test

import (
	"fmt"
	"testing"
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
