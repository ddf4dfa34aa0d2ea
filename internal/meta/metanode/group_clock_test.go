package metanode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus"
	"photostore/test/knownbug"
)

func TestMinorityOfWrongClocksCannotAgeAnObject(t *testing.T) {
	const slow, correct, fast = 1000, 5000, 9000
	now := time.Now()
	for _, test := range []struct {
		readings         []int64
		voterCount       int
		earliest, latest int64
	}{
		{[]int64{fast, correct, correct}, 3, correct, correct},
		{[]int64{slow, correct, correct}, 3, correct, correct},
		{[]int64{fast, correct}, 3, correct, fast},
		{[]int64{slow, correct}, 3, slow, correct},
		{[]int64{fast, fast, correct}, 5, correct, fast},
		{[]int64{correct}, 1, correct, correct},
	} {
		earliest, latest := newGroupClock(now, test.readings, test.voterCount).readBounds(now.Add(time.Second))
		require.Equal(t, test.earliest+1000, earliest.UnixMilli(), "%+v", test)
		require.Equal(t, test.latest+1000, latest.UnixMilli(), "%+v", test)
	}
	require.Nil(t, newGroupClock(now, []int64{fast}, 3))
}

func TestOnlyAClientsChangeAfterAStopWaitsForTheClock(t *testing.T) {
	now := time.Now()
	change := &wire.CommitRequest{Timing: &arrivals.Timing{Arrivals: make([]arrivals.Arrival, 1)}}
	require.True(t, needsClockAdvance(change, now.Add(-time.Hour), now))
	require.False(t, needsClockAdvance(change, now.Add(-5*time.Second), now), "an election is no stop")
	maintenance := &wire.CommitRequest{Timing: &arrivals.Timing{}}
	require.False(t, needsClockAdvance(maintenance, now.Add(-time.Hour), now))
}

func TestLastReadingOfAStoppedMemberDecidesBetweenTwoClocks(t *testing.T) {
	const slow, correct, fast = 100_000, 500_000, 900_000
	now := time.Now()
	for _, test := range []struct{ other, stopped, earliest int64 }{
		{fast, correct, correct}, {slow, correct, slow}, {correct, slow, correct}, {correct, fast, correct},
	} {
		var history clockHistory
		history.samples.Store("leader", clockSample{correct, now})
		history.samples.Store("other", clockSample{test.other, now})
		history.samples.Store("stopped", clockSample{test.stopped - 60_000, now.Add(-time.Minute)})
		clock := newGroupClock(now, history.estimateReadings(now, "leader", "other"), 3)
		clock.limitLatest(history.estimateReadings(now, "leader", "other", "stopped"), 3)
		require.Equal(t, &groupClock{now, test.earliest, correct}, clock, "%+v", test)
	}
}

func TestClockOffsetCorrectsOnlyAnOutvotedLeader(t *testing.T) {
	now := time.Now()
	var history clockHistory
	for address, offset := range map[string]time.Duration{"leader": 0, "second": -time.Hour, "third": -time.Hour} {
		history.samples.Store(address, clockSample{now.Add(offset).UnixMilli(), now})
	}
	require.Equal(t, -time.Hour, history.estimateOffset(now, "leader", "second", "third"))
	require.Zero(t, history.estimateOffset(now, "unknown"))
	history.samples.Store("third", clockSample{now.UnixMilli(), now})
	require.Zero(t, history.estimateOffset(now, "leader", "second", "third"))
}

func TestClockOffsetFollowsTheSlowerOfTwoRunningMembers(t *testing.T) {
	now := time.Now()
	var history clockHistory
	history.samples.Store("slow", clockSample{now.Add(-time.Hour).UnixMilli(), now})
	history.samples.Store("correct", clockSample{now.UnixMilli(), now})
	history.samples.Store("stopped", clockSample{now.Add(-time.Minute).UnixMilli(), now.Add(-time.Minute)})
	require.Equal(t, -time.Hour, history.estimateOffset(now, "slow", "correct", "stopped"))
	require.Equal(t, -time.Hour, history.estimateOffset(now, "slow", "correct"))
}

// The data hosts can lower groupClock.latest, so it cannot be derived from the members' readings again.
func TestBackupAgeIsMeasuredByTheUpperBoundOfTheTermsClock(t *testing.T) {
	now := time.Now()
	var term leaderTerm
	term.clock.Store(&groupClock{now, now.Add(-time.Hour).UnixMilli(), now.Add(time.Hour).UnixMilli()})
	require.Equal(t, time.Hour, term.readLatestOffset().Round(time.Minute))
}

// The leader has no third reading, because the group has two voters, or the third stopped before the leader started.
// No majority of at least two data hosts decides either.
func TestKnownBugFastClockWinsWithoutAThirdReading(t *testing.T) {
	for _, voterCount := range []int{2, 3} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			now := time.Now()
			var history clockHistory
			history.samples.Store("leader", clockSample{now.UnixMilli(), now})
			history.samples.Store("fast", clockSample{now.Add(2 * time.Hour).UnixMilli(), now})
			clock := newGroupClock(now, history.estimateReadings(now, "leader", "fast"), voterCount)
			voters := []string{"leader", "fast", "stopped"}[:voterCount]
			clock.limitLatest(history.estimateReadings(now, voters...), voterCount)
			earliest, latest := clock.readBounds(now)
			require.False(t, earliest.After(now), "lifecycle rules must not follow the fast clock")
			var violation error
			if latest.After(now) {
				violation = fmt.Errorf("the minimum timestamp is %v in the future", latest.Sub(now).Round(time.Second))
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}

func TestClockOffsetIgnoresLearners(t *testing.T) {
	now := time.Now()
	var history clockHistory
	history.samples.Store("voter", clockSample{now.UnixMilli(), now})
	history.samples.Store("learner", clockSample{now.Add(-time.Hour).UnixMilli(), now})
	status := consensus.Status{Members: []string{"voter", "learner"}, Voters: []string{"voter"}}
	require.Equal(t, now, history.estimateGroupTime(now, status))
}
