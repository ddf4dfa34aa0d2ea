package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// A backlog at 90% load drains for nine times as long as it grew. Its oldest waiter must not wait for that.
func TestShortPauseDelaysNoRequestByMoreThanItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause, holdTime, arrivalInterval = 3 * testTargetDelay / 2, 900 * time.Microsecond, time.Millisecond
		gate := NewGate(Config{Capacity: 1, TargetDelay: testTargetDelay})
		held, _ := gate.TryAcquire(1)
		time.AfterFunc(pause, held.Release)
		var requests sync.WaitGroup
		for range 20 * pause / arrivalInterval {
			requests.Go(func() {
				startedAt := time.Now()
				permit, err := gate.Acquire(t.Context(), 1)
				assert.NoError(t, err)
				assert.LessOrEqual(t, time.Since(startedAt), pause)
				time.Sleep(holdTime)
				permit.Release()
			})
			time.Sleep(arrivalInterval)
		}
		requests.Wait()
	})
}

// The gate sees neither the pause nor the backlog in the client: only a queue of constant length.
func TestBacklogOfAPausedClientCausesNoRefusal(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		start, rate := time.Now(), 0.9*capacity
		pause := time.Duration(100+traffic.random.IntN(100)) * time.Millisecond
		warmup := time.Second + traffic.service.holdTime
		traffic.process = &testProcess{pausedAt: start.Add(warmup), resumedAt: start.Add(warmup + pause)}
		traffic.connections = make(chan struct{}, int(traffic.service.gate.config.Capacity)+int(capacity/16))
		traffic.sendRequests(rate, warmup+8*time.Second, 1)
		assert.Zero(t, traffic.summarizeOutcomes(start, time.Now().Add(MaxWait)).refusedCount)
	})
}

func TestShortStallBehindAStandingQueueCausesNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Capacity: 4, TargetDelay: testTargetDelay})
		tested := &service{gate: gate, holdTime: testTargetDelay / 4, nextBatch: make(chan struct{})}
		time.AfterFunc(2*stallTimeout, func() { tested.stallFor(3 * testTargetDelay) })
		runClosedLoop(t, 10, time.Now().Add(3*stallTimeout), func() error {
			permit, err := gate.Acquire(t.Context(), 1)
			defer permit.Release()
			tested.serveRequest(1)
			return err
		})
	})
}

// A flood of new connections can itself stall the gateway.
func TestOverloadThatBeginsWithAPauseKeepsMostRequestsTimely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		process := &testProcess{pausedAt: start.Add(-time.Nanosecond), resumedAt: start.Add(150 * time.Millisecond)}
		gate := NewGate(Config{Capacity: 10, TargetDelay: testTargetDelay, IsCPUSaturated: func() bool { return true }})
		var timelyCount atomic.Int64
		const duration, holdTime = 3 * time.Second, 5 * time.Millisecond
		process.waitForPauseEnd()
		runClosedLoop(t, 400, time.Now().Add(duration), func() error {
			startedAt := time.Now()
			permit, err := gate.Acquire(t.Context(), 1)
			defer permit.Release()
			if time.Since(startedAt) <= testTargetDelay {
				timelyCount.Add(1)
			}
			time.Sleep(holdTime)
			return err
		})
		assert.Greater(t, timelyCount.Load(), int64(10*duration/holdTime)/2)
	})
}

func runClosedLoop(t *testing.T, clientCount int, deadline time.Time, sendRequest func() error) {
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for time.Now().Before(deadline) && !t.Failed() {
				assert.NoError(t, sendRequest())
			}
		})
	}
	clients.Wait()
	time.Sleep(2 * overloadInterval)
}
