package logchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/recoverylog"
)

func TestCheckpointsBoundTheLogAtASteadyRate(t *testing.T) {
	const commandsPerSecond, secondsPerDay = 8000, 86_400
	for uploadSeconds, expectedCount := range map[uint64]int{1: 9, 1800: 11, 4500: 17} {
		var newest recoverylog.CheckpointRef
		newest.UploadCommandCount = uploadSeconds * commandsPerSecond
		checkpointCount := 0
		for second := uploadSeconds; second < secondsPerDay; second++ {
			if start := second * commandsPerSecond; exceedsReplayLimit(newest, start) {
				second += uploadSeconds
				logLength := second*commandsPerSecond - newest.StartCommandCount
				require.InDelta(t, maxReplayCommandCount, logLength, commandsPerSecond)
				newest.StartCommandCount = start
				checkpointCount++
			}
		}
		require.Equal(t, expectedCount, checkpointCount, "uploads of %d s", uploadSeconds)
	}
}
