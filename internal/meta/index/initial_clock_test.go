package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// newCorrectedClockFixture adds correction to a sole member's clock after init, and then writes the key "photo",
// which expires after 30 days.
func newCorrectedClockFixture(t *testing.T, correction time.Duration) (*fixture, model.BucketID) {
	f := newFixture(t, 1)
	f.now = f.now.Add(correction)
	f.runSingleMember(time.Minute, time.Second)
	if correction < 0 {
		f.requireCommit(indexcmd.Command{SetClock: &indexcmd.SetClock{Time: f.now.UnixMilli()}})
	}
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 30}},
	})
	require.Equal(t, f.now.UnixMilli(), f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt)
	f.runSingleMember(time.Minute, time.Second)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	return f, bucket
}

func TestForwardStepAfterAFastClockAtInitExpiresNoObject(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, -300*day)
	f.now = f.now.Add(40 * day)
	f.requireCommit(f.buildPut(bucket, "other"))
	f.runSingleMember(day, time.Hour)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	f.runSingleMember(31*day, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
}

func TestSlowClockAtInitDelaysNoExpirationByAge(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, 300*day)
	f.runSingleMember(60*day, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
}

func (f *fixture) setExpirationDate(bucket model.BucketID, date time.Time) {
	f.requireCommit(indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: bucket, SetLifecycle: true,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDate: date.UnixMilli()}},
	}})
}

func TestForwardStepAfterAFastClockAtInitPassesNoExpirationDate(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, -300*day)
	f.setExpirationDate(bucket, f.now.Add(30*day))
	f.now = f.now.Add(40 * day)
	f.requireCommit(f.buildPut(bucket, "other"))
	f.runSingleMember(day, time.Hour)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	f.runSingleMember(31*day, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
}

// The member cannot tell the correction from a step that makes a correct clock 300 days fast. The operator can.
func TestExpirationDateWaitsForClockSetAfterASlowClockAtInit(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, 300*day)
	f.setExpirationDate(bucket, f.now.Add(30*day))
	f.runSingleMember(60*day, day/2)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	require.Greater(t, f.now.Sub(f.GetLifecycleTime()), 290*day)
	f.requireCommit(indexcmd.Command{SetClock: &indexcmd.SetClock{Time: f.now.UnixMilli()}})
	f.runSingleMember(time.Minute, time.Second)
	require.Zero(t, f.countVersions(bucket, "photo"))
}

func TestForwardStepExpiresNothingThatWasWrittenWhileTheClockWasSlow(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, -303*day)
	f.commitWithStamp(f.buildStamp(f.now.Add(3*day)), f.buildPut(bucket, "ahead"))
	f.runSingleMember(time.Minute, time.Second)
	f.now = f.now.Add(43 * day)
	f.runSingleMember(27*day, day/2)
	require.Equal(t, 1, f.countVersions(bucket, "ahead"))
	f.runSingleMember(6*day, day/2)
	require.Zero(t, f.countVersions(bucket, "ahead"))
}

func TestWriteDuringABackwardClockStepDelaysNoRule(t *testing.T) {
	t.Parallel()
	f, bucket := newCorrectedClockFixture(t, 0)
	f.now = f.now.Add(-300 * day)
	f.runSingleMember(5*time.Second, time.Second)
	f.commitWithClockOffset(300*day-time.Hour, f.buildPut(bucket, "ahead"))
	f.now = f.now.Add(300 * day)
	f.runSingleMember(33*day, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
	require.Zero(t, f.countVersions(bucket, "ahead"))
}
