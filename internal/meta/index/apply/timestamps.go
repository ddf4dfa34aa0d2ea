package apply

import (
	"time"

	"photostore/internal/cluster/model"
)

// Before model.Format5, the clients' clocks gave the timestamps. These rules replay the logs of those formats.

const (
	// maxClientClockLag is how far Batch.Time may trail the wall time and still be stored, before model.Format4.
	maxClientClockLag     = time.Minute
	millisecondsPerSecond = 1000
)

// selectTimestamp returns the timestamp for the records of a batch whose client's clock read
// clientTime. A slow clock would make them older than they are, and lifecycle rules would expire them
// early, so the members' time replaces it. It also records clientTime in SingleClock.
func (t *Transaction) selectTimestamp(clientTime int64) int64 {
	if t.SingleClock != nil {
		t.SingleClock = t.SingleClock.AddTimestamp(clientTime)
	}
	switch {
	case t.Format >= model.Format4:
		return max(clientTime, t.MinTimestamp, t.LeaderTime)
	case t.Format >= model.Format2 && clientTime < t.WallTime-maxClientClockLag.Milliseconds():
		return max(t.WallTime, t.LeaderTime)
	}
	return clientTime
}

// selectVersionTime returns the timestamp of a new version of key, which is not before that of its predecessor.
// It also advances VersionTime.
//
// Conditional reads compare whole seconds, so a version that follows one from a faster clock gets a later
// second. That happens only once in each second of the uptime, or a hot key's time would outrun the clocks.
func (t *Transaction) selectVersionTime(key keyState) int64 {
	if t.Format != model.Format4 {
		return t.batch.time
	}
	t.VersionTime = t.batch.time
	previous := key.current
	if previous == nil && t.batch.clientTime < t.MaxMarkerTime {
		previous = t.findKeyVersion(key, model.LatestVersion)
	}
	switch {
	case previous == nil || previous.ModifiedAt <= t.batch.clientTime:
		return t.batch.time
	case previous.WrittenIndex < t.UptimeSecondIndex:
		return max(t.batch.time, (previous.ModifiedAt/millisecondsPerSecond+1)*millisecondsPerSecond)
	}
	return max(t.batch.time, previous.ModifiedAt)
}
