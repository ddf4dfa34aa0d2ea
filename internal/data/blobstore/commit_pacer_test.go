package blobstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitIntervalFollowsTheLoad(t *testing.T) {
	var pacer commitPacer
	now := time.Unix(0, 0)
	// The phases run in order. Each has commitCount commits that are period apart.
	for _, phase := range []struct {
		name                              string
		period                            time.Duration
		commitCount, writeCount, blobSize int
		expected                          time.Duration
	}{
		{"fast single writer", 100 * time.Microsecond, 2000, 1, 4 << 10, 0},
		{"4,000 writes a second", time.Millisecond, 200, 4, 4 << 10, commitInterval},
		{"8,000 writes a second", busyCommitInterval, 40, 40, 8 << 10, busyCommitInterval},
		{"first commit after a pause", time.Second, 1, 2, 4 << 10, commitInterval},
		{"full batches", busyCommitInterval, 40, 1000, 4 << 10, 0},
		{"photos", time.Millisecond, 200, 2, 2 << 20, 0},
	} {
		var interval time.Duration
		for range phase.commitCount {
			now = now.Add(phase.period)
			interval = pacer.computeInterval(now,
				queueSize{phase.writeCount, phase.writeCount * phase.blobSize}, queueSize{})
		}
		require.Equal(t, phase.expected, interval, phase.name)
	}
}
