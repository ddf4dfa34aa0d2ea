package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// restartWithCache opens a synced copy of the fixture's files in place of its index.
func (f *fixture) restartWithCache(cacheBytes int64) {
	require.NoError(f, f.Sync())
	config := f.config
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(f, f.Close())
	config.FS, config.CacheBytes = f.fs, cacheBytes
	restarted, err := Open(config)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, restarted.Close()) })
	f.Index = restarted
}

// waitForStoredKeyFilter commits until the newest filter has a complete copy.
func (f *fixture) waitForStoredKeyFilter() {
	f.waitForKeyFilter()
	f.keyFilters.store.limiter.SetLimit(rate.Inf)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}})
}

func (f *fixture) requireKeysInFilter(bucket model.BucketID, keyCount int) {
	require.NotNil(f, f.keyFilters.current, "the index has no key filter")
	for number := range keyCount {
		rowKey := rows.TableCurrent.EncodeObjectKey(indexcmd.ObjectKey{Bucket: bucket, Key: formatKey(number)})
		if !f.keyFilters.current.mayContain(rowKey) {
			f.Fatalf("the filter lacks key %d of %d", number, keyCount)
		}
	}
}

func (f *fixture) countRows(source rows.Table) (rowCount int) {
	require.NoError(f, f.readView(func(v *view) {
		for range v.ScanPrefix(source.EncodePrefix()) {
			rowCount++
		}
	}))
	return rowCount
}

// The restarts interrupt copies after each number of chunks, and the filter is rebuilt between them.
func TestRestartLoadsAKeyFilterWithEveryKey(t *testing.T) {
	t.Parallel()
	const keysPerRestart, restartCount = 2500, 32
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.waitForStoredKeyFilter()
	firstCapacity := f.keyFilters.current.capacity
	for restart := range restartCount {
		f.keyFilters.store.limiter = rate.NewLimiter(0, restart%6)
		f.commitMany(keysPerRestart, func(i int) indexcmd.Command {
			return f.buildPut(bucket, formatKey(restart*keysPerRestart+i))
		})
		f.waitForKeyFilter()
		f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}})
		f.restartWithCache(testCacheBytes)
		f.requireKeysInFilter(bucket, (restart+1)*keysPerRestart)
	}
	f.waitForStoredKeyFilter()
	filter := f.keyFilters.current
	require.Greater(t, filter.capacity, firstCapacity)
	require.Zero(t, f.countRows(rows.TableFilterLog))
	require.Equal(t, len(filter.words)/wordsPerChunk+1, f.countRows(rows.TableFilterChunk))
}

func TestStoredKeyFilterFollowsTheCacheSize(t *testing.T) {
	t.Parallel()
	const keyCount, smallCacheBytes = 100, 128 << 10
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(keyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	f.waitForStoredKeyFilter()
	wordCount := len(f.keyFilters.current.words)

	f.restartWithCache(smallCacheBytes)
	require.Nil(t, f.keyFilters.current)
	f.requireCommit(f.buildPut(bucket, formatKey(keyCount)))
	f.waitForStoredKeyFilter()
	require.Less(t, len(f.keyFilters.current.words), wordCount)

	f.restartWithCache(testCacheBytes)
	f.requireKeysInFilter(bucket, keyCount+1)
	require.GreaterOrEqual(t, len(f.waitForKeyFilter().words), wordCount)
}

func TestRebuildOfTheLargestKeyFilterLeavesABlockCache(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	filterBytes := int64(f.getMaxFilterWordCount() * wordBytes)
	// Pebble keeps one flushed memtable for reuse.
	memTableBytes := int64(buildOptions(&f.config, f.cache.Cache).MemTableSize)
	require.Greater(t, f.cache.MaxSize()-2*filterBytes-2*memTableBytes, f.config.CacheBytes/10)
}

func TestUnusableStoredKeyFilterIsRebuilt(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	for name, damageFilter := range map[string]func(*fixture) error{
		"missing chunk": func(f *fixture) error {
			sequence := f.keyFilters.store.newestCopy.Sequence
			return f.database.Delete(rows.TableFilterChunk.EncodeNumbers(sequence, wordsPerChunk), nil)
		},
		"undecodable description": func(f *fixture) error {
			return f.database.Set(rows.TableFilterCopy.EncodePrefix(), []byte{0xff}, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			bucket := f.createBucket(model.Bucket{Name: "photos"})
			f.commitMany(keyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
			f.waitForStoredKeyFilter()
			require.NoError(t, damageFilter(f))

			f.restartWithCache(testCacheBytes)
			require.Nil(t, f.keyFilters.current)
			f.waitForStoredKeyFilter()
			f.restartWithCache(testCacheBytes)
			f.requireKeysInFilter(bucket, keyCount)
		})
	}
}
