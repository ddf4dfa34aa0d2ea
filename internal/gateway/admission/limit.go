package admission

import "time"

const (
	// limitInterval is the shortest period over which a completion rate is measured, and
	// minSampleCount the fewest releases in it.
	limitInterval  = 100 * time.Millisecond
	minSampleCount = 32

	// The steps are small because a limit below the best one shrinks every batch behind the gate.
	limitDecrease = 0.85
	limitIncrease = 1.08
	// minLimitDivisor sets the lowest limit as a share of the capacity.
	minLimitDivisor = 64
	// unloadedLatencyFactor times the latency at the lowest limit replaces an unreachable target.
	unloadedLatencyFactor = 2
	// usualLatencySmoothing is the reciprocal of one period's weight in the usual latency, which
	// raises the target to at most maxTargetFactor times the configured one.
	usualLatencySmoothing = 32
	maxTargetFactor       = 3
)

// period accumulates the releases from which Little's law gives a latency.
type period struct {
	start                   time.Time
	sampleCount             int
	releasedWeight, usedSum int64
}

// addRelease reports whether the period is complete. used includes weight.
func (p *period) addRelease(now time.Time, weight, used int64) bool {
	p.sampleCount++
	p.releasedWeight += weight
	p.usedSum += used
	return now.Sub(p.start) >= limitInterval && p.sampleCount >= minSampleCount
}

func (p *period) computeLatencySeconds(now time.Time) float64 {
	rate := float64(p.releasedWeight) / now.Sub(p.start).Seconds()
	return float64(p.usedSum) / float64(p.sampleCount) / rate
}

// usualLatency is a moving average of the latency while the gate is at most half used.
type usualLatency struct {
	seconds float64
	period
}

// recordRelease leaves out the periods with a stall, a backlog or an idle gap.
func (u *usualLatency) recordRelease(now time.Time, weight, used, capacity int64) {
	if used > capacity/2 || now.Sub(u.start) > 2*limitInterval {
		u.period = period{start: now}
	} else if u.addRelease(now, weight, used-weight) {
		u.seconds += (u.computeLatencySeconds(now) - u.seconds) / usualLatencySmoothing
		u.period = period{start: now}
	}
}

// computeTargetSeconds returns the latency target of an overload. A target below the usual latency
// would lower the limit until the gate refuses a load that it can serve, and so never end the overload.
func (u *usualLatency) computeTargetSeconds(configured time.Duration) float64 {
	return min(max(unloadedLatencyFactor*u.seconds, configured.Seconds()), maxTargetFactor*configured.Seconds())
}

// overloadLimit is a gate's reduced capacity during an overload. Work beyond what saturates the
// bottleneck only waits there, so the limit falls until the admitted work meets its target latency.
type overloadLimit struct {
	value float64
	// targetSeconds is the gate's target, unless the lowest limit has missed that.
	targetSeconds float64
	period
}

// recordRelease adjusts the limit at the end of a period. used includes weight.
func (l *overloadLimit) recordRelease(now time.Time, weight, used, capacity int64) {
	if !l.addRelease(now, weight, used) {
		return
	}
	latencySeconds := l.computeLatencySeconds(now)
	minValue := float64(capacity) / minLimitDivisor
	next := overloadLimit{targetSeconds: l.targetSeconds, period: period{start: now}}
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
