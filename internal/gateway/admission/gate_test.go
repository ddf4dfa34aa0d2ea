package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

const (
	slotCount   = 10
	serviceTime = 10 * time.Millisecond
	// peakRate is the number of requests a second that slotCount slots can serve.
	peakRate    = slotCount * int(time.Second/serviceTime)
	targetDelay = 100 * time.Millisecond
)

type requestRecord struct {
	arrival, latency time.Duration
	isRefused        bool
}

// offerLoad sends rate requests a second through gate, for 10 s of simulated time, to a service
// with slotCount workers. The service completes nothing for the duration of stall, from the first
// second on.
func offerLoad(gate *Gate, rate int, stall time.Duration) []requestRecord {
	workers := make(chan struct{}, slotCount)
	records := make([]requestRecord, 10*rate)
	start := time.Now()
	var requests sync.WaitGroup
	for index := range records {
		requests.Go(func() {
			record := &records[index]
			record.arrival = time.Since(start)
			if record.isRefused = gate.Acquire(context.Background(), 1) != nil; !record.isRefused {
				workers <- struct{}{}
				time.Sleep(serviceTime)
				<-workers
				if time.Since(start) > time.Second {
					time.Sleep(time.Until(start.Add(time.Second + stall)))
				}
				gate.Release(1)
			}
			record.latency = time.Since(start) - record.arrival
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	requests.Wait()
	return records
}

func TestQueuesThroughAFailoverWithoutRefusing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, record := range offerLoad(NewGate("slots", slotCount, targetDelay), peakRate*7/10, 1200*time.Millisecond) {
			require.False(t, record.isRefused, "%+v", record)
		}
	})
}

func TestShedsSustainedOverloadAtOnceAndKeepsThroughput(t *testing.T) {
	for name, testCase := range map[string]struct {
		capacity                int64
		targetDelay, maxLatency time.Duration
	}{
		"capacity matches the service": {slotCount, targetDelay, serviceTime},
		"capacity far above it":        {100 * slotCount, targetDelay, 2 * targetDelay},
		"unreachable target":           {10 * slotCount, serviceTime / 10, 3 * serviceTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			servedCount := 0
			for _, record := range offerLoad(NewGate("slots", testCase.capacity, testCase.targetDelay), 2*peakRate, 0) {
				if record.arrival < 5*time.Second {
					continue
				}
				if record.isRefused {
					require.Zero(t, record.latency, name)
				} else {
					servedCount++
					require.LessOrEqual(t, record.latency, testCase.maxLatency, name)
				}
			}
			assert.Greater(t, servedCount, 5*peakRate*9/10, name)
		})
	}
}

func TestRefusesDuringALongStallAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, record := range offerLoad(NewGate("slots", slotCount, targetDelay), peakRate/2, 6*time.Second) {
			if record.isRefused {
				require.LessOrEqual(t, record.latency, maxWait)
			}
			if record.arrival > 1100*time.Millisecond {
				require.True(t, record.isRefused == (record.arrival < 7*time.Second) || record.arrival == 7*time.Second, "%+v", record)
			}
		}
	})
}

// The service has spare capacity, but its usual latency is above the gate's target.
func TestOverloadEndsAlthoughTheUsualLatencyExceedsTheTarget(t *testing.T) {
	const capacity, rate, duration, stallEnd = 512, 5000, 12 * time.Second, 8 * time.Second
	synctest.Test(t, func(t *testing.T) {
		gate, start := NewGate("reads", capacity, 15*time.Millisecond), time.Now()
		var requests sync.WaitGroup
		var lastRefusal atomic.Int64
		for time.Since(start) < duration {
			requests.Go(func() {
				if gate.Acquire(context.Background(), 1) != nil {
					lastRefusal.Store(int64(time.Since(start)))
					return
				}
				// Latency grows with the concurrency: 12 ms alone, and 20 ms at this rate.
				time.Sleep(12*time.Millisecond + time.Duration(gate.GetUtilization()*capacity)*80*time.Microsecond)
				if time.Since(start) > stallEnd-2*maxWait {
					time.Sleep(time.Until(start.Add(stallEnd)))
				}
				gate.Release(1)
			})
			time.Sleep(time.Second / rate)
		}
		requests.Wait()
		require.Positive(t, lastRefusal.Load(), "the stall must cause an overload")
		require.Less(t, time.Duration(lastRefusal.Load()), stallEnd+time.Second)
	})
}

func TestQueuesThroughAGapThatIsShorterThanAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, record := range offerLoad(NewGate("slots", slotCount, 15*time.Millisecond), peakRate*7/10, minStall-2*serviceTime) {
			require.False(t, record.isRefused, "%+v", record)
		}
	})
}

func TestReportsSheddingOnlyDuringAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate("slots", 1, targetDelay)
		require.True(t, gate.TryAcquire(1))
		assert.False(t, gate.IsShedding(), "a full gate still queues")
		require.Error(t, gate.Acquire(t.Context(), 1))
		assert.False(t, gate.IsShedding(), "stalled work says nothing about shared resources")
		gate.Release(1)
		require.True(t, gate.TryAcquire(1))
		assert.True(t, gate.IsShedding())
		time.Sleep(2 * overloadInterval)
		assert.False(t, gate.IsShedding())
	})
}

func TestCancelledWaiterUnblocksLighterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate("bytes", 10, targetDelay)
		require.True(t, gate.TryAcquire(6))
		ctx, cancel := context.WithCancel(t.Context())
		heavy, light := make(chan error, 1), make(chan error, 1)
		go func() { heavy <- gate.Acquire(ctx, 8) }()
		synctest.Wait()
		go func() { light <- gate.Acquire(t.Context(), 4) }()
		synctest.Wait()
		require.Empty(t, light, "the queue is first in, first out")
		cancel()
		assert.Equal(t, model.CodeOverloaded, model.CodeOf(<-heavy))
		assert.NoError(t, <-light)
		assert.InDelta(t, 1, gate.GetUtilization(), 0)
	})
}
