package index

import (
	"log/slog"
	"strings"
	"sync"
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

// waitForKeyFilter publishes views until one has the newest filter.
func (f *fixture) waitForKeyFilter() *keyFilter {
	isBuilding := func() bool { return f.keyFilters.allocating != nil || f.keyFilters.pending != nil }
	for deadline := time.Now().Add(time.Minute); isBuilding(); time.Sleep(time.Millisecond) {
		require.True(f, time.Now().Before(deadline), "the scan of the keys did not end")
		f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}})
	}
	return f.keyFilters.current
}

func TestRebuiltKeyFilterHasEveryKeyAndDropsDeletedOnes(t *testing.T) {
	t.Parallel()
	const deletedCount, keyCount = 1000, minSpareKeyCount + 2*keysPerScanStep
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	firstFilter := f.waitForKeyFilter()
	getTarget := func(number int) indexcmd.ObjectKey {
		return indexcmd.ObjectKey{Bucket: bucket, Key: formatKey(number)}
	}
	f.commitMany(deletedCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(keyCount+i)) })
	oldView := f.openView()
	defer func() { require.NoError(t, oldView.close()) }()
	f.commitMany(deletedCount, func(i int) indexcmd.Command {
		return buildDelete(bucket, formatKey(keyCount+i), model.LatestVersion)
	})
	// In descending order, the keys that are created during the scan are behind it.
	f.commitMany(keyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(keyCount-1-i)) })

	filter := f.waitForKeyFilter()
	require.NotSame(t, firstFilter, filter)
	for number := range keyCount {
		require.True(t, filter.mayContain(rows.TableCurrent.EncodeObjectKey(getTarget(number))), "key %d", number)
	}
	falsePositiveCount := 0
	for number := keyCount; number < keyCount+deletedCount; number++ {
		require.NotNil(t, oldView.readCachedCurrent(getTarget(number)),
			"key %d in the view before its deletion", number)
		if filter.mayContain(rows.TableCurrent.EncodeObjectKey(getTarget(number))) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, deletedCount/10)
}

// rebuildKeyFilter replaces the filter by one that has only the keys that exist now.
func (f *fixture) rebuildKeyFilter() {
	f.keyFilters.discard()
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}})
	f.waitForKeyFilter()
}

func TestKeyFilterHasTheKeysOfAnInstalledCheckpoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "a"))
	_, err := f.Checkpoint("/checkpoint")
	require.NoError(t, err)
	f.requireCommit(buildDelete(bucket, "a", model.LatestVersion))
	f.rebuildKeyFilter()

	require.NoError(t, f.Install("/checkpoint"))
	require.NotNil(t, f.resolveObject("photos", "a", model.LatestVersion), "after the install")
	f.rebuildKeyFilter()
	require.NotNil(t, f.resolveObject("photos", "a", model.LatestVersion), "after a scan")
}

func TestKeyFilterHasAVersionThatBecomesCurrentAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	version := f.requireCommit(f.buildPut(bucket, "a")).Version
	marker := f.requireCommit(buildDelete(bucket, "a", model.LatestVersion)).Version
	f.rebuildKeyFilter()

	f.requireCommit(buildDelete(bucket, "a", marker))
	object := f.resolveObject("photos", "a", model.LatestVersion)
	require.NotNil(t, object)
	require.Equal(t, version, object.Version)
}

// tableReads counts the reads of table files, and makes each take delay.
type tableReads struct {
	delay, totalCount, runningCount, maxRunningCount atomic.Int64
	// While maxRunningCount is below awaitedCount, a read waits for others, for up to a minute.
	awaitedCount atomic.Int64
	// isFailing makes every read fail.
	isFailing atomic.Bool
}

func (r *tableReads) observeOperation(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
		if r.isFailing.Load() {
			return errorfs.ErrInjected
		}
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
	config.CacheBytes = 1 << 20
	index, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	f := initializeFixture(t, index, 1, testPartitionCount, model.NewestFormat)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(coldKeyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(2*i)) })
	require.NoError(t, f.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	f.rebuildKeyFilter()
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
	batches := []*sharedBatch{{targets: listTargets(&batch)}}
	require.NoError(t, f.readView(func(v *view) { require.Len(t, v.readReplacedRows(batches), newKeyCount) }))
	require.Less(t, reads.totalCount.Load()-countBefore, int64(newKeyCount/2))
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

// scanFailureLog closes failed when it receives the first message about a failed scan.
type scanFailureLog struct {
	once   sync.Once
	failed chan struct{}
}

func (l *scanFailureLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "cannot scan the keys") {
		l.once.Do(func() { close(l.failed) })
	}
	return len(line), nil
}

func TestKeyScanIsLoggedAndResumedAfterAReadError(t *testing.T) {
	t.Parallel()
	f, bucket, reads := newColdFixture(t)
	log := &scanFailureLog{failed: make(chan struct{})}
	f.config.Logger = slog.New(slog.NewTextHandler(log, nil))
	filter := f.newKeyFilter(coldKeyCount, f.computeFilterWordCount(coldKeyCount))
	defer filter.discard()
	filter.scanCursor = rows.TableCurrent.EncodePrefix()
	reads.isFailing.Store(true)
	go func() {
		<-log.failed
		reads.isFailing.Store(false)
	}()
	f.scanKeys(filter, false)
	require.False(t, reads.isFailing.Load())
	require.True(t, filter.isComplete.Load())
	for number := range coldKeyCount {
		target := indexcmd.ObjectKey{Bucket: bucket, Key: formatKey(2 * number)}
		require.True(t, filter.mayContain(rows.TableCurrent.EncodeObjectKey(target)))
	}
}
