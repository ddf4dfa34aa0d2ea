package model

import (
	"slices"
	"strings"
	"time"
)

// MillisecondsPerDay converts the day counts of lifecycle rules.
const MillisecondsPerDay = int64(24 * time.Hour / time.Millisecond)

// Transition is the action of a lifecycle rule that changes the storage class.
type Transition struct {
	Class StorageClass `cbor:"1,keyasint"`
	// Days is the age of a current version, or the time for which another has been noncurrent. Zero selects any.
	Days int `cbor:"2,keyasint,omitempty"`
	// Date, unless zero, replaces Days for a current version. It is in milliseconds since the Unix epoch.
	Date                    int64 `cbor:"3,keyasint,omitempty"`
	IsNoncurrent            bool  `cbor:"4,keyasint,omitempty"`
	NewerNoncurrentVersions int   `cbor:"5,keyasint,omitempty"`
}

// MinTransitionSize is the size below which, as in S3, only a rule with a filter on the size changes a class.
const MinTransitionSize = 128 << 10

// ComputeExpiryTime returns when something from time start is dayCount days old, rounded up to the
// next midnight UTC as in S3. Both times are in milliseconds since the Unix epoch.
func ComputeExpiryTime(start int64, dayCount int) int64 {
	return (start/MillisecondsPerDay + int64(dayCount) + 1) * MillisecondsPerDay
}

// MatchesObject reports whether the rule is enabled and its filter selects object.
func (r *LifecycleRule) MatchesObject(object *Object) bool {
	for _, tag := range r.Tags {
		if !slices.Contains(object.Attributes.Tags, tag) {
			return false
		}
	}
	return r.IsEnabled && strings.HasPrefix(object.Key, r.Prefix) &&
		(r.SizeGreaterThan == nil || object.Size > *r.SizeGreaterThan) &&
		(r.SizeLessThan == nil || object.Size < *r.SizeLessThan)
}

// ComputeObjectExpiry returns when the rule expires a current object that it matches, or zero if it never does.
func (r *LifecycleRule) ComputeObjectExpiry(object *Object) int64 {
	if r.ExpirationDays > 0 {
		return ComputeExpiryTime(object.ModifiedAt, r.ExpirationDays)
	}
	return r.ExpirationDate
}
