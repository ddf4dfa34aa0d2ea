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
	// unloadedLatencyFactor times the latency at the lowest limit replaces an unreachable target.
	unloadedLatencyFactor = 2
)

// overloadLimit is a gate's reduced capacity during an overload. Work beyond what saturates the
// bottleneck only waits there, so the limit falls until the admitted work meets its target latency.
type overloadLimit struct {
	value float64
	// targetSeconds is the gate's target, unless the lowest limit has missed that.
	targetSeconds float64

	periodStart             time.Time
	sampleCount             int
	releasedWeight, usedSum int64
}

// recordRelease adjusts the limit at the end of a period. used includes weight.
func (l *overloadLimit) recordRelease(now time.Time, weight, used, capacity int64) {
	l.sampleCount++
	l.releasedWeight += weight
	l.usedSum += used
	elapsed := now.Sub(l.periodStart)
	if elapsed < limitInterval || l.sampleCount < minSampleCount {
		return
	}
	rate := float64(l.releasedWeight) / elapsed.Seconds()
	latencySeconds := float64(l.usedSum) / float64(l.sampleCount) / rate // Little's law.
	minValue := float64(capacity) / minLimitDivisor
	next := overloadLimit{targetSeconds: l.targetSeconds, periodStart: now}
	switch {
	case latencySeconds <= l.targetSeconds:
		next.value = min(l.value*limitIncrease, float64(capacity))
	case l.value > minValue || float64(l.usedSum-l.releasedWeight)/float64(l.sampleCount) > minValue:
		// The second condition means that work admitted under a higher limit is still finishing.
		next.value = max(l.value*limitDecrease, minValue)
	default:
		next.value, next.targetSeconds = float64(capacity), unloadedLatencyFactor*latencySeconds
	}
	*l = next
}
