package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func (f *fixture) buildStamp(now time.Time) indexcmd.Stamp {
	return indexcmd.Stamp{Time: now.UnixMilli(), ResetIndex: f.state.Load().GetLastClockReset().Index}
}

func (f *fixture) commitWithStamp(stamp indexcmd.Stamp, command indexcmd.Command) int64 {
	batch := f.buildBatch(command)
	batch.Stamp = &stamp
	result := f.applyBatch(batch).Results[0]
	require.Nil(f, result.Error)
	return result.ModifiedAt
}

// setClock corrects the members' clocks by correction, and runs `photostore clock set`.
func (f *fixture) setClock(correction time.Duration) {
	f.now = f.now.Add(correction)
	f.advanceTime(2*time.Second, time.Second)
	f.requireCommit(indexcmd.Command{SetClock: &indexcmd.SetClock{Time: f.now.UnixMilli()}})
}

func TestTimestampsIgnoreTheGatewaysAndNeverDecrease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	for _, offset := range []time.Duration{time.Hour, -95 * day} {
		require.WithinDuration(t, f.now, f.commitWithClockOffset(offset, f.buildPut(bucket, "photo")), 0)
	}
	expected, earlier := f.now.UnixMilli(), indexcmd.Stamp{Time: f.now.Add(-time.Hour).UnixMilli()}
	require.Equal(t, expected, f.commitWithStamp(earlier, f.buildPut(bucket, "other")))
	require.Equal(t, expected, f.commitWithStamp(earlier, buildDelete(bucket, "photo", model.LatestVersion)))
	f.commitWithStamp(earlier, indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
		Target: indexcmd.ObjectKey{Bucket: bucket, Key: "other"}, IsPublic: new(true),
	}})
	require.Equal(t, expected, f.resolveObject("photos", "other", model.LatestVersion).History.ChangedAt)
}

func TestClockSetTakesAForwardStepBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.now = f.now.Add(365 * day)
	f.advanceTime(time.Second, time.Second)
	wrong := f.requireCommit(f.buildPut(bucket, "photo"))
	f.requireRejection(model.CodeInvalidRequest,
		indexcmd.Command{SetClock: &indexcmd.SetClock{Time: f.now.Add(-365 * day).UnixMilli()}})
	f.setClock(-365 * day)

	// The leader had stamped this entry before it applied the reset.
	staleStamp := indexcmd.Stamp{Time: wrong.ModifiedAt}
	require.Equal(t, f.now.UnixMilli(), f.commitWithStamp(staleStamp, f.buildPut(bucket, "photo")))
	clock := f.GetClock()
	require.True(t, clock.SelectPrefix(f.now.UnixMilli()).HasVersion(wrong.Version, wrong.ModifiedAt))
	require.False(t, clock.SelectPrefix(f.now.UnixMilli()-1).HasVersion(wrong.Version, wrong.ModifiedAt))
	// A client with the wrong date must learn of each later version.
	for _, command := range []indexcmd.Command{f.buildPut(bucket, "photo"), buildDelete(bucket, "photo", 0)} {
		f.advanceTime(2*time.Second, time.Second)
		f.requireCommit(command)
		f.requireCommit(f.buildPut(bucket, "photo"))
		require.Equal(t, wrong.ModifiedAt/1000, f.resolveObject("photos", "photo", model.LatestVersion).HiddenDate)
	}
}

func TestUpgradeStartsTheClusterTimeAtTheMembersClocks(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format4)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	f.advanceTime(time.Second, time.Second)
	futureDate := f.commitWithClockOffset(10*time.Minute, f.buildPut(bucket, "photo"))
	f.commitWithClockOffset(day, indexcmd.Command{UpgradeFormat: model.Format5})
	f.advanceTime(model.ClockTolerance, time.Second)
	f.requireCommit(f.buildPut(bucket, "photo"))
	object := f.resolveObject("photos", "photo", model.LatestVersion)
	require.Equal(t, f.now.UnixMilli(), object.ModifiedAt)
	require.Zero(t, object.Origin.TimeOffset)
	require.Equal(t, futureDate.Unix(), object.HiddenDate)
}

func TestLifecycleAddsNoMarkerWhileTheClusterTimeLags(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Versioning: model.VersioningEnabled,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDate: 1}},
	})
	f.requireCommit(f.buildPut(bucket, "photo"))
	advance := &indexcmd.AdvanceClock{Uptime: time.Second, WallTime: f.now.Add(40 * day).UnixMilli()}
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{AdvanceClock: advance}})
	require.Empty(t, f.planner.Plan(0, f.now.Add(40*day)))
	f.now = f.now.Add(40 * day)
	f.advanceTime(time.Second, time.Second)
	require.Equal(t, f.now.UnixMilli(), f.resolveObject("photos", "photo", model.LatestVersion).ModifiedAt)
}
