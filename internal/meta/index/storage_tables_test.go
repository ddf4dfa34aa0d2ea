package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func TestTablesGiveEachViewItsOwnRows(t *testing.T) {
	t.Parallel()
	const keyCount, stepCount = 40, 400
	config := Config{FS: vfs.NewMem(), CacheBytes: testCacheBytes, Tuning: Tuning{RecentKeyCount: 3}}
	f := initializeFixture(t, openConfiguredIndex(t, config), 1, testPartitionCount, model.NewestFormat)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	knownCount := 0
	compareRows := func(v *view) {
		for number := range keyCount {
			key := rows.TableCurrent.EncodeObjectKey(indexcmd.ObjectKey{Bucket: bucket, Key: formatKey(number)})
			if value, isKnown := v.pinned.tables.appendRow(nil, key); isKnown {
				value, err := new(valueUnpacker).unpackValue(key, value)
				require.NoError(t, err)
				require.Equal(t, v.Get(key), value, "key %d at log index %d", number, v.Position.Index)
				knownCount++
			}
			require.True(t, v.Get(key) == nil || v.pinned.tables.mayContain(key), "key %d", number)
		}
		require.NoError(t, v.close())
	}
	for range stepCount {
		previous := f.openView()
		for range 1 + f.random.IntN(3) {
			if key := formatKey(f.random.IntN(keyCount)); f.random.IntN(3) == 0 {
				f.requireCommit(buildDelete(bucket, key, model.LatestVersion))
			} else {
				f.requireCommit(f.buildPut(bucket, key))
			}
			if f.random.IntN(8) == 0 {
				require.NoError(t, f.database.Flush())
			}
		}
		compareRows(previous)
		if f.random.IntN(40) == 0 {
			require.NoError(t, f.Close())
			f.Index = openConfiguredIndex(t, config)
		}
		compareRows(f.openView())
	}
	require.Greater(t, knownCount, keyCount*stepCount/2, "too few rows were read from the tables")
}
