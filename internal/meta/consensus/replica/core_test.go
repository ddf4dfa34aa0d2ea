package replica_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

func TestProposalsShareMessages(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.waitForLeader()
	clear(c.messageCounts)
	var last *outcome
	for range 100 {
		last = c.startProposal(leader)
	}
	require.NoError(t, c.waitForOutcome(last))
	require.Len(t, c.acknowledged, 100)
	require.Less(t, c.messageCounts[raftpb.MsgApp], 20)
	c.requireConverged()
}

func TestRefusedProposals(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.waitForLeader()
	propose := func(m *member, size int) *outcome {
		return c.submit(m, func(done replica.ProposalCallback) { m.core.Propose(make([]byte, size), done) })
	}
	require.Equal(t, model.CodeNotLeader, model.CodeOf(propose(c.listFollowers()[0], 1).err))
	require.Equal(t, model.CodeInvalidRequest, model.CodeOf(propose(leader, replica.MaxProposalBytes+1).err))

	leader.isIsolated = true
	appended := propose(leader, 1)
	for range 7 {
		require.False(t, propose(leader, replica.MaxProposalBytes).isDone)
	}
	require.Equal(t, model.CodeOverloaded, model.CodeOf(propose(leader, replica.MaxProposalBytes).err))
	require.Equal(t, model.CodeOutcomeUnknown, model.CodeOf(c.waitForOutcome(appended)))
}

func TestFailoverTicks(t *testing.T) {
	for _, size := range []int{3, 5} {
		c := newCluster(t, 1, size)
		for range size {
			leader := c.waitForLeader()
			leader.isPaused = true
			require.LessOrEqual(t, c.waitUntil("failover", func() bool { return c.findLeader() != nil }),
				7, "frozen leader")
			c.runTicks(ticksPerSecond) // A leader that returns sooner lengthens the timeout.
			leader.isPaused = false
			c.commit(1)
			c.requireConverged()

			leader = c.waitForLeader()
			c.crash(leader)
			require.LessOrEqual(t, c.waitUntil("failover", func() bool { return c.findLeader() != nil }),
				5, "killed leader")
			c.start(leader)
			c.requireConverged()
		}
	}
}

func TestIsolatedFollowerDoesNotDisturbLeader(t *testing.T) {
	c := newCluster(t, 1, 3)
	term, follower := c.waitForLeader().core.GetStatus().Term, c.listFollowers()[0]
	follower.isIsolated = true
	c.runTicks(10 * ticksPerSecond)
	follower.isIsolated = false
	c.requireConverged()
	require.Equal(t, term, c.waitForLeader().core.GetStatus().Term)
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	c := newCluster(t, 1, 3)
	old := c.waitForLeader()
	// The replies to this round are delivered after the pause.
	earlier := c.startRead(old)
	c.runRound()
	old.isPaused = true
	c.commit(1)
	old.isPaused = false
	later := c.startRead(old)
	require.NoError(t, c.waitForOutcome(earlier))
	require.NoError(t, c.waitForOutcome(later))
}

func TestReadJoinsOnlyLaterRound(t *testing.T) {
	c := newCluster(t, 1, 3)
	follower := c.listFollowers()[0]
	clear(c.messageCounts)
	first := c.startRead(follower)
	second, third := c.startRead(follower), c.startRead(follower)
	// A round is the request, the leader's heartbeats, their responses and the answer.
	for range 4 {
		c.runRound()
	}
	require.Equal(t, []bool{true, false, false}, []bool{first.isDone, second.isDone, third.isDone})
	for range 4 {
		c.runRound()
	}
	require.Equal(t, []outcome{{isDone: true}, {isDone: true}}, []outcome{*second, *third})
	require.Equal(t, 2, c.messageCounts[raftpb.MsgReadIndex])
}

func TestLeaderAndOneFollowerOfFiveServeNoRead(t *testing.T) {
	c := newCluster(t, 1, 5)
	followers := c.listFollowers()
	c.crash(followers[1:]...)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(c.waitForOutcome(c.startRead(followers[0]))))
}

func TestSoleVoterReadsItsWritesAfterCrash(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.commit(3)
	c.crash(c.members...)
	c.start(c.members...)
	// A read is refused while the member waits for witnesses. startRead fails the test if one is stale.
	c.waitUntil("a read succeeds", func() bool { return c.waitForOutcome(c.startRead(c.members[0])) == nil })
}

func TestStalledLeaderTransfersLeadership(t *testing.T) {
	c := newCluster(t, 1, 3)
	stalled := c.waitForLeader()
	stalled.isDiskStalled = true
	c.startProposal(stalled)
	ticks := c.waitUntil("another member leads", func() bool {
		return c.findLeader() != nil && c.findLeader() != stalled
	})
	require.Less(t, ticks, 2*ticksPerSecond)
	c.commit(1)
	read := c.startRead(stalled)
	c.runTicks(1)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(read.err))
	stalled.isDiskStalled = false
	c.requireConverged()
}

// A request waits for up to three writes of the log, and would time out although none of them stalls.
func TestLeaderTransfersLeadershipAfterTwoSlowWritesInARow(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.waitForLeader()
	writeSlowly := func() {
		leader.isDiskStalled = true
		c.startProposal(leader)
		c.runTicks(ticksPerSecond * 5 / 4)
		leader.isDiskStalled = false
		c.runTicks(2)
	}
	writeSlowly()
	c.commit(1)
	writeSlowly()
	require.Same(t, leader, c.waitForLeader())
	writeSlowly()
	require.NotEqual(t, leader.name, c.waitForLeader().name)
}

func TestLeaderStaysWhenAllDisksStall(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.waitForLeader()
	for _, m := range c.members {
		m.isDiskStalled = true
	}
	proposal := c.startProposal(leader)
	c.runTicks(5 * ticksPerSecond)
	require.NoError(t, c.waitForOutcome(c.startRead(c.listFollowers()[0])))
	for _, m := range c.members {
		m.isDiskStalled = false
	}
	require.NoError(t, c.waitForOutcome(proposal))
	require.Same(t, leader, c.waitForLeader())
}

func TestLogIsRetainedForLaggingMemberUpToLimit(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, lagging := c.waitForLeader(), c.listFollowers()[0]
	catchUp := func(maxBytes uint64) int {
		c.crash(lagging)
		c.commit(30)
		require.NoError(t, leader.storage.TruncateLog(leader.core.GetRetainedIndex(), math.MaxUint64, 256, maxBytes))
		require.Less(t, leader.storage.GetLogSize(), maxBytes+256)
		c.start(lagging)
		c.requireConverged()
		return lagging.core.GetStatus().InstallCount
	}
	require.Equal(t, 0, catchUp(1<<20))
	require.Equal(t, 1, catchUp(1024))
	require.Same(t, leader, c.waitForLeader())
}

func TestLogKeepsUnstoredEntriesBeyondItsLimit(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.waitForLeader()
	c.commit(30)
	storedIndex := leader.storage.GetHistory().LastIndex
	c.commit(30)
	require.NoError(t, leader.storage.TruncateLog(math.MaxUint64, storedIndex, 256, 0))
	_, err := leader.storage.ReadEntries(storedIndex, storedIndex+1, 1)
	require.NoError(t, err)
	_, err = leader.storage.ReadEntries(storedIndex-1, storedIndex, 1)
	require.ErrorIs(t, err, replica.ErrTruncated)
}

func TestLeaderLearnsOfLowDisk(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, follower := c.waitForLeader(), c.listFollowers()[0]
	follower.core.SetDiskLow(true)
	c.waitUntil("the leader knows", func() bool { return leader.core.GetStatus().LowDiskMember == follower.name })
	c.crash(follower)
	c.waitUntil("the report has expired", func() bool { return leader.core.GetStatus().LowDiskMember == "" })
}

// A resumed leader answers the heartbeats that every read round has queued for it.
func TestResumedLeaderIsSentEachEntryFewTimes(t *testing.T) {
	c := newCluster(t, 1, 5)
	old := c.waitForLeader()
	old.isPaused = true
	leader := c.waitForLeader()
	const entryCount = 100
	for range entryCount {
		c.startProposal(leader)
		for range roundsPerTick / 2 {
			c.startRead(leader)
			c.runRound()
			c.runRound()
		}
		c.runTicks(1)
	}
	old.isPaused, c.sentEntryCount = false, 0
	c.requireConverged()
	require.Less(t, c.sentEntryCount, 5*entryCount)
}

// One slow command delays every member's apply, though not by exactly the same time.
func TestLeaderStaysWhenAllAppliesAreSlow(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, term := c.waitForLeader(), c.waitForLeader().core.GetStatus().Term
	for _, slowTicks := range []int{ticksPerSecond, 2 * ticksPerSecond, 4 * ticksPerSecond} {
		for _, m := range c.members {
			m.isApplyStalled = true
		}
		proposal := c.startProposal(leader)
		c.runTicks(slowTicks)
		for _, m := range c.members {
			m.isApplyStalled = m == leader
		}
		c.runTicks(slowTicks * 3 / 4)
		leader.isApplyStalled = false
		require.NoError(t, c.waitForOutcome(proposal))
		require.Equal(t, term, c.waitForLeader().core.GetStatus().Term)
	}

	leader.isApplyStalled = true
	c.startProposal(leader)
	ticks := c.waitUntil("another member leads", func() bool {
		return c.findLeader() != nil && c.findLeader() != leader
	})
	require.Less(t, ticks, 3*ticksPerSecond)
}

func TestTimeoutAdaptsToLeaderThatIsOftenDescheduled(t *testing.T) {
	c := newCluster(t, 1, 3)
	term := c.waitForLeader().core.GetStatus().Term
	for pauseTicks := 2; pauseTicks <= 10; pauseTicks++ {
		leader := c.waitForLeader()
		leader.isPaused = true
		c.runTicks(pauseTicks)
		leader.isPaused = false
		c.runTicks(ticksPerSecond)
	}
	require.Equal(t, term, c.waitForLeader().core.GetStatus().Term)

	c.runTicks(60 * ticksPerSecond)
	c.waitForLeader().isPaused = true
	require.LessOrEqual(t, c.waitUntil("failover", func() bool { return c.findLeader() != nil }), 7)
}
