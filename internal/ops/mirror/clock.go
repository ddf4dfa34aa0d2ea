package mirror

import (
	"sync/atomic"
	"time"

	"photostore/internal/base/monotonic"
	"photostore/internal/cluster/model"
)

// unknownTime precedes every change. Zero would mean a new queue.
const unknownTime = 1

// monotonicOrigin is the time at which the clock with monotonicClockID read zero.
var (
	monotonicClockID = monotonic.ReadClockID()
	monotonicOrigin  = time.Now().Add(-monotonic.ReadClock())
)

// clock dates the progress by the source's cluster time, and measures Config.DeleteDelay on the monotonic clock. The
// host's wall clock has no part in either. Times are in milliseconds since the Unix epoch.
type clock struct {
	// reading is nil until the first report.
	reading atomic.Pointer[sourceReading]
	// steadyOffset is readSteadyTime minus the monotonic time.
	steadyOffset int64
}

// sourceReading is the cluster time of a log entry. Every change with an earlier time precedes that entry.
type sourceReading struct {
	sourceTime int64
	resetIndex model.LogIndex
	receivedAt time.Time
}

// clockState is stored with each write of the state.
type clockState struct {
	SteadyTime int64 `cbor:"1,keyasint,omitempty"`
	// StepSize must be subtracted from task.ChangedAfter of the tasks up to StepSequence.
	StepSize     int64  `cbor:"4,keyasint,omitempty"`
	StepSequence uint64 `cbor:"5,keyasint,omitempty"`
	// MonotonicTime is the reading of the clock with MonotonicClockID, which changes at a reboot.
	MonotonicTime    int64  `cbor:"7,keyasint,omitempty"`
	MonotonicClockID uint64 `cbor:"8,keyasint,omitempty"`
	// ResetIndex is model.MirrorReport.ClockResetIndex.
	ResetIndex model.LogIndex `cbor:"620,keyasint,omitempty"`
}

// markPresent returns a function that gives the newest reading, or unknownTime once a reset has outdated it.
func (c *clock) markPresent() func() int64 {
	marked := c.reading.Load()
	return func() int64 {
		if c.reading.Load().resetIndex != marked.resetIndex {
			return unknownTime
		}
		return marked.sourceTime
	}
}

func (c *clock) estimatePresent() int64 {
	reading := c.reading.Load()
	return reading.sourceTime + time.Since(reading.receivedAt).Milliseconds()
}

// startSteadyClock continues from stored. The downtime counts unless the host has rebooted.
func (c *clock) startSteadyClock(stored clockState) {
	monotonicTime := time.Since(monotonicOrigin).Milliseconds()
	switch {
	case stored.SteadyTime == 0: // A queue of release 0.3.0 has Unix times.
		c.steadyOffset = time.Now().UnixMilli() - monotonicTime
	case monotonicClockID == 0 || stored.MonotonicClockID != monotonicClockID:
		c.steadyOffset = stored.SteadyTime - monotonicTime
	default:
		c.steadyOffset = stored.SteadyTime - min(stored.MonotonicTime, monotonicTime)
	}
}

func (c *clock) readSteadyTime() int64 {
	return c.steadyOffset + time.Since(monotonicOrigin).Milliseconds()
}

func (c *clock) saveSteadyTime(stored *clockState) {
	stored.MonotonicTime, stored.MonotonicClockID = time.Since(monotonicOrigin).Milliseconds(), monotonicClockID
	stored.SteadyTime = c.steadyOffset + stored.MonotonicTime
}

// recordSourceClock applies each new reset to the stored progress, which would otherwise cover later changes.
func (q *queue) recordSourceClock(source *model.ClusterClock) error {
	reading := &sourceReading{source.Time, source.GetLastClockReset().Index, time.Now()}
	if stored, _ := q.getState(); stored.Clock.ResetIndex == reading.resetIndex {
		q.clock.reading.Store(reading)
		return nil
	}
	return q.updateState(func(s *state, u *update) {
		if _, oldestSequence := decodeTaskKey(q.floors[laneChanges]); oldestSequence > s.Clock.StepSequence {
			s.Clock.StepSize = 0
		}
		for _, reset := range source.ClockResets {
			if reset.Index <= s.Clock.ResetIndex {
				continue
			}
			for _, progress := range []*int64{
				&s.FollowedAt, &s.ScanCoversAfter, &s.ScanOverwrittenAfter, &s.ScanACLChangedAfter,
			} {
				*progress = reset.ConvertTime(*progress)
			}
			s.ErasedUntil = min(s.ErasedUntil, reset.Time)
			s.Clock.StepSize += max(0, reset.FormerTime-reset.Time)
		}
		s.Clock.StepSequence, s.Clock.ResetIndex = u.counters.LastSequence, reading.resetIndex
		q.clock.reading.Store(reading)
	})
}
