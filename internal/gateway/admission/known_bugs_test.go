package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"photostore/test/knownbug"
)

// saturatedServiceTime gives the gate of offerToSaturatedGate a capacity of 5,000 requests a second.
const saturatedServiceTime = 200 * time.Microsecond

// loadPhase offers factor times the capacity.
type loadPhase struct {
	factor   float64
	duration time.Duration
}

// offerToSaturatedGate returns the waits of the refused requests, in ascending order. Refusals cost nothing.
func offerToSaturatedGate(t *testing.T, phases ...loadPhase) (refusedWaits []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Capacity: 1, TargetDelay: testTargetDelay, IsCPUSaturated: func() bool { return true }})
		var requests sync.WaitGroup
		var mutex sync.Mutex
		sendRequest := func() {
			arrivedAt := time.Now()
			gate.RecordArrival(arrivedAt)
			permit, err := gate.Acquire(t.Context(), 1)
			defer permit.Release()
			if err == nil {
				time.Sleep(saturatedServiceTime)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			refusedWaits = append(refusedWaits, time.Since(arrivedAt))
		}
		for _, phase := range phases {
			interval := time.Duration(float64(saturatedServiceTime) / phase.factor)
			for end := time.Now().Add(phase.duration); time.Now().Before(end); time.Sleep(interval) {
				requests.Go(sendRequest)
			}
		}
		requests.Wait()
		time.Sleep(2 * overloadInterval)
	})
	slices.Sort(refusedWaits)
	return refusedWaits
}

func checkNoRefusal(refusedWaits []time.Duration) error {
	if len(refusedWaits) > 0 {
		return fmt.Errorf("%d requests were refused", len(refusedWaits))
	}
	return nil
}

func TestKnownBugSaturatedGateRefusesBelowItsCapacity(t *testing.T) {
	// The mean load is 91% of the capacity.
	knownbug.ExpectFailure(t, checkNoRefusal(offerToSaturatedGate(t,
		loadPhase{2, 300 * time.Millisecond}, loadPhase{0.9, 20 * time.Second})))
}

func TestKnownBugSaturatedGateRefusesPartOfALargeBurst(t *testing.T) {
	knownbug.ExpectFailure(t, checkNoRefusal(offerToSaturatedGate(t, loadPhase{2, 2 * time.Second})))
}

func TestKnownBugSaturatedGateRefusesAnOverloadLate(t *testing.T) {
	waits := offerToSaturatedGate(t, loadPhase{1.3, 2 * MaxWait})
	var violation error
	if median := waits[len(waits)/2]; median > stallTimeout {
		violation = fmt.Errorf("the median refusal came after %s, expected at most %s", median, stallTimeout)
	}
	knownbug.ExpectFailure(t, violation)
}

// The arrivals at 1.1 times the capacity happen to need no refusal for overloadInterval. The gate then
// lets the backlog grow for stallTimeout before it refuses again.
func TestKnownBugGateEndsASmallOverloadTooEarly(t *testing.T) {
	// Seed 14 of TestOverloadKeepsGoodputAndLatencyAndEndsWithItsCause, which measures a capacity of 1,521/s.
	const seed, capacity = 14, 1520.5
	var violation error
	synctest.Test(t, func(*testing.T) {
		random := rand.New(rand.NewPCG(seed, 1))
		traffic := &load{service: newRandomService(random), name: "key", random: random}
		_, start, end := traffic.sendOverload(capacity)
		if wait, limit := traffic.summarizeOutcomes(start, end).p99Wait, traffic.service.getWaitLimit(); wait > limit {
			violation = fmt.Errorf("the p99 wait during the overload was %s, expected at most %s", wait, limit)
		}
		time.Sleep(2 * overloadInterval)
	})
	knownbug.ExpectFailure(t, violation)
}
