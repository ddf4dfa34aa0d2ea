package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// commitWithClockOffset returns the timestamp of a command whose gateway's clock is wrong by offset.
func (f *fixture) commitWithClockOffset(offset time.Duration, command indexcmd.Command) time.Time {
	batch := f.buildBatch(command)
	batch.Time += offset.Milliseconds()
	result := f.applyBatch(batch).Results[0]
	require.Nil(f, result.Error)
	return time.UnixMilli(result.ModifiedAt)
}

func TestOverwriteGetsALaterSecondWhateverTheGatewaysClocks(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{{0, -30 * time.Second}, {30 * time.Second, 0}, {time.Hour, -time.Hour}} {
		f := newFixtureWithFormat(t, 1, model.Format4)
		bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
		first := f.commitWithClockOffset(offsets[0], f.buildPut(bucket, "photo"))
		f.advanceTime(3*time.Second, time.Second)
		second := f.commitWithClockOffset(offsets[1], f.buildPut(bucket, "photo"))
		require.Greater(t, second.Unix(), first.Unix(), "clock offsets %v", offsets)

		marker := f.commitWithClockOffset(offsets[1], buildDelete(bucket, "photo", model.LatestVersion))
		require.False(t, marker.Before(second))
		require.False(t, f.commitWithClockOffset(offsets[1], f.buildPut(bucket, "photo")).Before(marker))
	}
}

func TestTimestampOfAHotKeyDoesNotOutrunTheClocks(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format4)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	previous := f.commitWithClockOffset(0, f.buildPut(bucket, "photo"))
	for step := range 500 {
		f.advanceTime(50*time.Millisecond, 50*time.Millisecond)
		next := f.commitWithClockOffset(-time.Duration(step%2)*100*time.Millisecond, f.buildPut(bucket, "photo"))
		require.WithinRange(t, next, previous, f.now.Add(2*time.Second))
		previous = next
	}
}

func TestSlowGatewayIsNotBelievedAfterALongStop(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format4)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.now = f.now.Add(100 * day)
	f.advanceTime(time.Second, time.Second/2)
	require.WithinDuration(t, f.now, f.commitWithClockOffset(-95*day, f.buildPut(bucket, "photo")), time.Second)
}

func TestTimestampTakesTheLaterOfTwoMembersClocks(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format4)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
		AdvanceClock:   &indexcmd.AdvanceClock{Uptime: time.Second, WallTime: f.now.Add(-40 * day).UnixMilli()},
		LatestWallTime: f.now.UnixMilli(),
	}})
	require.WithinDuration(t, f.now, f.commitWithClockOffset(-40*day, f.buildPut(bucket, "photo")), 0)
}
