package replica_test

import (
	"errors"
	"testing"

	"photostore/test/knownbug"
)

func TestKnownBugRemovalCountsAMemberWhoseSlowDiskIsIdle(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(1)
	c.requireConverged()
	followers := c.listFollowers()
	followers[0].isDiskStalled = true
	c.runTicks(12 * ticksPerSecond)
	var violation error
	if c.removeMember(followers[1].name) == nil {
		violation = errors.New("the healthy follower was removed although the other follower's disk completes no write")
	}
	knownbug.ExpectFailure(t, violation)
}
