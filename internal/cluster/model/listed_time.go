package model

import (
	"fmt"
	"time"
)

// S3 shows the date of a version without its milliseconds, so that date precedes the write. An operator who gives it
// may mean the state with that version, or the state before it.

// IsWholeSecond reports whether target may be such a date.
func IsWholeSecond(target time.Time) bool { return target.Nanosecond() == 0 }

// NewAmbiguousTimeError describes a target in whose second key was written.
func NewAmbiguousTimeError(target time.Time, key string) error {
	formatOffset := func(offset time.Duration) string {
		return target.Add(offset - time.Millisecond).UTC().Format(time.RFC3339Nano)
	}
	return fmt.Errorf("the time %s is ambiguous, because %q was written during that second, and listings show it "+
		"with that time; give %s to keep the changes of that second, or %s to take them back",
		target.UTC().Format(time.RFC3339), key, formatOffset(time.Second), formatOffset(0))
}
