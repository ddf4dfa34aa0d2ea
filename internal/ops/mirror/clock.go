package mirror

import (
	"sync/atomic"
	"time"
)

// boundedClock combines the host's wall clock with the source's, so that a step of one of them neither hides
// a lag nor shortens a delay. Its results are in milliseconds since the Unix epoch. The zero value has only
// the host's clock.
type boundedClock struct {
	reading atomic.Pointer[sourceReading]
	// steadyOrigin is nil until startSteadyClock.
	steadyOrigin atomic.Pointer[steadyOrigin]
	// stepTotal is the sum of the backward steps that recordClocks has found.
	stepTotal atomic.Int64
	// hostOffset lets a test step the host's wall clock.
	hostOffset atomic.Int64
}

// sourceReading is a time that the source had reached at the monotonic time receivedAt.
type sourceReading struct {
	sourceTime int64
	receivedAt time.Time
}

// recordSourceTime ignores zero, which a source before model.Format4 returns.
func (c *boundedClock) recordSourceTime(sourceTime int64) {
	if sourceTime != 0 {
		c.reading.Store(&sourceReading{sourceTime, time.Now()})
	}
}

func (c *boundedClock) hasSourceTime() bool { return c.reading.Load() != nil }

func (c *boundedClock) readHostTime() int64 { return time.Now().UnixMilli() + c.hostOffset.Load() }

func (c *boundedClock) readSourceTime() int64 {
	if reading := c.reading.Load(); reading != nil {
		return reading.sourceTime + time.Since(reading.receivedAt).Milliseconds()
	}
	return c.readHostTime()
}

// readEarliest returns a time that both clocks have reached.
func (c *boundedClock) readEarliest() int64 { return min(c.readHostTime(), c.readSourceTime()) }

// readLatest returns the time of the clock that is ahead.
func (c *boundedClock) readLatest() int64 { return max(c.readHostTime(), c.readSourceTime()) }
