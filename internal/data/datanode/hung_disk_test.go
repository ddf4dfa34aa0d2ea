package datanode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/data/diskqueue"
)

func TestDiskIsHungOnlyWhileItCompletesNothing(t *testing.T) {
	var tracker diskHealthTracker
	tracker.addSample(diskqueue.Sample{StallTime: time.Minute})
	require.False(t, tracker.getHealth().isHung, "a paused process takes one such sample")
	tracker.addSample(diskqueue.Sample{})
	for stallTime := sampleInterval; stallTime <= hungDuration; stallTime += sampleInterval {
		require.False(t, tracker.getHealth().isHung)
		tracker.addSample(diskqueue.Sample{StallTime: stallTime})
	}
	require.True(t, tracker.getHealth().isHung)
	tracker.addSample(diskqueue.Sample{})
	require.False(t, tracker.getHealth().isHung)
}
