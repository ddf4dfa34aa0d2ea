package arrivals

import "time"

// driftDivisor allows for two clocks that NTP slews by its limit of 500 ppm in opposite directions.
const driftDivisor = 1000

// Clock is the monotonic clock of the leader of one Raft term.
type Clock struct {
	term   uint64
	origin time.Time
}

// Instant is a reading of a Clock. Term is zero if there is none.
type Instant struct {
	_       struct{} `cbor:",toarray"`
	Term    uint64
	Elapsed time.Duration
}

// Read converts a time of the leader's process.
func (c Clock) Read(now time.Time) Instant { return Instant{Term: c.term, Elapsed: now.Sub(c.origin)} }

// AddLowerBound returns the earliest instant that can lie offset after i, if another clock has measured
// offset, which may be negative.
func (i Instant) AddLowerBound(offset time.Duration) Instant {
	return Instant{Term: i.Term, Elapsed: i.Elapsed + subtractDrift(offset)}
}

func subtractDrift(duration time.Duration) time.Duration {
	return duration - duration.Abs()/driftDivisor
}
