package index

import (
	"errors"
	"testing"
	"time"

	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

// The only member and a gateway share a host, whose clock is 40 days fast for a minute.
func TestKnownBugFastClockOfASingleMemberExpiresNewObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 30}},
	})
	f.requireCommit(f.buildPut(bucket, "photo"))
	f.now = f.now.Add(40 * day)
	f.requireCommit(f.buildPut(bucket, "other"))
	f.advanceTime(time.Minute, time.Second)
	var violation error
	if f.countVersions(bucket, "photo") == 0 {
		violation = errors.New("a rule of 30 days expired an object after a minute of uptime")
	}
	knownbug.ExpectFailure(t, violation)
}
