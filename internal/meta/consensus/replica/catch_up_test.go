package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/consensus/replicatest"
	"photostore/test/knownbug"
)

const backlogEntryBytes = 200 << 10

type countingMachine struct {
	*replicatest.Machine
	decodeCount *int
}

func (m countingMachine) ListEffects(proposal model.Proposal) []indexcmd.Effect {
	*m.decodeCount++
	return m.Machine.ListEffects(proposal)
}

// createBacklog returns a group of three whose member behind has just reconnected, and lacks entryCount entries.
func createBacklog(t *testing.T, entryCount, entryBytes int) (c *cluster, behind, current *member) {
	c = newCluster(t, 1, 3)
	leader, followers := c.waitForLeader(), c.listFollowers()
	behind, current = followers[0], followers[1]
	behind.isIsolated = true
	var last *outcome
	data := make([]byte, entryBytes)
	for range entryCount {
		last = c.submit(leader, func(done replica.ProposalCallback) { leader.core.Propose(data, done) })
	}
	require.NoError(t, c.waitForOutcome(last))
	c.runTicks(ticksPerSecond)
	behind.isIsolated = false
	return c, behind, current
}

// measureLargestAppend returns the most entries that behind has appended in one round until it had the whole log.
func (c *cluster) measureLargestAppend(behind, current *member) (largestCount uint64) {
	for behind.core.GetReport().LastEntry.Index < current.core.GetReport().LastEntry.Index {
		for _, m := range c.listRunning() {
			m.core.Tick()
			c.dispatchOutput(m)
		}
		for range roundsPerTick {
			previousIndex := behind.core.GetReport().LastEntry.Index
			c.runRound()
			largestCount = max(largestCount, behind.core.GetReport().LastEntry.Index-previousIndex)
		}
	}
	return largestCount
}

func TestOnlyAVoterThatBlocksCommitsExceedsTheWindow(t *testing.T) {
	c, behind, current := createBacklog(t, 50, backlogEntryBytes)
	require.LessOrEqual(t, c.measureLargestAppend(behind, current), uint64(6))

	c, behind, current = createBacklog(t, 50, backlogEntryBytes)
	c.crash(c.waitForLeader())
	require.GreaterOrEqual(t, c.measureLargestAppend(behind, current), uint64(40))
	c.commit(1)
}

func TestOldEntriesCountAsChangesWithoutBeingDecoded(t *testing.T) {
	c, behind, current := createBacklog(t, 2000, 1000)
	behind.decodeCount = 0
	c.waitUntil("the member has the whole log", func() bool {
		lastIndex := behind.storage.GetHistory().GetLastEntry().Index
		if behind.decodeCount > 0 || lastIndex > 100 {
			require.EqualValues(t, lastIndex, behind.storage.GetChanges().FindKeyChange("any"))
		}
		return lastIndex == current.core.GetReport().LastEntry.Index
	})
	require.Equal(t, 256, behind.decodeCount)
}

// Raft commits an entry only on a majority that has every earlier one.
func TestKnownBugFailoverWaitsForTheLogOfANeededMember(t *testing.T) {
	countOutageTicks := func(entryCount int) int {
		c, behind, _ := createBacklog(t, entryCount, backlogEntryBytes)
		behind.isApplyStalled = true
		c.crash(c.waitForLeader())
		return c.waitUntil("a leader serves", func() bool { return c.findLeader() != nil })
	}
	var violation error
	if shortTicks, longTicks := countOutageTicks(1), countOutageTicks(240); longTicks > shortTicks+1 {
		violation = fmt.Errorf("the failover took %d ticks with a backlog, expected %d", longTicks, shortTicks)
	}
	knownbug.ExpectFailure(t, violation)
}
