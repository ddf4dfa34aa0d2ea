package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/indextest"
)

func (f *fixture) computeUsageByListing(bucket model.BucketID) (usage indexquery.Usage) {
	query := &indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: bucket, Limit: model.MaxListCount}, AllVersions: true,
	}
	for isTruncated := true; isTruncated; {
		page := f.query(indexquery.Query{ListObjects: query}).Objects
		for _, object := range page.Objects {
			switch {
			case object.IsDeleteMarker:
				usage.DeleteMarkers++
			case object.IsLatest:
				usage.Objects++
				usage.Bytes += object.Size
			default:
				usage.NoncurrentVersions++
				usage.NoncurrentBytes += object.Size
			}
		}
		isTruncated, query.Range.After, query.AfterVersion = page.IsTruncated, page.NextKey, page.NextVersion
	}
	return usage
}

func TestUpgradeCountsEachVersionOnceWhileClientsWrite(t *testing.T) {
	t.Parallel()
	const keyCount = apply.RowsPerUsageStep
	f := newFixtureWithFormat(t, 1, model.Format1)
	plain := f.createBucket(model.Bucket{Name: "plain"})
	versioned := f.createBucket(model.Bucket{Name: "versioned", Versioning: model.VersioningEnabled})
	drawCommand := func(int) indexcmd.Command {
		bucket, key := []model.BucketID{plain, versioned}[f.random.IntN(2)], formatKey(f.random.IntN(keyCount))
		switch choice, newest := f.random.IntN(10), f.resolveObject("versioned", key, model.LatestVersion); {
		case choice == 0 && newest != nil:
			return buildDelete(versioned, key, newest.Version)
		case choice < 3:
			return buildDelete(bucket, key, model.LatestVersion)
		}
		return f.buildPut(bucket, key)
	}
	f.commitMany(6*keyCount, drawCommand)
	usageQuery := indexquery.Query{BucketUsage: true}

	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format2})
	stepCount := 0
	for ; f.query(usageQuery).Error != nil; stepCount++ {
		require.ErrorContains(t, f.query(usageQuery).Error, "still being counted")
		f.commitMany(500, drawCommand)
		f.requireRejection(model.CodeBucketNotEmpty, indexcmd.Command{DeleteBucket: &versioned})
		f.advanceTime(100*time.Millisecond, 100*time.Millisecond)
		require.NoError(t, indextest.Audit(f))
	}
	require.Greater(t, stepCount, 2)
	require.Equal(t, []indexquery.BucketUsage{
		{Name: "plain", Usage: f.computeUsageByListing(plain)}, {
			Name: "versioned", Usage: f.computeUsageByListing(versioned),
		},
	}, f.query(usageQuery).BucketUsage)
}
