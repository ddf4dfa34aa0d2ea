package index

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// newTombstoneFixture returns a bucket with one key more than deletedCount.
func newTombstoneFixture(t *testing.T, deletedCount int) (*fixture, model.BucketID) {
	// All rows fit into the memtables, where Pebble's own compactions do not see the tombstones.
	index, err := Open(Config{Directory: "/index", FS: vfs.NewMem(), CacheBytes: DefaultCacheBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	f := initializeFixture(t, index, 1, testPartitionCount, model.NewestFormat)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(deletedCount+1, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	return f, bucket
}

// countTombstones returns the dead rows before the bucket's first key. A listing has them compacted.
func (f *fixture) countTombstones(bucket model.BucketID, isListing bool) (tombstoneCount int) {
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}}) // A new view sees the new files.
	require.NoError(f, f.readView(func(v *view) {
		if !isListing {
			v.source.compactSpan = nil
		}
		_, err := v.ListObjects(&indexquery.ListObjectsQuery{Range: indexquery.ListRange{Bucket: bucket, Limit: 1}})
		require.NoError(f, err)
		tombstoneCount = v.source.tombstoneCount
	}))
	return tombstoneCount
}

// This test is not parallel, because the other tests can starve its compaction under the race detector.
func TestListingRemovesTheTombstonesThatItMeets(t *testing.T) {
	const deletedCount = maxStepsPerSpan + 1
	f, bucket := newTombstoneFixture(t, deletedCount)
	f.compactionSampler.isRunning = true // No sample is checked.
	f.commitMany(deletedCount, func(i int) indexcmd.Command {
		return buildDelete(bucket, formatKey(i), model.LatestVersion)
	})
	require.Greater(t, f.countTombstones(bucket, true), maxStepsPerSpan)
	require.Eventually(t, func() bool { return f.countTombstones(bucket, true) < model.MaxListCount },
		time.Minute, 10*time.Millisecond)
}

func TestMassDeletionIsCompactedWithoutAListing(t *testing.T) {
	t.Parallel()
	const deletedCount = 4 * maxStepsPerSpan
	f, bucket := newTombstoneFixture(t, deletedCount)
	order := f.random.Perm(deletedCount)
	f.commitMany(deletedCount, func(i int) indexcmd.Command {
		return buildDelete(bucket, formatKey(order[i]), model.LatestVersion)
	})
	// The deletions after the last sample remain.
	const maxTombstoneCount = maxStepsPerSpan + 2*deletionsPerSample
	require.Eventually(t, func() bool { return f.countTombstones(bucket, false) < maxTombstoneCount },
		time.Minute, 10*time.Millisecond)
}
