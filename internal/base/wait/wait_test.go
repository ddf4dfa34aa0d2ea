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
			if callTimes = append(callTimes, time.Since(start).Seconds()); len(callTimes) == 1 {
				require.NoError(t, Sleep(ctx, 35*time.Second))
			}
		})
		require.Equal(t, []float64{0, 35, 40, 50}, callTimes)
		require.ErrorIs(t, Sleep(ctx, time.Hour), context.DeadlineExceeded)
	})
}
