package model

import (
	"slices"
	"strings"
	"time"
)

// MillisecondsPerDay converts the day counts of lifecycle rules.
const MillisecondsPerDay = int64(24 * time.Hour / time.Millisecond)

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
