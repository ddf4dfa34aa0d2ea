package model

import (
	"slices"
	"time"
)

const (
	// ClockTolerance is the difference up to which two clocks count as equal.
	ClockTolerance = 2 * time.Second
	// MaxUnconfirmedClockStep is the largest step of the cluster time that the members' clocks can cause on their own.
	MaxUnconfirmedClockStep = 15 * time.Minute
)

// ClusterClock is the cluster time of a view of the index. From Format5, every timestamp that the index assigns is the
// cluster time of its log entry. That never decreases except at a ClockReset, so a time selects a prefix of the log.
// All times are in milliseconds since the Unix epoch.
type ClusterClock struct {
	Time int64 `cbor:"580,keyasint,omitempty"`
	// ClockResets has the most recent resets, oldest first. It is replaced, never modified.
	ClockResets []ClockReset `cbor:"581,keyasint,omitempty"`
}

// ClockReset is a log entry after which the cluster time may repeat earlier timestamps. It is the upgrade to Format5,
// before which the gateways' clocks gave the timestamps, or a `photostore clock set` that stepped back.
type ClockReset struct {
	Index LogIndex `cbor:"1,keyasint,omitempty"`
	// LastID is the last ID that was assigned before the reset.
	LastID uint64 `cbor:"2,keyasint,omitempty"`
	// FormerTime is the cluster time before the reset, and Time the one after it.
	FormerTime int64 `cbor:"3,keyasint,omitempty"`
	Time       int64 `cbor:"4,keyasint,omitempty"`
	IsUpgrade  bool  `cbor:"5,keyasint,omitempty"`
}

// GetLastClockReset returns the zero value if there was none.
func (c *ClusterClock) GetLastClockReset() ClockReset {
	if len(c.ClockResets) == 0 {
		return ClockReset{}
	}
	return c.ClockResets[len(c.ClockResets)-1]
}

// SelectPrefix returns the entries of the log up to targetTime, or up to its last occurrence if it has had two.
func (c *ClusterClock) SelectPrefix(targetTime int64) LogPrefix {
	for _, reset := range slices.Backward(c.ClockResets) {
		if reset.Time <= targetTime {
			return LogPrefix{Time: targetTime, Reset: reset}
		}
	}
	return LogPrefix{Time: targetTime}
}

// LogPrefix consists of the entries before Reset, whatever their timestamps, and of the later ones up to Time.
type LogPrefix struct {
	Time  int64
	Reset ClockReset
}

// HasEntry reports whether the prefix has the entry at index, whose cluster time is timestamp.
func (p LogPrefix) HasEntry(index LogIndex, timestamp int64) bool {
	return index <= p.Reset.Index || timestamp <= p.Time
}

// HasVersion reports whether the prefix has the entry that added version at writeTime.
func (p LogPrefix) HasVersion(version VersionID, writeTime int64) bool {
	return uint64(version) <= p.Reset.LastID || writeTime <= p.Time
}
