package index

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/base/pebblewipe"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func encodeRowKey(bucket model.BucketID, number int) []byte {
	return rows.TableCurrent.EncodeObjectKey(indexcmd.ObjectKey{Bucket: bucket, Key: formatKey(number)})
}

// newGapFixture returns a bucket whose keys are flushed, and then deleted except for the first and the last.
func newGapFixture(t *testing.T, format model.Format, keyCount int) (*fixture, model.BucketID) {
	config := Config{FS: vfs.NewMem(), CacheBytes: 64 << 20, Tuning: Tuning{DisablesRowCache: true, RecentKeyCount: 50}}
	f := initializeFixture(t, openConfiguredIndex(t, config), 1, testPartitionCount, format)
	f.compactionSampler.isRunning = true // No sample is checked.
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(keyCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	require.NoError(t, f.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	f.commitMany(keyCount-2, func(i int) indexcmd.Command {
		return buildDelete(bucket, formatKey(i+1), model.LatestVersion)
	})
	return f, bucket
}

// requireKeys checks a listing, and a lookup of each number below keyCount, before and after a flush.
func (f *fixture) requireKeys(bucket model.BucketID, keyCount int, expected ...int) (tombstoneCount int) {
	for range 2 {
		require.NoError(f, f.readView(func(v *view) {
			listRange := indexquery.ListRange{Bucket: bucket, Limit: model.MaxListCount}
			page, err := v.ListObjects(&indexquery.ListObjectsQuery{Range: listRange})
			require.NoError(f, err)
			require.Len(f, page.Objects, len(expected))
			tombstoneCount = max(tombstoneCount, v.source.tombstoneCount)
		}))
		for number := range keyCount {
			object := f.resolveObject("photos", formatKey(number), model.LatestVersion)
			require.Equal(f, slices.Contains(expected, number), object != nil, "key %d", number)
		}
		require.NoError(f, f.database.Flush())
		f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}}) // A new view has the new files.
	}
	return tombstoneCount
}

func TestCoveredGapHidesItsTombstonesAndNoRow(t *testing.T) {
	t.Parallel()
	const keyCount = minGapStepCount
	f, bucket := newGapFixture(t, model.Format6, keyCount)
	require.NoError(t, f.coverGap(encodeRowKey(bucket, 500)))
	f.requireCommit(f.buildPut(bucket, formatKey(700)))
	require.Less(t, f.requireKeys(bucket, keyCount, 0, 700, keyCount-1), 10)

	for cursor, err := (pebblewipe.Cursor{}), error(nil); !cursor.IsDone; {
		cursor, err = f.EraseDeletedRows(t.Context(), cursor)
		require.NoError(t, err)
	}
	levels, err := f.database.SSTables(
		pebble.WithProperties(), pebble.WithKeyRangeFilter(packedKeyRange.Start, packedKeyRange.End))
	require.NoError(t, err)
	tables := slices.Concat(levels...)
	require.Len(t, tables, 1)
	require.EqualValues(t, 3, tables[0].Properties.NumEntries, "the erasure left a dead row or a range deletion")
	f.requireKeys(bucket, keyCount, 0, 700, keyCount-1)
}

func TestGapIsNotCoveredBeforeFormat6(t *testing.T) {
	t.Parallel()
	f, bucket := newGapFixture(t, model.Format5, minGapStepCount)
	require.NoError(t, f.coverGap(encodeRowKey(bucket, 500)))
	require.Greater(t, f.requireKeys(bucket, minGapStepCount, 0, minGapStepCount-1), minGapStepCount)
}

func TestGapExcludesTheRowsThatAreWrittenDuringItsSearch(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	for _, written := range [][]int{{20}, {50}, {80}, {49, 51}, {20, 30, 70, 80}} {
		f, bucket := newGapFixture(t, model.Format6, keyCount)
		watch := f.watchGap(encodeRowKey(bucket, 50))
		var liveKeys [][]byte
		require.NoError(t, f.readView(func(v *view) { liveKeys, _ = v.findLiveNeighbours(watch.deletedKey) }))
		for _, number := range written {
			f.requireCommit(f.buildPut(bucket, formatKey(number)))
		}
		require.NoError(t, f.finishGap(watch, liveKeys, true))
		f.requireKeys(bucket, keyCount, append(written, 0, keyCount-1)...)
	}
}

func TestGapExcludesARowThatWasExecutedBeforeItsSearch(t *testing.T) {
	t.Parallel()
	const keyCount, writtenNumber = 100, 20
	f, bucket := newGapFixture(t, model.Format6, keyCount)
	position := model.AppliedPosition{Index: f.GetPosition().Index + 1}
	batch := f.buildBatch(f.buildPut(bucket, formatKey(writtenNumber)))
	proposals := []model.Proposal{{Index: position.Index, Data: codec.Marshal(batch)}}
	require.NoError(t, f.StartApply(proposals, position))
	watch := f.watchGap(encodeRowKey(bucket, 50))
	var liveKeys [][]byte
	require.NoError(t, f.readView(func(v *view) { liveKeys, _ = v.findLiveNeighbours(watch.deletedKey) }))
	_, err := f.Apply(proposals, position)
	require.NoError(t, err)
	require.NoError(t, f.finishGap(watch, liveKeys, true))
	f.requireKeys(bucket, keyCount, writtenNumber, 0, keyCount-1)
}

func TestRandomGapsChangeNoRow(t *testing.T) {
	t.Parallel()
	const keyCount, roundCount = 60, 60
	f, bucket := newGapFixture(t, model.Format6, keyCount)
	isLive := map[int]bool{0: true, keyCount - 1: true}
	changeKeys := func() {
		for range f.random.IntN(6) {
			if number := f.random.IntN(keyCount); f.random.IntN(3) == 0 {
				f.requireCommit(f.buildPut(bucket, formatKey(number)))
				isLive[number] = true
			} else {
				f.requireCommit(buildDelete(bucket, formatKey(number), model.LatestVersion))
				delete(isLive, number)
			}
		}
	}
	for round := range roundCount {
		// A snapshot keeps the covered rows in the table of their range deletion.
		if round == roundCount/2 {
			snapshot := f.database.NewSnapshot()
			defer func() { require.NoError(t, snapshot.Close()) }()
		}
		watch := f.watchGap(encodeRowKey(bucket, f.random.IntN(keyCount)))
		changeKeys()
		var liveKeys [][]byte
		require.NoError(t, f.readView(func(v *view) { liveKeys, _ = v.findLiveNeighbours(watch.deletedKey) }))
		changeKeys()
		require.NoError(t, f.finishGap(watch, liveKeys, true))
		changeKeys()
		f.requireKeys(bucket, keyCount, slices.Collect(maps.Keys(isLive))...)
	}
}
