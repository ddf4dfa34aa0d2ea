package metanode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/meta/clustertime"
)

func (c *clusterClock) recordOffsets(now time.Time, voterCount int, offsets ...time.Duration) clockPoll {
	var readings []time.Time
	for _, offset := range offsets {
		readings = append(readings, now.Round(0).Add(offset))
	}
	c.recordPoll(clockPoll{
		startedAt: now, bounds: clustertime.ComputeBounds(readings, voterCount), voterCount: voterCount,
	})
	return c.readPoll(now)
}

func TestLastAgreementDecidesBetweenTwoVoters(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		var clock clusterClock
		now := time.Now()
		for range 2 {
			poll := clock.recordOffsets(now, 3, 0, offset)
			require.Equal(t, time.Hour, poll.narrowed.Latest.Sub(poll.narrowed.Earliest))
		}
		clock.recordOffsets(now, 3, 0, offset, 0)
		for range 3 {
			now = now.Add(time.Minute)
			poll := clock.recordOffsets(now, 3, 0, offset)
			require.WithinDuration(t, now, poll.narrowed.Earliest, 0)
			require.WithinDuration(t, now, poll.narrowed.Latest, 0)
			require.Equal(t, time.Hour, poll.bounds.Latest.Sub(poll.bounds.Earliest), "lifecycle rules see both")
		}
	}
}

func TestClockIsSingleUntilAPollHasReadASecondVoter(t *testing.T) {
	var clock clusterClock
	var step indexcmd.Maintenance
	clock.recordOffsets(time.Now(), 1, time.Hour).describeReadings(&step)
	require.True(t, step.HasSingleClock)
	clock.recordOffsets(time.Now(), 2, time.Hour, 0).describeReadings(&step)
	require.False(t, step.HasSingleClock)
}

func TestReadingConfirmsOnlyTheTimestampsBeforeItsPoll(t *testing.T) {
	var clock clusterClock
	var step indexcmd.Maintenance
	now := time.Now()
	clock.recordPoll(clockPoll{startedAt: now, bounds: clustertime.Bounds{Earliest: now, Latest: now}, appliedTime: 7})
	clock.readPoll(now.Add(time.Second)).describeReadings(&step)
	require.EqualValues(t, 7, step.PolledTime)
}
