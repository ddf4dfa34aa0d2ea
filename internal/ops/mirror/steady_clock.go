package mirror

import (
	"time"

	"photostore/internal/base/monotonic"
)

// minClockStep exceeds the usual age of a reading of the source's clock.
const minClockStep = 5 * time.Second

// monotonicOrigin is the time at which the clock with monotonicClockID read zero.
var (
	monotonicClockID = monotonic.ReadClockID()
	monotonicOrigin  = time.Now().Add(-monotonic.ReadClock())
)

// steadyOrigin is the result of readSteadyTime at the monotonic time startedAt.
type steadyOrigin struct {
	steadyTime int64
	startedAt  time.Time
}

// clockState has the clocks' readings, in milliseconds, at the last write of the state.
type clockState struct {
	SteadyTime   int64 `cbor:"1,keyasint,omitempty"`
	EarliestTime int64 `cbor:"2,keyasint,omitempty"`
	LatestTime   int64 `cbor:"3,keyasint,omitempty"`
	// StepSize must be subtracted from task.ChangedAfter of the tasks up to StepSequence.
	StepSize     int64  `cbor:"4,keyasint,omitempty"`
	StepSequence uint64 `cbor:"5,keyasint,omitempty"`
	// IsHostAhead means that LatestTime is the host's reading, and EarliestTime the source's.
	IsHostAhead bool `cbor:"6,keyasint,omitempty"`
	// MonotonicTime is the reading of the clock with MonotonicClockID, which changes at a reboot.
	MonotonicTime    int64  `cbor:"7,keyasint,omitempty"`
	MonotonicClockID uint64 `cbor:"8,keyasint,omitempty"`
}

// startSteadyClock continues from stored. It adds only the downtime that the monotonic clock and both wall
// clocks show, and so none after a reboot.
func (c *boundedClock) startSteadyClock(stored clockState) {
	hostTime, sourceTime := stored.EarliestTime, stored.LatestTime
	if stored.IsHostAhead {
		hostTime, sourceTime = sourceTime, hostTime
	}
	downtime := max(0, min(c.readHostTime()-hostTime, c.readSourceTime()-sourceTime))
	switch {
	case stored.SteadyTime == 0: // The first reading is the Unix time.
	case monotonicClockID == 0 || stored.MonotonicClockID != monotonicClockID:
		downtime = 0
	default:
		downtime = min(downtime, max(0, time.Since(monotonicOrigin).Milliseconds()-stored.MonotonicTime))
	}
	c.steadyOrigin.Store(&steadyOrigin{stored.SteadyTime + downtime, time.Now()})
}

// readSteadyTime measures Config.DeleteDelay. It begins as Unix time, and ignores every step of a wall clock.
func (c *boundedClock) readSteadyTime() int64 {
	origin := c.steadyOrigin.Load()
	return origin.steadyTime + time.Since(origin.startedAt).Milliseconds()
}

// markPresent returns a function that gives the present readEarliest, less the steps that recordClocks finds later.
func (c *boundedClock) markPresent() func() int64 {
	initialStepTotal := c.stepTotal.Load()
	earliest := c.readEarliest()
	return func() int64 { return earliest - (c.stepTotal.Load() - initialStepTotal) }
}

// recordClocks needs mutex. It applies a backward step of the wall clocks to the stored progress, which would
// otherwise cover later changes.
func (q *queue) recordClocks(s *state) {
	if q.clock.steadyOrigin.Load() == nil {
		return
	}
	previous, current := s.Clock, &s.Clock
	current.SteadyTime = q.clock.readSteadyTime()
	current.MonotonicTime, current.MonotonicClockID = time.Since(monotonicOrigin).Milliseconds(), monotonicClockID
	current.EarliestTime, current.LatestTime = q.clock.readEarliest(), q.clock.readLatest()
	current.IsHostAhead = q.clock.readHostTime() > q.clock.readSourceTime()
	elapsed := current.SteadyTime - previous.SteadyTime
	decrease := previous.EarliestTime - current.EarliestTime
	stepSize, latestStepSize := elapsed+decrease, elapsed+previous.LatestTime-current.LatestTime
	// An outdated reading of the source's clock is no step: it does not decrease, and the other clock continues.
	if min(stepSize, max(decrease, latestStepSize)) < minClockStep.Milliseconds() {
		return
	}
	q.clock.stepTotal.Add(stepSize)
	for _, progress := range []*int64{&s.FollowedAt, &s.ErasedUntil, &s.ScanCoversAfter} {
		*progress = max(min(*progress, 1), *progress-stepSize) // prepareBuckets takes zero for a new queue.
	}
	if _, oldestSequence := decodeTaskKey(q.floors[laneChanges]); oldestSequence <= previous.StepSequence {
		stepSize += previous.StepSize
	}
	current.StepSize, current.StepSequence = stepSize, q.counters.LastSequence
}
