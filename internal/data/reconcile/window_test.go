package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepWindowFollowsTheRoundTrip(t *testing.T) {
	var window stepWindow
	for range 50 {
		window.observeSample(true, time.Millisecond)
	}
	runSteps := func(stepCount int, hasClients bool, roundTrip time.Duration) (blobCount int) {
		for range stepCount {
			window.observeSample(hasClients, roundTrip)
			blobCount, _ = window.beginStep()
		}
		return blobCount
	}
	require.Equal(t, initialWindowBlobs, runSteps(1, true, time.Millisecond))
	require.Equal(t, maxWindowBlobs, runSteps(20, true, time.Millisecond))
	require.Equal(t, maxWindowBlobs/2, runSteps(1, true, 20*time.Millisecond))
	require.Equal(t, minWindowBlobs, runSteps(7, true, 20*time.Millisecond))
	require.Equal(t, maxWindowBlobs, runSteps(60, true, 20*time.Millisecond), "a lasting delay has another cause")
	require.Equal(t, maxStepBlobs, runSteps(1, false, 20*time.Millisecond))
}
