package model

import (
	"encoding/binary"
	"fmt"
	"time"
)

// RetentionMode says who may shorten a retention. The values are stored.
type RetentionMode uint8

// The retention modes.
const (
	RetentionNone RetentionMode = iota
	// RetentionGovernance yields to a request that may bypass it.
	RetentionGovernance
	// RetentionCompliance yields to nobody.
	RetentionCompliance
)

// String returns the mode's name in S3, which is empty for RetentionNone.
func (m RetentionMode) String() string { return [...]string{"", "GOVERNANCE", "COMPLIANCE"}[m] }

// LegalHold is the status of a version's legal hold. The values are stored.
type LegalHold uint8

// The statuses of a legal hold. S3 distinguishes one that is off from one that was never set.
const (
	LegalHoldNone LegalHold = iota
	LegalHoldOff
	LegalHoldOn
)

// String returns the status's name in S3, which is empty for LegalHoldNone.
func (h LegalHold) String() string { return [...]string{"", "OFF", "ON"}[h] }

// Retention protects a version until a time.
type Retention struct {
	Mode RetentionMode `cbor:"1,keyasint,omitempty"`
	// RetainUntil is in milliseconds since the Unix epoch. It is zero exactly if Mode is RetentionNone.
	RetainUntil int64 `cbor:"2,keyasint,omitempty"`
	// EndUptime is assigned at commit. It is the cluster's uptime, in milliseconds, at which the retention has lasted
	// as long as was asked for, whatever the wall clocks show.
	EndUptime int64 `cbor:"3,keyasint,omitempty"`
}

// Includes reports whether r protects a version as other does, for at least as long.
func (r Retention) Includes(other Retention) bool {
	return r.Mode == other.Mode && r.RetainUntil >= other.RetainUntil && r.EndUptime >= other.EndUptime
}

// FormatDate returns RetainUntil as S3 does, with its milliseconds.
func (r Retention) FormatDate() string {
	return time.UnixMilli(r.RetainUntil).UTC().Format("2006-01-02T15:04:05.000Z")
}

// ObjectLock is the state of S3 Object Lock for one version. Any value but zero needs Format6.
type ObjectLock struct {
	Retention Retention `cbor:"1,keyasint,omitzero"`
	LegalHold LegalHold `cbor:"2,keyasint,omitempty"`
}

// MaxRetentionClockGain bounds the effect of wrong clocks on a retention.
//
// No wall clock can show whether a jump ahead was a stop of the cluster or an error of every host. A retention
// therefore ends only once its date has passed and the uptime has advanced by its length. The uptime pauses during
// elections and stops, so it would end a little late after each. To spare users that, the date alone counts while the
// cluster time has gained at most MaxRetentionClockGain on the uptime since the retention was set.
//
// A wrong clock thus shortens a retention by less than MaxRetentionClockGain, and a larger error by nothing.
const MaxRetentionClockGain = time.Minute

// RetentionClock is the cluster time and the uptime of one view of the index, in milliseconds.
type RetentionClock struct {
	Time   int64 `cbor:"1,keyasint,omitempty"`
	Uptime int64 `cbor:"2,keyasint,omitempty"`
}

// MeasureRetention returns the milliseconds for which retention still protects its version, or zero.
func (c RetentionClock) MeasureRetention(retention Retention) int64 {
	if retention.Mode == RetentionNone {
		return 0
	}
	byDate, byUptime := retention.RetainUntil-c.Time, retention.EndUptime-c.Uptime
	if byUptime-byDate > MaxRetentionClockGain.Milliseconds() {
		return max(0, byUptime)
	}
	return max(0, byDate)
}

// IsLocked reports whether a version with lock is protected from every request that does not bypass governance.
func (c RetentionClock) IsLocked(lock ObjectLock) bool {
	return lock.LegalHold == LegalHoldOn || c.MeasureRetention(lock.Retention) > 0
}

// The first byte of an encoded ObjectLock has the mode in its two lowest bits, and the legal hold in the next two.
const legalHoldShift = 2

func (l ObjectLock) appendEncoding(data []byte) []byte {
	data = append(data, byte(l.Retention.Mode)|byte(l.LegalHold)<<legalHoldShift)
	if l.Retention.Mode == RetentionNone {
		return data
	}
	data = binary.AppendUvarint(data, uint64(l.Retention.RetainUntil))
	return binary.AppendUvarint(data, uint64(l.Retention.EndUptime))
}

func (r *fieldReader) readObjectLock() (lock ObjectLock) {
	states := r.readFixed(1)[0]
	mode, hold := RetentionMode(states%(1<<legalHoldShift)), LegalHold(states>>legalHoldShift)
	if mode > RetentionCompliance || hold > LegalHoldOn {
		r.setError(Errorf(CodeInvalidArgument, "manifest has the retention mode %d and the legal hold %d", mode, hold))
		return lock
	}
	lock.Retention.Mode, lock.LegalHold = mode, hold
	if mode != RetentionNone {
		lock.Retention.RetainUntil, lock.Retention.EndUptime = int64(r.readUvarint()), int64(r.readUvarint())
	}
	return lock
}

// The longest default retention, as in S3.
const (
	MaxRetentionYears = 100
	MaxRetentionDays  = 36500
)

// BucketLock is the Object Lock configuration of a bucket. Any value but zero needs Format6.
type BucketLock struct {
	// IsEnabled never returns to false, and keeps the bucket's versioning enabled.
	IsEnabled bool `cbor:"1,keyasint,omitempty"`
	// DefaultMode, unless RetentionNone, gives each new version without a retention one of DefaultDays or
	// DefaultYears. Exactly one of those is then positive.
	DefaultMode  RetentionMode `cbor:"2,keyasint,omitempty"`
	DefaultDays  int           `cbor:"3,keyasint,omitempty"`
	DefaultYears int           `cbor:"4,keyasint,omitempty"`
}

func (l BucketLock) String() string {
	switch {
	case !l.IsEnabled:
		return "off"
	case l.DefaultMode == RetentionNone:
		return "on"
	case l.DefaultYears > 0:
		return fmt.Sprintf("on with %s for %d years", l.DefaultMode, l.DefaultYears)
	}
	return fmt.Sprintf("on with %s for %d days", l.DefaultMode, l.DefaultDays)
}

// ComputeDefaultEnd returns the end of the default retention of a version from createdAt. Both are in milliseconds
// since the Unix epoch.
func (l BucketLock) ComputeDefaultEnd(createdAt int64) int64 {
	return time.UnixMilli(createdAt).UTC().AddDate(l.DefaultYears, 0, l.DefaultDays).UnixMilli()
}

// RequireLock fails unless the bucket has Object Lock.
func (b *Bucket) RequireLock() error {
	if !b.Lock.IsEnabled {
		return Errorf(CodeInvalidRequest, "the bucket %q does not have Object Lock enabled", b.Name)
	}
	return nil
}
