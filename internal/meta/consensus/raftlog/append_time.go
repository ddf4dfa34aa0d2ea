package raftlog

import (
	"time"

	"photostore/internal/base/monotonic"
)

// appendTime records when the log came to end at Last.
type appendTime struct {
	Last boundary `cbor:"1,keyasint"`
	// ClockID is the result of monotonic.ReadClockID, and Reading that of monotonic.ReadClock.
	ClockID uint64        `cbor:"2,keyasint"`
	Reading time.Duration `cbor:"3,keyasint"`
}

// TrackAppendTime makes each later Append store its time, and returns a time by which every stored entry had been
// appended. That is the current time unless the process that appended the last entry had the same monotonic clock.
// The wall clock is not used, since an error of it could date an entry too early (invariant I6).
func (l *Log) TrackAppendTime() time.Time { return l.adoptClock(monotonic.ReadClockID()) }

func (l *Log) adoptClock(clockID uint64) time.Time {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.clockID = clockID
	var age time.Duration
	if clockID != 0 && l.lastAppend.ClockID == clockID && l.lastAppend.Last == l.last {
		age = max(0, monotonic.ReadClock()-l.lastAppend.Reading)
	}
	return time.Now().Add(-age)
}
