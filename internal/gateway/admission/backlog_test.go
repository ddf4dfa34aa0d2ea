package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"photostore/test/knownbug"
)

// saturatedServiceTime gives the gate of offerToSaturatedGate a capacity of 5,000 requests a second.
const saturatedServiceTime = 200 * time.Microsecond

// loadPhase offers factor times the capacity.
type loadPhase struct {
	factor   float64
	duration time.Duration
}

// offerToSaturatedGate returns the waits of the refused requests, in ascending order.
func offerToSaturatedGate(t *testing.T, phases ...loadPhase) (refusedWaits []time.Duration) {
	refusedWaits, _ = measureSaturatedGate(t, phases...)
	return refusedWaits
}

// measureSaturatedGate returns the waits in ascending order. Refusals cost nothing.
func measureSaturatedGate(t *testing.T, phases ...loadPhase) (refusedWaits, admittedWaits []time.Duration) {
	return measureGateWithServiceTime(t, saturatedServiceTime, phases...)
}

func measureGateWithServiceTime(
	t *testing.T, serviceTime time.Duration, phases ...loadPhase,
) (refusedWaits, admittedWaits []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Capacity: 1, TargetDelay: testTargetDelay, IsCPUSaturated: func() bool { return true }})
		var requests sync.WaitGroup
		var mutex sync.Mutex
		sendRequest := func() {
			arrivedAt := time.Now()
			gate.RecordArrival(arrivedAt)
			permit, err := gate.Acquire(t.Context(), 1)
			defer permit.Release()
			wait, waits := time.Since(arrivedAt), &refusedWaits
			if err == nil {
				waits = &admittedWaits
				time.Sleep(serviceTime)
			}
			mutex.Lock()
			defer mutex.Unlock()
			*waits = append(*waits, wait)
		}
		for _, phase := range phases {
			interval := time.Duration(float64(serviceTime) / phase.factor)
			for end := time.Now().Add(phase.duration); time.Now().Before(end); time.Sleep(interval) {
				requests.Go(sendRequest)
			}
		}
		requests.Wait()
		time.Sleep(2 * overloadInterval)
	})
	slices.Sort(refusedWaits)
	slices.Sort(admittedWaits)
	return refusedWaits, admittedWaits
}

func TestSaturatedGateRefusesALargeOverloadSoon(t *testing.T) {
	waits := offerToSaturatedGate(t, loadPhase{1.3, 2 * MaxWait})
	assert.LessOrEqual(t, waits[len(waits)*9/10], stallTimeout)
}

// The refusals are paced, so the queue is still long when the arrivals fall.
func TestSaturatedGateAdmitsNoLateRequestOfAnOverload(t *testing.T) {
	t.Parallel()
	_, waits := measureSaturatedGate(t, loadPhase{0.9, 4 * time.Second})
	assert.Less(t, slices.Max(waits), testTargetDelay)
	_, waits = measureSaturatedGate(t, loadPhase{2.5, 6 * time.Second}, loadPhase{0.5, 2 * time.Second})
	assert.LessOrEqual(t, slices.Max(waits), 2*testTargetDelay)
	assert.GreaterOrEqual(t, len(waits), int(7*time.Second/saturatedServiceTime), "no timely request is refused")
}

func TestKnownBugSlowSaturatedGatewayRefusesLate(t *testing.T) {
	t.Parallel()
	_, waits := measureGateWithServiceTime(t, 2*time.Millisecond, loadPhase{1.5, 20 * time.Second})
	var violation error
	if longest := slices.Max(waits); longest > maxExcusedWait {
		violation = fmt.Errorf("a request was served after %v, expected a refusal within %v", longest, maxExcusedWait)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestFrequentStallsDoNotHideAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Capacity: 1, TargetDelay: testTargetDelay, IsCPUSaturated: func() bool { return true }})
		var admittedCount, lateCount atomic.Int64
		runClosedLoop(t, 500, time.Now().Add(2*MaxWait), func() error {
			startedAt := time.Now()
			if permit, err := gate.Acquire(t.Context(), 1); err == nil {
				defer permit.Release()
				if time.Since(startedAt) > stallTimeout {
					lateCount.Add(1)
				}
				if time.Sleep(saturatedServiceTime); admittedCount.Add(1)%5000 == 0 {
					time.Sleep(200 * time.Millisecond)
				}
			}
			return nil
		})
		assert.Zero(t, lateCount.Load())
	})
}

func TestSaturatedGateRefusesNothingBelowItsCapacity(t *testing.T) {
	// The mean load is 91% of the capacity.
	refusedCount := len(offerToSaturatedGate(t, loadPhase{2, 300 * time.Millisecond}, loadPhase{0.9, 20 * time.Second}))
	assert.Zero(t, refusedCount)
}

func TestSaturatedGateRefusesNoPartOfALargeBurst(t *testing.T) {
	refusedCount := len(offerToSaturatedGate(t, loadPhase{2, 2 * time.Second}))
	assert.Zero(t, refusedCount)
}

// The arrivals at 1.1 times the capacity happen to need no refusal for overloadInterval.
func TestSmallOverloadResumesBeforeItsWaitsGrowLong(t *testing.T) {
	// Seed 14 of TestOverloadKeepsGoodputAndLatencyAndEndsWithItsCause, which measures a capacity of 1,521/s.
	const seed, capacity = 14, 1520.5
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(seed, 1))
		traffic := &load{service: newRandomService(random), name: "key", random: random}
		_, start, end := traffic.sendOverload(capacity)
		assert.LessOrEqual(t, traffic.summarizeOutcomes(start, end).p99Wait, traffic.service.getWaitLimit())
		time.Sleep(2 * overloadInterval)
	})
}

func TestElectionSoonAfterAnOverloadCausesNoRefusal(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		rate := (0.5 + 0.4*traffic.random.Float64()) * capacity
		traffic.sendRequests(1.5*capacity, 3*time.Second+2*traffic.service.holdTime, 1)
		traffic.sendRequests(rate, time.Second, 1)
		start := time.Now()
		traffic.service.stallFor(500 * time.Millisecond)
		traffic.sendRequests(rate, 3*time.Second, 1)
		assert.Zero(t, traffic.summarizeOutcomes(start, time.Now().Add(MaxWait)).refusedCount)
	})
}
