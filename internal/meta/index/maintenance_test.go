package index

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/maintenance"
	"photostore/internal/meta/index/rows"
)

const day = 24 * time.Hour

func TestGenerationsFollowMonotonicTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	const termCount, termDuration, planInterval = 50, 300 * time.Millisecond, 100 * time.Millisecond
	for range termCount {
		f.planner, f.elapsed, f.now = NewMaintenancePlanner(f.Index), 0, f.now.Add(day)
		f.advanceTime(termDuration, planInterval)
	}
	generation := f.GetState().Generation
	require.GreaterOrEqual(t, generation,
		model.Generation(termCount*planInterval/(testGrace/8)), "short terms must add up")
	require.LessOrEqual(t, generation, model.Generation(termCount*termDuration/(testGrace/8)))

	f.advanceTime(day, day)
	require.Equal(t, generation+1, f.GetState().Generation, "a paused leader must not skip generations")
}

func TestReleasedBlobsReachTheDeletionLogAfterTheGracePeriod(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(3*rows.BlobsPerPurge, func(int) indexcmd.Command { return f.buildPut(bucket, "a") })
	f.requireCommit(buildDelete(bucket, "a", model.LatestVersion))
	f.advanceTime(testGrace, time.Second)
	blobs := f.listBlobs()
	require.Len(t, blobs, 3*rows.BlobsPerPurge)
	f.advanceTime(3*time.Second, time.Second)
	require.Empty(t, f.listBlobs())
	require.NoError(t, indextest.Audit(f))

	partitions := []model.PartitionID{1, 2, 6}
	var expected, actual []model.BlobID
	for _, blob := range blobs {
		if slices.Contains(partitions, blob.ID.Partition(testPartitionCount)) {
			expected = append(expected, blob.ID)
		}
	}
	for generation := range f.GetState().Generation + 1 {
		query := indexquery.DeletionsQuery{Generation: generation, Partitions: partitions, Limit: 50}
		for isTruncated := true; isTruncated; {
			page := f.query(indexquery.Query{Deletions: &query}).Deletions
			actual, isTruncated = append(actual, page.Blobs...), page.IsTruncated
			if isTruncated {
				query.After = &page.Blobs[len(page.Blobs)-1]
			}
		}
	}
	require.Equal(t, expected, actual)

	f.advanceTime((apply.DeletionLogGenerations+2*model.GenerationsPerGrace)*time.Second, time.Second)
	require.True(t,
		f.query(indexquery.Query{Deletions: &indexquery.DeletionsQuery{Generation: 9, Limit: 1}}).Deletions.IsExpired)
	require.NoError(t, f.readView(func(v *view) { require.False(t, v.HasPrefix(rows.TableDeletion.EncodePrefix())) }))
}

func TestDigestCoversTheBlobsBeforeAGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	for range 3 {
		f.commitMany(40, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
		f.advanceTime(2*time.Second, time.Second)
	}
	var expected model.Digest
	for _, blob := range f.listBlobs() {
		if blob.ID.Partition(testPartitionCount) == 3 && blob.ID.GetGeneration() < 2 {
			expected.Add(blob.ID, blob.Size)
		}
	}
	require.NotZero(t, expected.Count)
	query := indexquery.PartitionQuery{Partition: 3, From: model.FirstBlobID(2), Limit: 1, IncludeDigest: true}
	require.Equal(t, expected, f.query(indexquery.Query{Partition: &query}).Partition.DigestBefore)
}

func (f *fixture) countVersions(bucket model.BucketID, prefix string) int {
	listRange := indexquery.ListRange{Bucket: bucket, Prefix: prefix, Limit: model.MaxListCount}
	return len(f.listAllObjects(indexquery.ListObjectsQuery{Range: listRange, AllVersions: true}))
}

func TestLifecycleRulesExpireVersionsAndUploads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos",
		Versioning: model.VersioningEnabled, Lifecycle: []model.LifecycleRule{
			{IsEnabled: true, Prefix: "p/temporary", ExpirationDays: 1, NoncurrentDays: 1, AbortUploadDays: 1},
			{IsEnabled: true, Prefix: "p/history", NoncurrentDays: 1, NewerNoncurrentVersions: 2},
			{IsEnabled: true, Prefix: "p/", Tags: []model.Pair{{Name: "expire", Value: "yes"}}, ExpirationDays: 1},
			{ExpirationDays: 1},
		}})
	const manyCount = maintenance.RowsPerScanStep + 10
	f.commitMany(manyCount, func(int) indexcmd.Command { return f.buildPut(bucket, "p/history") })
	f.commitMany(manyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, "p/kept/"+formatKey(i)) })
	f.requireCommit(f.buildPut(bucket, "p/temporary"))
	ref := f.createUpload(bucket, model.Upload{Key: "p/temporary"})

	// The objects were written at noon, so their first day ends at the second midnight.
	f.advanceTime(35*time.Hour, time.Hour)
	require.Equal(t, 2*manyCount+1, f.countVersions(bucket, ""))
	f.requireCommit(f.buildPart(ref, 1))
	f.advanceTime(20*time.Hour, time.Hour)
	require.True(t, f.resolveObject("photos", "p/temporary", model.LatestVersion).IsDeleteMarker)
	f.requireRejection(model.CodeNoSuchUpload, f.buildPart(ref, 1))

	f.advanceTime(15*day, 4*time.Hour)
	require.Equal(t, 3, f.countVersions(bucket, "p/history"))
	require.Equal(t, manyCount, f.countVersions(bucket, "p/kept"))
	require.Zero(t, f.countVersions(bucket, "p/temporary"))
	require.NoError(t, indextest.Audit(f))
}

func TestOneWrongClockExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{
		Name: "photos", Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}},
	})
	f.requireCommit(f.buildPut(bucket, "a"))
	correctTime, wrongTime := f.now, f.now.Add(365*day)
	f.now = wrongTime
	f.advanceTime(time.Minute, time.Second)
	require.Equal(t, 1, f.countVersions(bucket, "a"), "the leader's clock is wrong")

	f.requireCommit(f.buildPut(bucket, "b"))
	f.now = correctTime
	f.advanceTime(time.Minute, time.Second)
	require.Equal(t, 1, f.countVersions(bucket, "a"), "a gateway's clock is wrong")

	f.now = wrongTime
	f.advanceTime(time.Minute, time.Second)
	require.Zero(t, f.countVersions(bucket, "a"), "both clocks agree")
}

func TestExpiryLosesAgainstANewerWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "a"))
	expiry := indexcmd.ExpireVersion{
		Target: indexcmd.ObjectKey{Bucket: bucket, Key: "a"}, KnownIndex: f.GetState().Index,
	}
	f.requireCommit(f.buildPut(bucket, "a"))
	f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{ExpireVersion: &expiry}})
	require.Equal(t, 1, f.countVersions(bucket, "a"))
}

func TestOneScanExpiresEveryVersionOfAKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos",
		Versioning: model.VersioningEnabled, Lifecycle: []model.LifecycleRule{
			{IsEnabled: true, NoncurrentDays: 1, NewerNoncurrentVersions: 2},
		}})
	f.commitMany(5*maintenance.ExpiriesPerStep, func(int) indexcmd.Command { return f.buildPut(bucket, "a") })
	f.commitMany(5, func(int) indexcmd.Command { return f.buildPut(bucket, "b") })
	f.advanceTime(3*day, day)
	require.Equal(t, 5*maintenance.ExpiriesPerStep+5, f.countVersions(bucket, ""))

	// The last step has advanced the index's clock past the expiry time, and the next one scans once.
	f.advanceTime(day, day)
	require.Equal(t, 3, f.countVersions(bucket, "a"))
	require.Equal(t, 3, f.countVersions(bucket, "b"))
}
