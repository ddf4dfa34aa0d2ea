package rows

import (
	"slices"
	"time"
)

const (
	// SingleClockGainDivisor bounds the rate at which a sole voter's time for lifecycle rules gains on its uptime.
	SingleClockGainDivisor = 10
	// maxGatewayClockLead is how far an AgeLimit covers timestamps beyond the voter's clock.
	maxGatewayClockLead = 24 * time.Hour
	// gatewayTimeTolerance is how far an AgeLimit may gain beyond Header.GatewayTime, which trails the present.
	gatewayTimeTolerance = time.Minute
)

// SingleClock measures ages by the clock of a sole voter. A forward step of that clock may be a stop, a correction or
// an error, so it does not add to the age of the earlier timestamps. Later timestamps are not affected by it.
// All times are in milliseconds since the Unix epoch. A value is immutable.
type SingleClock struct {
	// Time is the last reading, StepTime the first after the last step, and MaxTime the highest of all.
	Time     int64 `cbor:"1,keyasint,omitempty"`
	StepTime int64 `cbor:"2,keyasint,omitempty"`
	MaxTime  int64 `cbor:"3,keyasint,omitempty"`
	// Limits has at most maxAgeLimitCount elements.
	Limits []AgeLimit `cbor:"4,keyasint,omitempty"`
}

// AddReading returns the clock after elapsed milliseconds of uptime. gatewayTime is Header.GatewayTime.
func (c *SingleClock) AddReading(reading, elapsed, gatewayTime int64) *SingleClock {
	advanceTime := func(previous int64) int64 {
		lag := min(reading, gatewayTime+gatewayTimeTolerance.Milliseconds()) - previous - elapsed
		return previous + elapsed + min(max(0, lag), elapsed/SingleClockGainDivisor)
	}
	next := &SingleClock{Time: reading, StepTime: reading, MaxTime: max(c.MaxTime, reading)}
	limits := slices.Clone(c.Limits)
	sinceStep := AgeLimit{Start: c.StepTime, End: c.Time + maxGatewayClockLead.Milliseconds(), Time: c.Time}
	switch {
	case reading > advanceTime(c.Time):
		sinceStep.End = min(sinceStep.End, reading)
		// The timestamps without a limit have already been measured at MaxTime.
		limits = append(limits, sinceStep, AgeLimit{End: reading, Time: c.MaxTime})
	case reading < c.Time:
		limits = append(limits, sinceStep)
	default:
		next.StepTime = c.StepTime
	}
	for _, limit := range limits {
		if limit.Time = advanceTime(limit.Time); limit.Time < next.MaxTime {
			next.Limits = append(next.Limits, limit)
		}
	}
	for len(next.Limits) > maxAgeLimitCount {
		next.Limits = mergeClosestLimits(next.Limits)
	}
	return next
}

// AddTimestamp returns the clock after a write. A timestamp beyond maxGatewayClockLead gets a limit of its own,
// or the next forward step would measure it at MaxTime.
func (c *SingleClock) AddTimestamp(timestamp int64) *SingleClock {
	lead, tolerance := maxGatewayClockLead.Milliseconds(), gatewayTimeTolerance.Milliseconds()
	coversTimestamp := func(limit AgeLimit) bool {
		return limit.Start <= timestamp && timestamp < limit.End && limit.Time <= timestamp+tolerance
	}
	if timestamp < c.Time+lead || timestamp >= c.MaxTime || slices.ContainsFunc(c.Limits, coversTimestamp) {
		return c
	}
	next := *c
	next.Limits = slices.Concat(c.Limits,
		[]AgeLimit{{Start: timestamp - tolerance, End: timestamp + lead, Time: timestamp}})
	if len(next.Limits) > maxAgeLimitCount {
		next.Limits = mergeClosestLimits(next.Limits)
	}
	return &next
}

// getReferenceTime returns the time at which the age of timestamp is measured.
func (c *SingleClock) getReferenceTime(timestamp int64) int64 {
	return AgeLimits(c.Limits).limitTime(timestamp, c.Time)
}
