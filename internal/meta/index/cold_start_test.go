package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// A burst leaves many overlapping tables in level 0. No compaction merges them here, and the restart empties the
// caches. A lookup must not read a block of each.
func TestColdLookupsAfterABurstReadFewBlocks(t *testing.T) {
	t.Parallel()
	const flushCount, keysPerFlush, lookupCount = 16, 500, 200
	disk, reads, unblock := vfs.NewCrashableMem(), new(tableReads), make(chan struct{})
	defer close(unblock)
	f := initializeFixture(t, openTestIndex(t, compactionBlockingFS{disk, unblock}),
		1, testPartitionCount, model.NewestFormat)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	for flush := range flushCount {
		f.commitMany(keysPerFlush,
			func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i*flushCount+flush)) })
		require.NoError(t, f.database.Flush())
	}
	require.NoError(t, f.Sync())

	restarted := openTestIndex(t, compactionBlockingFS{
		errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(reads.observeOperation)), unblock,
	})
	require.GreaterOrEqual(t, int(restarted.database.Metrics().Levels[0].Sublevels), flushCount/2)
	lookups := make([]indexquery.ResolveQuery, lookupCount)
	for i := range lookups {
		number := i * (keysPerFlush*flushCount/lookupCount - 1)
		lookups[i] = indexquery.ResolveQuery{Bucket: "photos", Key: formatKey(number)}
	}
	countBefore := reads.totalCount.Load()
	results, _, _, err := restarted.LookUp(lookups)
	require.NoError(t, err)
	for i, result := range results {
		require.Equal(t, lookups[i].Key, result.Object.Key)
	}
	// The margin is for the false positives of the Bloom filters, and for the background work of the start.
	require.Less(t, reads.totalCount.Load()-countBefore, int64(3*lookupCount))
}
