package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestShareFollowsTheForegroundLatency(t *testing.T) {
	budget, now := NewBudget(), time.Unix(1e9, 0)
	observe := func(count int, sample ForegroundSample, isWorking bool) {
		for range count {
			if isWorking {
				budget.ChargeServing(now, now, 1)
			}
			budget.ObserveForeground(sample)
		}
	}
	usual := ForegroundSample{ReadCount: 100, ReadLatency: 8 * time.Millisecond}
	observe(30, usual, false)
	observe(10, usual, true)
	require.Equal(t, maxShare, budget.GetShare(), "a disk that is always slow is not congested")

	observe(3, ForegroundSample{ReadCount: 100, ReadLatency: 20 * time.Millisecond}, true)
	require.Equal(t, minShare, budget.GetShare())
	observe(10, usual, true)
	require.Equal(t, maxShare, budget.GetShare())
	observe(1, ForegroundSample{WriteCount: 100, WriteLatency: 2 * slowWriteLatency}, true)
	require.Equal(t, maxShare/2, budget.GetShare())
	observe(2, ForegroundSample{}, true)
	require.Equal(t, 1.0, budget.GetShare())
}

func TestThrottleDelayIsProportionalToWork(t *testing.T) {
	budget, start := NewBudget(), time.Unix(1e9, 0)
	end := start.Add(100 * time.Millisecond)
	budget.ChargeServing(start, end, 1000)
	require.Equal(t, 100*time.Millisecond, budget.GetServingDelay(end))
}

func TestThrottleDelayUnderACapEndsWithThatCap(t *testing.T) {
	budget, now := NewBudget(), time.Unix(1e9, 0)
	budget.SetLimits(model.Settings{BackgroundBytesPerSecond: 1 << 10})
	budget.ChargeServing(now, now, 8<<20)
	require.Equal(t, 8192*time.Second, budget.GetServingDelay(now))

	budget.SetLimits(model.Settings{BackgroundBytesPerSecond: 8 << 20})
	require.Zero(t, budget.GetServingDelay(now))
	budget.ChargeServing(now, now, 8<<20)
	require.Equal(t, time.Second, budget.GetServingDelay(now))
}

func TestLargeReadsTolerateMoreDelayThanSmallOnes(t *testing.T) {
	for meanBytes, expectedShare := range map[int64]float64{4 << 10: maxShare / 2, 2 << 20: maxShare} {
		budget, now := NewBudget(), time.Unix(1e9, 0)
		// The node copies from its first sample on, as one that joins does.
		for _, latency := range []time.Duration{2 * time.Millisecond, 2 * time.Millisecond, 6 * time.Millisecond} {
			budget.ChargeServing(now, now, 1)
			budget.ObserveForeground(ForegroundSample{ReadCount: 100, ReadBytes: 100 * meanBytes, ReadLatency: latency})
		}
		require.Equal(t, expectedShare, budget.GetShare(), "reads of %d bytes", meanBytes)
	}
}

func TestStepOfLargeBlobsRestsBrieflyUnlessClientsAreSlowed(t *testing.T) {
	budget, start := NewBudget(), time.Unix(1e9, 0)
	end := start.Add(150 * time.Millisecond)
	measureRest := func(blobCount int) time.Duration {
		var pacer Pacer
		budget.ChargeBackfill(&pacer, start, end, 8<<20, blobCount)
		return budget.GetReadyTime(&pacer).Sub(end).Round(time.Millisecond)
	}
	require.Equal(t, 150*time.Millisecond, measureRest(2048))
	require.Equal(t, 10*time.Millisecond, measureRest(4))

	budget.ObserveForeground(ForegroundSample{WriteCount: 100, WriteLatency: 2 * slowWriteLatency})
	require.Equal(t, 450*time.Millisecond, measureRest(4))
	require.EqualValues(t, maxStepBytes/2, budget.GetStepQuota().Bytes)
}
