package index

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// maxReserveRowCount is more rows with long keys than the budget of a shortage holds.
const maxReserveRowCount = 20_000

func formatLongKey(number int) string { return strings.Repeat("k", 1000) + formatKey(number) }

func (f *fixture) setIndexFull(isFull bool) {
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{IndexFull: &isFull}})
}

// commitUntilFull requires that some of the commands succeed, and that one within maxCount is refused for space.
func (f *fixture) commitUntilFull(maxCount int, buildCommand func(int) indexcmd.Command) (count int) {
	f.Helper()
	for ; count < maxCount; count++ {
		if err := f.commit(buildCommand(count)).Error; err != nil {
			require.Equal(f, model.CodeDiskFull, err.Code, err.Message)
			require.Positive(f, count)
			return count
		}
	}
	require.Fail(f, "the index grows without a bound")
	return count
}

func TestFullIndexBoundsMarkersAndSettingsAndTakesRemovals(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	version := f.requireCommit(f.buildPut(bucket, "photo")).Version
	f.commitMany(maxReserveRowCount, func(number int) indexcmd.Command {
		return f.buildPut(bucket, formatLongKey(number))
	})
	f.setIndexFull(true)

	f.commitUntilFull(maxReserveRowCount, func(number int) indexcmd.Command {
		return buildDelete(bucket, "absent"+formatLongKey(number), model.LatestVersion)
	})
	f.commitUntilFull(maxReserveRowCount, func(number int) indexcmd.Command {
		return buildDelete(bucket, formatLongKey(number), model.LatestVersion)
	})
	f.commitUntilFull(1000, func(number int) indexcmd.Command {
		documents := map[model.DocumentKind][]byte{model.DocumentLifecycle: make([]byte, 60<<10)}
		return indexcmd.Command{CreateBucket: &model.Bucket{Name: fmt.Sprint("bucket-", number), Documents: documents}}
	})
	f.commitUntilFull(1000, func(number int) indexcmd.Command {
		key := model.AccessKey{ID: formatKey(number), Secret: strings.Repeat("s", 200)}
		return indexcmd.Command{CreateAccessKey: &key}
	})
	buildUpdate := func(size int) indexcmd.Command {
		return indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
			Bucket: bucket, DocumentKind: model.DocumentLifecycle, Document: make([]byte, size),
		}}
	}
	f.requireRejection(model.CodeDiskFull, buildUpdate(60<<10))
	f.requireCommit(buildUpdate(500))
	f.requireCommit(buildDelete(bucket, "photo", version))
	require.Zero(t, f.countVersions(bucket, "photo"))

	for _, isFull := range []bool{false, true} {
		f.setIndexFull(isFull)
		f.requireCommit(buildDelete(bucket, "absent", model.LatestVersion))
	}
}

func TestFullIndexBoundsUndeliveredEventsAndDropsNone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket, key := f.createBucketWithEvents(100_000_000), formatLongKey(0)
	f.requireCommit(f.buildPut(bucket, key))
	f.setIndexFull(true)
	count := f.commitUntilFull(2*maxReserveRowCount, func(int) indexcmd.Command {
		return indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: indexcmd.ObjectKey{Bucket: bucket, Key: key}, SetTags: true,
		}}
	})
	f.requireCommit(buildDelete(bucket, key, model.LatestVersion))
	_, events := f.readBacklog("all")
	require.Len(t, events, count+2)
}

func TestLifecycleAddsNoMarkerToAFullIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	rules := []model.LifecycleRule{{IsEnabled: true, ExpirationDate: 1}}
	versioned := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled, Lifecycle: rules})
	unversioned := f.createBucket(model.Bucket{Name: "previews", Lifecycle: rules})
	f.requireCommit(f.buildPut(versioned, "photo"))
	f.requireCommit(f.buildPut(unversioned, "photo"))
	f.setIndexFull(true)
	f.advanceTime(testGrace, time.Second)
	require.Equal(t, 1, f.countVersions(versioned, "photo"))
	require.Zero(t, f.countVersions(unversioned, "photo"))
	f.setIndexFull(false)
	f.advanceTime(testGrace, time.Second)
	require.Equal(t, 2, f.countVersions(versioned, "photo"))
}
