package index

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

// newCorrectedClockFixture adds correction to a sole member's clock after init, and then writes the key "photo",
// which expires after 30 days.
func newCorrectedClockFixture(t *testing.T, correction time.Duration) (*fixture, model.BucketID) {
	f := newFixture(t, 1)
	f.now = f.now.Add(correction)
	f.runSingleMember(time.Minute, time.Second)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 30}},
	})
	require.Equal(t, f.now.UnixMilli(), f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt)
	f.runSingleMember(time.Minute, time.Second)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	return f, bucket
}

func TestKnownBugFastClockAtInitLetsAForwardStepExpireObjects(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, -300*day)
	f.now = f.now.Add(40 * day)
	f.requireCommit(f.buildPut(bucket, "other"))
	f.runSingleMember(day, time.Hour)
	var violation error
	if f.countVersions(bucket, "photo") == 0 {
		violation = errors.New("a rule with ExpirationDays 30 expired an object after 1 day")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugSlowClockAtInitDelaysLifecycleRules(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, 300*day)
	f.runSingleMember(60*day, day/2)
	var violation error
	if f.countVersions(bucket, "photo") != 0 {
		violation = errors.New("a rule with ExpirationDays 30 has not expired an object after 60 days")
	}
	knownbug.ExpectFailure(t, violation)
}
