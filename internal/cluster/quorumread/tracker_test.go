package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPromptHedgesAreLimitedAndRecover(t *testing.T) {
	const roundsPerHedge, maxHedgeBurst = 16, 16
	const majorityTime, roundCount = 5 * time.Millisecond, 100 * roundsPerHedge
	var tracker Tracker
	promptCount := 0
	for range roundCount {
		// The last member always answers after a prompt hedge, and before a late one.
		if tracker.ScheduleHedge(majorityTime) == majorityTime {
			promptCount++
			tracker.RecordHedge()
		}
	}
	require.InDelta(t, maxHedgeBurst+roundCount/roundsPerHedge, promptCount, 1)

	for range roundCount {
		require.LessOrEqual(t, tracker.ScheduleHedge(majorityTime), lateHedgeFactor*majorityTime)
		tracker.RecordHedge()
	}
	for range maxHedgeBurst * roundsPerHedge {
		tracker.ScheduleHedge(majorityTime)
	}
	require.Equal(t, minHedgeDelay, tracker.ScheduleHedge(0))
}
