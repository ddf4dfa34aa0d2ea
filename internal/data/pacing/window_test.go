package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepFollowsTheRoundTripOfHeartbeats(t *testing.T) {
	budget := NewBudget()
	observe := func(sampleCount int, isCopying bool, roundTrip time.Duration) (blobCount int) {
		for range sampleCount {
			if isCopying {
				budget.GetStepQuota()
			}
			budget.ObserveForeground(ForegroundSample{ReadCount: 100, RoundTrip: roundTrip})
		}
		return budget.GetStepQuota().Blobs
	}
	require.EqualValues(t, initialWindow*maxStepBlobs, observe(30, false, 20*time.Millisecond))
	require.EqualValues(t, maxShare*maxStepBlobs,
		observe(30, true, 22*time.Millisecond), "a long link is not congested")
	require.EqualValues(t, minWindow*maxStepBlobs, observe(7, true, 80*time.Millisecond))
	require.EqualValues(t, maxShare*maxStepBlobs,
		observe(60, true, 80*time.Millisecond), "a lasting delay has another cause")
	require.EqualValues(t, initialWindow*maxStepBlobs, observe(idleSampleLimit+1, false, 80*time.Millisecond))
}
