package admission

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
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
	testTargetDelay = 20 * time.Millisecond
	seedCount       = 16
)

// service is the resource behind a gate, in the virtual time of testing/synctest. A request first
// waits for a batch, whose cost is fixed and so favours large batches, and then for holdTime.
type service struct {
	gate                *Gate
	batchTime, itemTime time.Duration
	holdTime            time.Duration
	mutex               sync.Mutex
	nextBatch           chan struct{}
	nextBatchSize       int
	isBatchRunning      bool
	stalledUntil        time.Time
}

// newRandomService covers services that are dominated by batches and by slow clients.
func newRandomService(random *rand.Rand) *service {
	created := &service{
		batchTime: time.Duration(5+random.IntN(20)) * time.Millisecond,
		itemTime:  time.Duration(random.IntN(300)) * time.Microsecond,
		holdTime:  []time.Duration{0, 20, 200, 2000}[random.IntN(4)] * time.Millisecond,
		nextBatch: make(chan struct{}),
	}
	capacity := 48 + random.Int64N(32) + created.holdTime.Milliseconds()/2
	created.gate = NewGate(Config{Resource: "requests", Capacity: capacity, TargetDelay: testTargetDelay})
	return created
}

// getWaitLimit bounds the p99 wait of admitted requests. Units are not preempted, so after they
// have all been taken at once, a wait is a part of the hold time.
func (s *service) getWaitLimit() time.Duration { return max(5*testTargetDelay, s.holdTime/4) }

func (s *service) stallFor(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stalledUntil = time.Now().Add(duration)
}

func (s *service) waitForStallEnd() {
	s.mutex.Lock()
	until := s.stalledUntil
	s.mutex.Unlock()
	time.Sleep(time.Until(until))
}

func (s *service) serveRequest(holdFactor float64) {
	s.mutex.Lock()
	batch := s.nextBatch
	s.nextBatchSize++
	if !s.isBatchRunning {
		go s.runBatches(s.takeNextBatch())
	}
	s.mutex.Unlock()
	<-batch
	time.Sleep(time.Duration(holdFactor * float64(s.holdTime)))
	s.waitForStallEnd()
}

// takeNextBatch requires the mutex.
func (s *service) takeNextBatch() (batch chan struct{}, size int) {
	batch, size = s.nextBatch, s.nextBatchSize
	s.nextBatch, s.nextBatchSize, s.isBatchRunning = make(chan struct{}), 0, size > 0
	return batch, size
}

// runBatches orders the events of one instant, so that batch sizes do not depend on goroutine scheduling:
// first all other events, then the start of the next batch, then the completion of the finished one.
func (s *service) runBatches(batch chan struct{}, size int) {
	for size > 0 {
		time.Sleep(s.batchTime + time.Duration(size)*s.itemTime)
		s.waitForStallEnd()
		synctest.Wait()
		finished := batch
		s.mutex.Lock()
		batch, size = s.takeNextBatch()
		s.mutex.Unlock()
		close(finished)
	}
}

// measureCapacity returns the requests per second of as many closed-loop clients as the gate has units.
func (s *service) measureCapacity() float64 {
	duration := 2*time.Second + 10*s.holdTime
	var clients sync.WaitGroup
	var count atomic.Int64
	deadline := time.Now().Add(duration)
	for index := range s.gate.config.Capacity {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			serveRandomRequest := func() { s.serveRequest(0.5 + random.Float64()) }
			for serveRandomRequest(); time.Now().Before(deadline); serveRandomRequest() {
				count.Add(1)
			}
		})
		// Client 0 must start the first batch in every run.
		synctest.Wait()
	}
	clients.Wait()
	return float64(count.Load()) / duration.Seconds()
}

// testProcess keeps the requests of its pause from reaching the gate.
type testProcess struct {
	pausedAt, resumedAt time.Time
}

func (p *testProcess) waitForPauseEnd() {
	if p != nil && time.Now().After(p.pausedAt) {
		time.Sleep(time.Until(p.resumedAt))
	}
}

type outcome struct {
	decidedAt time.Time
	wait      time.Duration
	isRefused bool
}

// load is the open-loop traffic of one access key.
type load struct {
	service  *service
	name     string
	process  *testProcess
	random   *rand.Rand
	requests sync.WaitGroup
	mutex    sync.Mutex
	outcomes []outcome
	// connections, unless nil, bounds the requests in flight. The others wait in the client.
	connections chan struct{}
}

// sendRequests offers Poisson arrivals. A request holds its unit for costFactor service times.
func (l *load) sendRequests(perSecond float64, duration time.Duration, costFactor int) {
	ctx := WithRequest(context.Background(), &Request{Name: l.name})
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		time.Sleep(time.Duration(l.random.ExpFloat64() / perSecond * float64(time.Second)))
		holdFactor := 0.5 + l.random.Float64()
		l.requests.Go(func() {
			l.process.waitForPauseEnd()
			if l.connections != nil {
				l.connections <- struct{}{}
				defer func() { <-l.connections }()
			}
			startedAt := time.Now()
			l.service.gate.RecordArrival(startedAt)
			permit, err := l.service.gate.Acquire(ctx, 1)
			defer permit.Release()
			l.mutex.Lock()
			l.outcomes = append(l.outcomes, outcome{time.Now(), time.Since(startedAt), err != nil})
			l.mutex.Unlock()
			for step := 0; err == nil && step < costFactor; step++ {
				l.service.serveRequest(holdFactor)
			}
		})
	}
}

type summary struct {
	admittedPerSecond float64
	refusedCount      int
	p99Wait           time.Duration
}

// summarizeOutcomes waits for all requests, and covers those that were decided from start to end.
func (l *load) summarizeOutcomes(start, end time.Time) (result summary) {
	l.requests.Wait()
	var waits []time.Duration
	for _, decided := range l.outcomes {
		switch {
		case decided.decidedAt.Before(start) || decided.decidedAt.After(end):
		case decided.isRefused:
			result.refusedCount++
		default:
			waits = append(waits, decided.wait)
		}
	}
	slices.Sort(waits)
	result.admittedPerSecond = float64(len(waits)) / end.Sub(start).Seconds()
	if len(waits) > 0 {
		result.p99Wait = waits[len(waits)*99/100]
	}
	return result
}

// checkRandomServices runs check for each seed, and then requires that the gate is idle.
func checkRandomServices(t *testing.T, check func(t *testing.T, traffic *load, capacity float64)) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				tested := newRandomService(random)
				capacity := tested.measureCapacity()
				t.Logf("batch %v, item %v, hold %v, capacity %.0f/s",
					tested.batchTime, tested.itemTime, tested.holdTime, capacity)
				check(t, &load{service: tested, name: "key", random: random}, capacity)
				time.Sleep(2 * overloadInterval)
				tested.gate.mutex.Lock()
				defer tested.gate.mutex.Unlock()
				assert.Zero(t, tested.gate.GetUtilization())
				assert.Empty(t, tested.gate.queues)
				assert.Nil(t, tested.gate.expiryTimer)
			})
		})
	}
}

// sendOverload offers factor times capacity until end, and then less than capacity. The overload is
// several seconds old at start.
func (l *load) sendOverload(capacity float64) (factor float64, start, end time.Time) {
	factor = []float64{1.1, 1.5, 2, 5}[l.random.IntN(4)]
	l.sendRequests(factor*capacity, 3*time.Second+2*l.service.holdTime, 1)
	if l.random.IntN(2) == 0 {
		l.service.stallFor(3 * time.Second)
		l.sendRequests(factor*capacity, 4*time.Second+2*l.service.holdTime, 1)
	}
	start = time.Now()
	l.sendRequests(factor*capacity, 6*time.Second, 1)
	end = time.Now()
	l.sendRequests(0.8*capacity, 4*time.Second, 1)
	return factor, start, end
}

func TestOverloadKeepsGoodputAndLatencyAndEndsWithItsCause(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		factor, start, end := traffic.sendOverload(capacity)
		during := traffic.summarizeOutcomes(start, end)
		assert.GreaterOrEqual(t, during.admittedPerSecond, 0.9*capacity, "at %g times the capacity", factor)
		assert.LessOrEqual(t, during.p99Wait, traffic.service.getWaitLimit(), "at %g times the capacity", factor)
		if factor >= 2 {
			assert.LessOrEqual(t, during.p99Wait, testTargetDelay+expiryInterval, "at %g times the capacity", factor)
		}
		assert.Zero(t, traffic.summarizeOutcomes(end.Add(time.Second), time.Now()).refusedCount)
	})
}

func TestElectionBelowCapacityCausesNoRefusal(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		rate := (0.3 + 0.6*traffic.random.Float64()) * capacity
		checkStallCausesNoRefusal(t, traffic, rate, time.Duration(1+traffic.random.IntN(10))*100*time.Millisecond)
	})
}

func TestLongElectionAtSevenTenthsOfTheCapacityCausesNoRefusal(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		checkStallCausesNoRefusal(t, traffic, 0.7*capacity, 1200*time.Millisecond)
	})
}

func checkStallCausesNoRefusal(t *testing.T, traffic *load, rate float64, stall time.Duration) {
	start := time.Now()
	traffic.sendRequests(rate, time.Second+traffic.service.holdTime, 1)
	traffic.service.stallFor(stall)
	traffic.sendRequests(rate, 12*time.Second, 1)
	assert.Zero(t, traffic.summarizeOutcomes(start, time.Now().Add(MaxWait)).refusedCount)
}

func TestRefusalsEndWithinASecondOfALongStall(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		rate := (0.3 + 0.5*traffic.random.Float64()) * capacity
		stall := 2*traffic.service.holdTime + time.Duration(3+traffic.random.IntN(5))*time.Second
		traffic.sendRequests(rate, time.Second, 1)
		traffic.service.stallFor(stall)
		end := time.Now().Add(stall)
		traffic.sendRequests(rate, stall+5*time.Second, 1)
		after := traffic.summarizeOutcomes(end.Add(time.Second), time.Now())
		assert.Zero(t, after.refusedCount)
		assert.LessOrEqual(t, after.p99Wait, traffic.service.getWaitLimit())
		longest := slices.MaxFunc(traffic.outcomes, func(a, b outcome) int { return cmp.Compare(a.wait, b.wait) })
		assert.LessOrEqual(t, longest.wait, stallTimeout+expiryInterval, "a stall gets refusals, not an unbounded wait")
	})
}

func TestFloodOfCostlyRequestsLeavesAnotherKeyItsShare(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		var flooderRefusalCount atomic.Int64
		traffic.service.gate.config.RecordRefusals = func(name string, count int) {
			if name == "flooder" {
				flooderRefusalCount.Add(int64(count))
			}
		}
		flood := &load{
			service: traffic.service, name: "flooder", random: rand.New(rand.NewPCG(traffic.random.Uint64(), 0)),
		}
		const costFactor = 4
		// Units are not preempted, so a key gains its share only as the flooder's requests end.
		warmup := time.Second + costFactor*traffic.service.holdTime
		var senders sync.WaitGroup
		senders.Go(func() { flood.sendRequests(capacity, 2*warmup+5*time.Second, costFactor) })
		time.Sleep(warmup)
		traffic.sendRequests(0.3*capacity, warmup, 1)
		start := time.Now()
		traffic.sendRequests(0.3*capacity, 5*time.Second, 1)
		senders.Wait()
		flooded := flood.summarizeOutcomes(start, time.Now())
		assert.Positive(t, flooded.admittedPerSecond)
		assert.Zero(t, traffic.summarizeOutcomes(start, time.Now()).refusedCount)
		assert.GreaterOrEqual(t, int(flooderRefusalCount.Load()), max(1, flooded.refusedCount))
	})
}

func TestSaturatedProcessKeepsGoodputAndPacesItsRefusals(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		traffic.service.gate.config.IsCPUSaturated = func() bool { return true }
		traffic.sendRequests(3*capacity, 2*MaxWait, 1)
		start := time.Now()
		traffic.sendRequests(3*capacity, 3*time.Second, 1)
		during := traffic.summarizeOutcomes(start, time.Now())
		assert.GreaterOrEqual(t, during.admittedPerSecond, 0.9*capacity)
		assert.LessOrEqual(t, during.p99Wait, traffic.service.getWaitLimit())
		assert.Positive(t, during.refusedCount)
		admittedCount, earlyRefusalCount := 0, 0
		for _, decided := range traffic.outcomes {
			if !decided.isRefused {
				admittedCount++
			} else if decided.wait < saturatedTimeout {
				earlyRefusalCount++
			}
		}
		assert.LessOrEqual(t, earlyRefusalCount, admittedCount/admissionsPerRefusal)
	})
}

func TestBurstThatSaturatesTheProcessCausesNoRefusal(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		traffic.service.gate.config.IsCPUSaturated = func() bool { return true }
		start := time.Now()
		traffic.sendRequests(min(2*capacity, 0.4*maxRefusalCredit), 2*time.Second, 1)
		assert.Zero(t, traffic.summarizeOutcomes(start, time.Now().Add(MaxWait)).refusedCount)
	})
}

func TestPauseOfTheProcessNearCapacityCausesNoRefusal(t *testing.T) {
	checkRandomServices(t, func(t *testing.T, traffic *load, capacity float64) {
		start, rate := time.Now(), 0.9*capacity
		pause := time.Duration(100+traffic.random.IntN(200)) * time.Millisecond
		warmup := time.Second + traffic.service.holdTime
		traffic.process = &testProcess{pausedAt: start.Add(warmup), resumedAt: start.Add(warmup + pause)}
		traffic.sendRequests(rate, warmup+8*time.Second, 1)
		assert.Zero(t, traffic.summarizeOutcomes(start, time.Now().Add(MaxWait)).refusedCount)
	})
}

func TestCancelledWaiterUnblocksASmallerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Capacity: 4, TargetDelay: time.Second})
		held, _ := gate.TryAcquire(2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		go func() {
			_, err := gate.Acquire(ctx, 3)
			assert.Equal(t, model.CodeOverloaded, model.CodeOf(err))
		}()
		synctest.Wait()
		_, isAcquired := gate.TryAcquire(1)
		assert.False(t, isAcquired, "a waiter is not overtaken")
		small, err := gate.Acquire(t.Context(), 1)
		require.NoError(t, err)
		small.Release()
		held.Release()
		held.Release()
		assert.Zero(t, gate.GetUtilization())
	})
}

func TestResumedTransferIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{Capacity: 1, TargetDelay: testTargetDelay})
		held, _ := gate.TryAcquire(1)
		time.AfterFunc(5*MaxWait, held.Release)
		resumed, err := gate.Acquire(WithTransferInProgress(t.Context()), 1)
		require.NoError(t, err)
		resumed.Release()
	})
}

func TestThumbnailOvertakesWaitingPhotos(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const photoSize, holdTime = 2 << 20, 10 * time.Millisecond
		gate := NewGate(Config{Capacity: 4 * photoSize, TargetDelay: time.Second})
		var photos sync.WaitGroup
		defer photos.Wait()
		for range 200 {
			photos.Go(func() {
				permit, err := gate.Acquire(t.Context(), photoSize)
				assert.NoError(t, err)
				time.Sleep(holdTime)
				permit.Release()
			})
		}
		synctest.Wait()
		startedAt := time.Now()
		permit, err := gate.Acquire(t.Context(), 14_000)
		require.NoError(t, err)
		permit.Release()
		assert.LessOrEqual(t, time.Since(startedAt), holdTime)
	})
}

func TestRequestHoldsNoSlotWhileItWaitsAtAnotherGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, memory := NewGate(Config{Capacity: 1}), NewGate(Config{Capacity: 1, TargetDelay: testTargetDelay})
		var request Request
		request.Name = "key"
		slot, _ := slots.TryAcquire(1)
		request.Slot.SetPermit(slot, false)
		held, _ := memory.TryAcquire(1)
		time.AfterFunc(time.Second, func() {
			assert.Zero(t, slots.GetUtilization())
			held.Release()
		})
		_, err := memory.Acquire(WithRequest(t.Context(), &request), 1)
		require.NoError(t, err)
		assert.EqualValues(t, 1, slots.GetUtilization())
	})
}

func TestUncontendedRequestAllocatesNothingAndIsNotIdentified(t *testing.T) {
	gate := NewGate(Config{Capacity: 1})
	ctx := WithRequest(t.Context(), &Request{ComputeName: func() string { panic("identified") }})
	assert.Zero(t, testing.AllocsPerRun(100, func() {
		permit, _ := gate.Acquire(ctx, 1)
		permit.Release()
	}))
}

func BenchmarkUncontendedRequest(b *testing.B) {
	gate, now := NewGate(Config{Capacity: 1}), time.Now()
	for b.Loop() {
		gate.RecordArrival(now)
		permit, _ := gate.Acquire(b.Context(), 1)
		permit.Release()
	}
}
