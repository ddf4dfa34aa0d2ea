package bench

import (
	"cmp"
	"context"
	"math"
	"time"
)

const (
	// searchPrecision is the ratio of a failed rate to a passed rate at which the search ends. It is also
	// the first stride by which a rate falls that passed a short step and failed the full duration.
	searchPrecision = 1.04
	// searchQueueDelayFactor times the write limit bounds the backlog of an overloaded step.
	searchQueueDelayFactor = 4
	// searchPause lets the servers drain their queues after an overloaded step.
	searchPause   = 500 * time.Millisecond
	minSearchRate = 2
	// A failed step whose goodput is at least marginalGoodputShare of its rate is repeated once.
	marginalGoodputShare = 0.8
)

// Search finds the highest open-loop rate that passes. A closed loop estimates the capacity, steps
// of stepDuration bracket and bisect the rate, and a run of load.Duration confirms it. Search calls
// onStep after each run. It returns the last result, which has not passed if no rate does or if
// any answer was wrong.
func (g *Generator) Search(
	ctx context.Context, load Load, stepDuration time.Duration, onStep func(*Result),
) (*Result, error) {
	load.MaxQueueDelay = cmp.Or(load.MaxQueueDelay, searchQueueDelayFactor*load.Limits.Write)
	var result *Result
	var err error
	runStep := func(step Load) (summary Summary, isFinal bool) {
		result, err = g.Run(ctx, step)
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			return summary, true
		}
		onStep(result)
		summary = result.Summarize()
		if !summary.Passed {
			sleepUntil(ctx, time.Now().Add(searchPause))
		}
		return summary, summary.Wrong > 0
	}

	probe := load
	probe.Concurrency, probe.Duration = g.getUntimedConcurrency(), stepDuration/2
	capacity, isFinal := runStep(probe)
	if isFinal || capacity.Succeeded == 0 {
		return result, err
	}
	for search := newRateSearch(capacity.Throughput); ; {
		step := load
		step.Rate = search.rate
		if !search.isConfirming {
			step.Duration = stepDuration
		}
		if summary, isFinal := runStep(step); isFinal || search.recordOutcome(summary.Passed, summary.Goodput) {
			return result, err
		}
	}
}

// rateSearch selects the next rate from the outcomes so far.
type rateSearch struct {
	rate float64
	// passedRate is 0 until a rate passes, and failedRate is infinite until one fails.
	passedRate, failedRate float64
	// stride is the factor by which the rate moves until both are known.
	stride       float64
	isConfirming bool
	// repeatedRate is the last rate whose step was repeated.
	repeatedRate float64
}

func newRateSearch(capacity float64) *rateSearch {
	return &rateSearch{rate: max(math.Round(0.9*capacity), minSearchRate), failedRate: math.Inf(1), stride: 1.15}
}

// recordOutcome takes the outcome at s.rate and reports whether the search is over.
func (s *rateSearch) recordOutcome(passed bool, goodput float64) bool {
	if s.isConfirming {
		s.rate = math.Floor(s.rate / s.stride)
		s.stride = min(s.stride*math.Sqrt(s.stride), 2)
		return passed || s.rate < minSearchRate
	}
	switch {
	case passed:
		s.passedRate = s.rate
	case goodput >= marginalGoodputShare*s.rate && s.repeatedRate != s.rate:
		// One stall fails a short step at any rate, and the bisection would never exceed that rate.
		s.repeatedRate = s.rate
		return false
	default:
		s.failedRate = s.rate
	}
	switch {
	case s.passedRate == 0:
		s.rate = math.Floor(s.rate / s.stride)
		s.stride = min(s.stride*s.stride, 2)
	case math.IsInf(s.failedRate, 1):
		s.rate = math.Ceil(s.rate * s.stride)
		s.stride = min(s.stride*s.stride, 2)
	case s.failedRate <= max(s.passedRate*searchPrecision, s.passedRate+2):
		s.rate, s.stride, s.isConfirming = s.passedRate, searchPrecision, true
	default:
		s.rate = math.Round(math.Sqrt(s.passedRate * s.failedRate))
	}
	return s.rate < minSearchRate
}
