package index

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// tableReads counts the reads of table files, and makes each take delay.
type tableReads struct {
	delay, totalCount, runningCount, maxRunningCount atomic.Int64
	// While maxRunningCount is below awaitedCount, a read waits for others, for up to a minute.
	awaitedCount atomic.Int64
}

func (r *tableReads) observeOperation(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
		r.totalCount.Add(1)
		runningCount := r.runningCount.Add(1)
		for seen := r.maxRunningCount.Load(); seen < runningCount; seen = r.maxRunningCount.Load() {
			r.maxRunningCount.CompareAndSwap(seen, runningCount)
		}
		for deadline := time.Now().Add(time.Minute); r.maxRunningCount.Load() < r.awaitedCount.Load(); {
			if time.Sleep(time.Millisecond); time.Now().After(deadline) {
				r.awaitedCount.Store(0)
			}
		}
		time.Sleep(time.Duration(r.delay.Load()))
		r.runningCount.Add(-1)
	}
	return nil
}

// coldKeyCount rows exceed the block cache of newColdFixture many times.
const coldKeyCount = 40_000

// newColdFixture returns a bucket with the even keys below 2*coldKeyCount, all in the last level.
func newColdFixture(t *testing.T) (*fixture, model.BucketID, *tableReads) {
	reads := new(tableReads)
	config := Config{Directory: "/index", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(reads.observeOperation))}
	config.CacheBytes, config.Tuning.RecentKeyCount = 1<<20, 1000
	index, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	f := initializeFixture(t, index, 1, testPartitionCount, model.NewestFormat)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(coldKeyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(2*i)) })
	require.NoError(t, f.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}}) // Its view has the new tables.
	return f, bucket, reads
}

func TestNewKeysNeedNoTableRead(t *testing.T) {
	t.Parallel()
	const newKeyCount = 100
	f, bucket, reads := newColdFixture(t)
	var batch apply.DecodedBatch
	for i := range newKeyCount {
		batch.Commands = append(batch.Commands, f.buildPut(bucket, formatKey(i*2*coldKeyCount/newKeyCount+1)))
	}
	countBefore := reads.totalCount.Load()
	batches := []*sharedBatch{{targets: listTargets(&batch), prefetched: make(chan replacedRows)}}
	require.NoError(t, f.readView(func(v *view) {
		require.Len(t, v.readReplacedRows(batches, f.tableTracker), newKeyCount)
	}), f.tableTracker)
	require.Less(t, reads.totalCount.Load()-countBefore, int64(newKeyCount/5))
}

func TestColdLookupReadsOneBlock(t *testing.T) {
	t.Parallel()
	const lookupCount = 100
	f, bucket, reads := newColdFixture(t)
	require.NoError(t, f.readView(func(v *view) {
		countBefore := reads.totalCount.Load()
		for i := range lookupCount {
			target := indexcmd.ObjectKey{Bucket: bucket, Key: formatKey(i * 2 * coldKeyCount / lookupCount)}
			require.NotEmpty(t, v.readStoredCurrent(rows.TableCurrent.EncodeObjectKey(target)))
		}
		// Pebble's background work may read too.
		require.InDelta(t, lookupCount, reads.totalCount.Load()-countBefore, lookupCount/4)
	}))
}

func TestColdLookupsOfOneBatchOverlap(t *testing.T) {
	t.Parallel()
	const lookupCount = 16
	f, _, reads := newColdFixture(t)
	lookups := make([]indexquery.ResolveQuery, lookupCount)
	for i := range lookups {
		lookups[i] = indexquery.ResolveQuery{Bucket: "photos", Key: formatKey(i * 2 * coldKeyCount / lookupCount)}
	}
	reads.maxRunningCount.Store(0)
	reads.awaitedCount.Store(3)
	results, _, _, err := f.LookUp(lookups)
	require.NoError(t, err)
	for i, result := range results {
		require.Equal(t, lookups[i].Key, result.Object.Key)
	}
	require.Greater(t, reads.maxRunningCount.Load(), int64(2))
}

func TestConcurrentBatchesShareTheirWorkers(t *testing.T) {
	t.Parallel()
	const batchCount, lookupCount = 16, 2 * minWorkerSlotCount
	f, _, reads := newColdFixture(t)
	reads.delay.Store(int64(20 * time.Millisecond))
	reads.maxRunningCount.Store(0)
	var batches errgroup.Group
	for batch := range batchCount {
		lookups := make([]indexquery.ResolveQuery, lookupCount)
		for i := range lookups {
			number := (batch*lookupCount + i) * coldKeyCount / (batchCount * lookupCount)
			lookups[i] = indexquery.ResolveQuery{Bucket: "photos", Key: formatKey(2 * number)}
		}
		batches.Go(func() error {
			_, _, _, err := f.LookUp(lookups)
			return err
		})
	}
	require.NoError(t, batches.Wait())
	// Pebble's background work may read too.
	const backgroundReadCount = 4
	require.LessOrEqual(t, reads.maxRunningCount.Load(), int64(getWorkerSlotCount()+backgroundReadCount))
}
