package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func TestDeletedObjectSharesItsDateOnlyWithItsOwnKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	var collidingKeys []string
	keysBySlot := map[uint64][]string{}
	for number := 0; len(collidingKeys) < 3; number++ {
		slot := rows.HashObjectName("photos", formatKey(number)).GetSlot()
		keysBySlot[slot] = append(keysBySlot[slot], formatKey(number))
		collidingKeys = keysBySlot[slot]
	}
	for _, isSecondWrite := range []bool{false, true} {
		for _, key := range collidingKeys {
			f.requireCommit(f.buildPut(bucket, key))
			require.Equal(t, isSecondWrite, f.resolveObject("photos", key, model.LatestVersion).SharesDate, key)
			f.requireCommit(buildDelete(bucket, key, model.LatestVersion))
		}
	}
}

func TestRemovalOfAnOlderVersionKeepsTheHiddenDate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	first := f.requireCommit(f.buildPut(bucket, "photo"))
	f.now = f.now.Add(time.Second)
	second := f.requireCommit(f.buildPut(bucket, "photo"))
	f.requireCommit(buildDelete(bucket, "photo", second.Version))
	f.requireCommit(buildDelete(bucket, "photo", first.Version))
	require.Equal(t, second.ModifiedAt, f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt)
	require.True(t, f.resolveObject("photos", "photo", model.LatestVersion).SharesDate)
}

// commitWithFutureDate returns the date of a command that commits while the cluster time is an hour ahead.
func (f *fixture) commitWithFutureDate(command indexcmd.Command) time.Time {
	f.now = f.now.Add(time.Hour)
	date := time.UnixMilli(f.requireCommit(command).ModifiedAt)
	f.setClock(-time.Hour)
	return date
}

func TestNewObjectDoesNotInheritTheDateOfADeletedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitWithFutureDate(f.buildPut(bucket, "photo"))
	f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
	require.Equal(t, f.now.Unix(), f.commitWithClockOffset(0, f.buildPut(bucket, "photo")).Unix())
}

func TestNewObjectsRecordTheLaterDateOfADeletedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	deletedDate := f.commitWithFutureDate(f.buildPut(bucket, "photo"))
	f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
	for range 2 {
		f.requireCommit(f.buildPut(bucket, "photo"))
		require.Equal(t, deletedDate.Unix(), f.resolveObject("photos", "photo", model.LatestVersion).HiddenDate)
	}
	f.requireCommit(f.buildPut(bucket, "other"))
	require.Zero(t, f.resolveObject("photos", "other", model.LatestVersion).HiddenDate)
}

func TestRecreatedBucketKeepsTheDatesOfDeletedObjects(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		f := newFixtureWithFormat(t, 1, model.Format4)
		bucket := f.createBucket(model.Bucket{Name: "photos"})
		deletedDate := f.commitWithClockOffset(clockOffset, f.buildPut(bucket, "photo"))
		f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
		f.requireCommit(indexcmd.Command{DeleteBucket: &bucket})
		for _, name := range []string{"photos", "other"} {
			f.requireCommit(f.buildPut(f.createBucket(model.Bucket{Name: name}), "photo"))
		}
		object := f.resolveObject("photos", "photo", model.LatestVersion)
		require.True(t, object.SharesDate)
		require.Equal(t, deletedDate.Unix(), max(object.ModifiedAt/1000, object.HiddenDate))
		require.False(t, f.resolveObject("other", "photo", model.LatestVersion).SharesDate)
	}
}

func TestRemovalOfAMarkerRecordsTheLaterDateOfARemovedVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	f.requireCommit(f.buildPut(bucket, "photo"))
	marker := f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
	removedDate := f.commitWithFutureDate(f.buildPut(bucket, "photo"))
	f.requireCommit(buildDelete(bucket, "photo", f.resolveObject("photos", "photo", model.LatestVersion).Version))
	f.requireCommit(buildDelete(bucket, "photo", marker.Version))
	require.Equal(t, removedDate.Unix(), f.resolveObject("photos", "photo", model.LatestVersion).HiddenDate)
}

func TestOverwriteOfAFutureDateRecordsTheTimeOfTheWrite(t *testing.T) {
	t.Parallel()
	for _, settings := range []model.Bucket{{Name: "photos"}, {Name: "photos", Versioning: model.VersioningEnabled}} {
		f := newFixtureWithFormat(t, 1, model.Format4)
		bucket := f.createBucket(settings)
		f.commitWithClockOffset(time.Hour, f.buildPut(bucket, "photo"))
		f.requireCommit(f.buildPut(bucket, "photo"))
		object := f.resolveObject("photos", "photo", model.LatestVersion)
		require.Equal(t, f.now.UnixMilli(), object.ModifiedAt-object.Origin.TimeOffset)
	}
}
