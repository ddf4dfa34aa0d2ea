package admission

import "time"

const (
	// limitInterval is the shortest period over which a completion rate is measured, and
	// minSampleCount the fewest releases in it.
	limitInterval  = 100 * time.Millisecond
	minSampleCount = 32

	limitDecrease = 0.7
	limitIncrease = 1.15
	// minLimitDivisor sets the lowest limit as a share of the capacity.
	minLimitDivisor = 64
	// A decrease that leaves less than minRateShare of the rate shows that the latency was the
	// unloaded one. The gate then tolerates toleranceFactor times as much, decaying by
	// toleranceDecay in each period, so that it probes again after about two seconds.
	minRateShare    = 0.85
	toleranceFactor = 2
	toleranceDecay  = 0.96
)

// overloadLimit is a gate's reduced capacity during an overload. Work beyond what saturates the
// bottleneck only waits there, so the limit falls until the admitted work meets its target latency.
// It stops falling when that costs throughput, as it does if the unloaded latency exceeds the target.
type overloadLimit struct {
	value            float64
	toleratedSeconds float64
	// rateBeforeDecrease, in weight per second, is zero unless the last step was a decrease.
	rateBeforeDecrease float64

	periodStart             time.Time
	sampleCount             int
	releasedWeight, usedSum int64
}

// recordRelease adjusts the limit at the end of a period. used includes weight.
func (l *overloadLimit) recordRelease(now time.Time, weight, used, capacity int64, targetLatency time.Duration) {
	l.sampleCount++
	l.releasedWeight += weight
	l.usedSum += used
	elapsed := now.Sub(l.periodStart)
	if elapsed < limitInterval || l.sampleCount < minSampleCount {
		return
	}
	rate := float64(l.releasedWeight) / elapsed.Seconds()
	latencySeconds := float64(l.usedSum) / float64(l.sampleCount) / rate // Little's law.
	next := overloadLimit{value: l.value * limitIncrease, toleratedSeconds: l.toleratedSeconds * toleranceDecay, periodStart: now}
	if rate < minRateShare*l.rateBeforeDecrease {
		next.value, next.toleratedSeconds = l.value/limitDecrease, toleranceFactor*latencySeconds
	} else if latencySeconds > max(targetLatency.Seconds(), l.toleratedSeconds) {
		next.value, next.rateBeforeDecrease = l.value*limitDecrease, rate
	}
	next.value = min(max(next.value, float64(capacity)/minLimitDivisor), float64(capacity))
	*l = next
}
