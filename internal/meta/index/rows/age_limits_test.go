package rows

import (
	"fmt"
	"testing"
	"time"

	"photostore/test/knownbug"
)

// The cluster stops once a day, directly after a write. Each upload precedes that write by a minute.
func TestKnownBugNineStopsDelayTheExpirationOfEarlierUploads(t *testing.T) {
	const stopCount, day = 9, int64(24 * time.Hour / time.Millisecond)
	const now = 100 * day
	var limits AgeLimits
	for stop := range int64(stopCount) {
		limits = limits.AddTimestamp((stop + 1) * day)
	}
	var failure error
	for stop := range int64(stopCount) {
		uploadedAt := (stop+1)*day - time.Minute.Milliseconds()
		if measuredAt := limits.limitTime(uploadedAt, now); measuredAt != now {
			failure = fmt.Errorf("timestamp %d is aged until %d, expected %d", uploadedAt, measuredAt, now)
		}
	}
	knownbug.ExpectFailure(t, failure)
}
