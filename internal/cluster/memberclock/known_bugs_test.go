package memberclock

import (
	"fmt"
	"testing"
	"time"

	"photostore/test/knownbug"
)

// The local clock is set back by 3 s between two uploads, and no reading lies between them.
func TestKnownBugTimeDecreasesAfterALocalClockJump(t *testing.T) {
	var clock Clock
	now := time.Unix(1000, 0)
	clock.recordReading([]string{"a"}, "a", now, now, now)
	first := now.Add(clock.GetOffset())
	now = now.Add(measurementInterval/2 - 3*time.Second)
	var violation error
	if second := now.Add(clock.GetOffset()); second.Before(first) {
		violation = fmt.Errorf("the second upload precedes the first by %s", first.Sub(second))
	}
	knownbug.ExpectFailure(t, violation)
}
