package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// countAdmissions returns how many requests the gate admits at once.
func countAdmissions(t *testing.T, gate *RequestGate) (count int) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for ; ; count++ {
		permit, err := gate.Acquire(ctx)
		if err != nil {
			return count
		}
		defer permit.Release()
	}
}

func recordSizes(gate *RequestGate, sizes ...int64) {
	for index := range 10 * sizeSmoothing {
		gate.RecordSize(sizes[index%len(sizes)])
	}
}

func TestConcurrencyFollowsTheMeanSize(t *testing.T) {
	gate := NewRequestGate(Config{Capacity: 1024})
	assert.Equal(t, 1024, countAdmissions(t, gate))
	recordSizes(gate, 5<<30)
	assert.Equal(t, 32, countAdmissions(t, gate))
	recordSizes(gate, 2_000_000, 5000, 5000, 5000, 5000, 5000, 5000, 5000, 5000, 5000)
	assert.InDelta(t, 300, countAdmissions(t, gate), 50)
	recordSizes(gate, 5000)
	assert.Equal(t, 1024, countAdmissions(t, gate))

	for capacity, expectedCount := range map[int64]int{1: 1, 3: 3, 16: minConcurrency} {
		gate = NewRequestGate(Config{Capacity: capacity})
		recordSizes(gate, 5<<30)
		assert.Equal(t, expectedCount, countAdmissions(t, gate))
	}
}

func TestHundredsOfClientsOfLargeObjectsAreServedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, holdTime = 256, 20 * time.Millisecond
		gate := NewRequestGate(Config{Capacity: 1024, TargetDelay: testTargetDelay})
		recordSizes(gate, 2<<20)
		deadline := time.Now().Add(2 * smallBacklogTolerance)
		runClosedLoop(t, clientCount, deadline, func() error {
			startedAt := time.Now()
			permit, err := gate.Acquire(t.Context())
			defer permit.Release()
			assert.LessOrEqual(t, time.Since(startedAt), clientCount/32*holdTime)
			time.Sleep(holdTime)
			return err
		})
	})
}

// runClosedLoop requires that no request fails, and returns once the gate is idle.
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
	time.Sleep(2 * overloadMemory)
}
