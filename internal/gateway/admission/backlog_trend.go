package admission

import "time"

const (
	trendInterval = 250 * time.Millisecond
	// A trend covers stallTimeout, in two halves.
	trendIntervalCount = int(stallTimeout / trendInterval)
	trendHalfCount     = trendIntervalCount / 2
	// A backlog grows if it gains 1/minGrowthDivisor of its transfers, and each half has 1/minHalfDivisor of that gain.
	minGrowthDivisor, minHalfDivisor = 4, 4
)

// backlogSample describes a queue of transfers at one time.
type backlogSample struct {
	// transferCount includes the transfers in flight, so it is constant for clients that each wait for their answer.
	transferCount int
	// admittedWeight counts since the queue's creation.
	admittedWeight, queuedWeight int64
}

// backlogTrend shows an overload of transfers before a waiter has waited for stallTimeout. At 1.2 times the capacity
// that takes 12 s, and all transfers are late meanwhile.
//
// The age of a backlog is no evidence, because clients with many parallel transfers keep one for as long as they run.
// It must also have grown throughout, or be too long to drain within stallTimeout. journal/disk-overload.md has the
// measurements. The zero value has no samples.
type backlogTrend struct {
	// samples is in order of time, and has no stall.
	samples   []backlogSample
	sampledAt time.Time
}

func (t *backlogTrend) reset() { t.samples = t.samples[:0] }

// addSample keeps one sample for each trendInterval.
func (t *backlogTrend) addSample(now time.Time, sample backlogSample) {
	count := len(t.samples)
	if count > 0 && now.Sub(t.sampledAt) < trendInterval {
		return
	}
	isStalled := count >= 2 && t.samples[count-2].admittedWeight == sample.admittedWeight
	if isPaused := now.Sub(t.sampledAt) >= 2*trendInterval; isStalled || isPaused {
		t.reset()
	}
	t.samples, t.sampledAt = append(t.samples[max(len(t.samples)-trendIntervalCount, 0):], sample), now
}

func (t *backlogTrend) showsOverload() bool { return t.isGrowing() || t.isTooLong() }

func (t *backlogTrend) isGrowing() bool {
	if len(t.samples) <= trendIntervalCount {
		return false
	}
	first, middle := t.samples[0].transferCount, t.samples[trendHalfCount].transferCount
	last := t.samples[trendIntervalCount].transferCount
	growth := last - first
	return growth > max(maxParallelTransfers, first/minGrowthDivisor) &&
		min(middle-first, last-middle) >= growth/minHalfDivisor
}

// isTooLong reports whether the newest waiter will wait for stallTimeout, even at the rate of the best recent interval.
func (t *backlogTrend) isTooLong() bool {
	if len(t.samples) <= trendHalfCount {
		return false
	}
	var bestWeight int64
	for index, sample := range t.samples[1:] {
		bestWeight = max(bestWeight, sample.admittedWeight-t.samples[index].admittedWeight)
	}
	return t.samples[len(t.samples)-1].queuedWeight > int64(trendIntervalCount)*bestWeight
}
