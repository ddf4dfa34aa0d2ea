package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// The only member and a gateway share a host, whose clock is 40 days fast.
func TestFastClockOfASingleMemberExpiresNoNewObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 30}},
	})
	f.requireCommit(f.buildPut(bucket, "photo"))
	f.runSingleMember(2*time.Second, time.Second)
	f.now = f.now.Add(40 * day)
	f.requireCommit(f.buildPut(bucket, "other"))
	f.runSingleMember(time.Minute, time.Second)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	f.runSingleMember(27*day, day/2)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	f.runSingleMember(3*day, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
}

func TestBackwardClockStepOfASingleMemberDelaysNoRule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 30}},
	})
	f.requireCommit(f.buildPut(bucket, "photo"))
	f.now = f.now.Add(-300 * day)
	f.runSingleMember(5*time.Second, time.Second)
	f.now = f.now.Add(300 * day)
	f.runSingleMember(29*day, day/2)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	f.runSingleMember(4*day, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
}

func (f *fixture) runSingleMember(duration, step time.Duration) {
	for end := f.elapsed + duration; f.elapsed < end; {
		f.elapsed, f.now = f.elapsed+step, f.now.Add(step)
		for _, command := range f.planner.Plan(f.elapsed, f.now) {
			command.Maintenance.HasSingleClock = command.Maintenance.AdvanceClock != nil
			f.requireCommit(command)
		}
	}
}
