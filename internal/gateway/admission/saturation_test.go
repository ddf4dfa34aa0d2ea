package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// coreOutcome describes the last two seconds of overloadCore.
type coreOutcome struct {
	// goodput is a share of the core's capacity.
	goodput                         float64
	refusedCount                    int
	maxAdmittedWait, maxRefusedWait time.Duration
}

// overloadCore offers factor times the capacity of one core, on which a refusal costs two thirds of an answer.
// The clients share a pool of connections, and drop no request.
func overloadCore(t *testing.T, factor float64) (result coreOutcome) {
	const answerCost, connectionCount = 200 * time.Microsecond, 1000
	const warmup, duration = 4 * time.Second, 2 * time.Second
	gate := NewGate(Config{Capacity: 32, TargetDelay: testTargetDelay, IsCPUSaturated: func() bool { return true }})
	core, connections := make(chan struct{}, 1), make(chan struct{}, connectionCount)
	start, end := time.Now().Add(warmup), time.Now().Add(warmup+duration)
	var requests sync.WaitGroup
	for ; time.Now().Before(end); time.Sleep(time.Duration(float64(answerCost) / factor)) {
		connections <- struct{}{}
		requests.Go(func() {
			arrivedAt := time.Now()
			permit, err := gate.Acquire(t.Context(), 1)
			wait, isMeasured := time.Since(arrivedAt), time.Now().After(start) && time.Now().Before(end)
			core <- struct{}{}
			if err == nil {
				time.Sleep(answerCost)
			} else {
				time.Sleep(answerCost * 2 / 3)
			}
			if isMeasured && err == nil {
				result.goodput += float64(answerCost) / float64(duration)
				result.maxAdmittedWait = max(result.maxAdmittedWait, wait)
			} else if isMeasured {
				result.refusedCount++
				result.maxRefusedWait = max(result.maxRefusedWait, wait)
			}
			<-core
			permit.Release()
			<-connections
		})
	}
	requests.Wait()
	time.Sleep(2 * overloadInterval)
	return result
}

func TestSaturatedCoreRefusesASmallExcessQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcome := overloadCore(t, 1.02)
		assert.Positive(t, outcome.refusedCount)
		assert.LessOrEqual(t, outcome.maxRefusedWait, testTargetDelay+expiryInterval)
		assert.LessOrEqual(t, outcome.maxAdmittedWait, testTargetDelay+expiryInterval)
		assert.GreaterOrEqual(t, outcome.goodput, 0.9)
	})
}

func TestSaturatedCoreAdmitsOnlyTimelyRequestsAndKeepsItsGoodput(t *testing.T) {
	for _, factor := range []float64{1.2, 2.5, 5} {
		synctest.Test(t, func(t *testing.T) {
			outcome := overloadCore(t, factor)
			assert.Positive(t, outcome.refusedCount, "factor %g", factor)
			assert.LessOrEqual(t, outcome.maxRefusedWait, saturatedTimeout+expiryInterval, "factor %g", factor)
			assert.LessOrEqual(t, outcome.maxAdmittedWait, 2*testTargetDelay, "factor %g", factor)
			assert.GreaterOrEqual(t, outcome.goodput, 0.9, "factor %g", factor)
		})
	}
}
