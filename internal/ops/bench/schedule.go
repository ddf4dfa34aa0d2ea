package bench

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// arrival is one request of an open loop.
type arrival struct {
	intendedStart time.Time
	operation     Operation
}

// droppedArrivals is a key of schedule.droppedCounts.
type droppedArrivals struct {
	second    int
	operation Operation
}

// schedule is a Poisson process of intended starts, whose rate and mix are constant within each second.
// A backlog takes no memory: it is the distance between the clock and the next intended start.
type schedule struct {
	load     Load
	workload *parsedWorkload

	mutex sync.Mutex
	// nextSeconds is relative to load.Start. It lies in second, which has mix and rate.
	nextSeconds float64
	second      int
	mix         weightedList[Operation]
	rate        float64
	// droppedCounts counts the measured starts that exceeded load.MaxQueueDelay.
	droppedCounts map[droppedArrivals]int
}

func newSchedule(load Load, workload *parsedWorkload) *schedule {
	s := &schedule{
		load: load, workload: workload, nextSeconds: -load.Warmup.Seconds(), droppedCounts: map[droppedArrivals]int{},
	}
	s.beginSecond(int(math.Floor(s.nextSeconds)))
	return s
}

func (s *schedule) beginSecond(second int) {
	mix, rateFactor := s.workload.computeTraffic(second)
	s.second, s.mix, s.rate = second, mix, rateFactor*s.load.Rate
}

// advanceStart returns the operation of the start that it leaves.
func (s *schedule) advanceStart() Operation {
	operation := s.mix.selectValue(rand.Float64())
	// The process has no memory, so a gap that crosses the end of a second is drawn again from there.
	s.nextSeconds += rand.ExpFloat64() / s.rate
	for s.nextSeconds >= float64(s.second+1) && float64(s.second) < s.load.Duration.Seconds() {
		s.beginSecond(s.second + 1)
		s.nextSeconds = float64(s.second) + rand.ExpFloat64()/s.rate
	}
	return operation
}

// dropExpiredStarts only counts them, so that a rate far above the target's costs little CPU.
func (s *schedule) dropExpiredStarts(now time.Time) {
	expiredSeconds := min(now.Sub(s.load.Start)-s.load.MaxQueueDelay, s.load.Duration).Seconds()
	for s.nextSeconds < expiredSeconds {
		second := s.second
		if operation := s.advanceStart(); second >= 0 {
			s.droppedCounts[droppedArrivals{second, operation}]++
		}
	}
}

// takeDue consumes the next arrival if its start has passed. Otherwise it returns only the time of the
// next one, or of the end of the run.
func (s *schedule) takeDue() (next arrival, isDue bool) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpiredStarts(now)
	if s.nextSeconds >= s.load.Duration.Seconds() {
		return arrival{intendedStart: s.load.Start.Add(s.load.Duration)}, false
	}
	next.intendedStart = s.load.Start.Add(time.Duration(s.nextSeconds * float64(time.Second)))
	if next.intendedStart.After(now) {
		return next, false
	}
	next.operation = s.advanceStart()
	return next, true
}
