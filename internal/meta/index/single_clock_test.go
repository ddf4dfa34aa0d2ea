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
	f.now = f.now.Add(40 * day)
	f.requireCommit(f.buildPut(bucket, "other"))
	runSingleMember := func(duration, step time.Duration) {
		for end := f.elapsed + duration; f.elapsed < end; {
			f.elapsed, f.now = f.elapsed+step, f.now.Add(step)
			for _, command := range f.planner.Plan(f.elapsed, f.now) {
				command.Maintenance.HasSingleClock = command.Maintenance.AdvanceClock != nil
				f.requireCommit(command)
			}
		}
	}
	runSingleMember(time.Minute, time.Second)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	runSingleMember(27*day, day/2)
	require.Equal(t, 1, f.countVersions(bucket, "photo"))
	runSingleMember(3*day, day/2)
	require.Zero(t, f.countVersions(bucket, "photo"))
}
