package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatStartsAtOnceAndSkipsMissedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second)
		defer cancel()
		var callTimes []float64
		start := time.Now()
		Repeat(ctx, 10*time.Second, func() {
			callTimes = append(callTimes, time.Since(start).Seconds())
			if len(callTimes) == 1 {
				require.NoError(t, Sleep(ctx, 35*time.Second))
			}
		})
		require.Equal(t, []float64{0, 35, 40, 50}, callTimes)
		require.ErrorIs(t, Sleep(ctx, time.Hour), context.DeadlineExceeded)
	})
}

func TestBackoffDoublesWithinItsBoundsUntilReset(t *testing.T) {
	var backoff Backoff
	for _, expected := range []time.Duration{3, 6, 12, 20, 20} {
		require.Equal(t, expected, backoff.Advance(3, 20))
	}
	backoff.Reset()
	require.Equal(t, time.Duration(3), backoff.Advance(3, 20))
}
