package index

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/pebblecheck"
	"photostore/internal/base/pebblelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func drawUUID(random *rand.Rand) string {
	high, low := random.Uint64(), random.Uint64()
	return fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", high>>32, uint16(high>>16), uint16(high), low>>48, low<<16>>16)
}

// putPhotos writes each of count keys twice, compacts them, and returns the newest headers of each.
func (f *fixture) putPhotos(bucket model.BucketID, count int) map[string][]model.Pair {
	headersByKey, key := map[string][]model.Pair{}, ""
	f.commitMany(2*count, func(i int) indexcmd.Command {
		if i%2 == 0 {
			key = drawUUID(f.random) + "/" + drawUUID(f.random) + ".jpg"
		}
		put := f.buildPut(bucket, key)
		headersByKey[key] = []model.Pair{
			{Name: "content-disposition", Value: "inline; filename=" + path.Base(key)},
			{Name: "x-amz-meta-upload", Value: drawUUID(f.random)},
		}
		put.PutObject.Object.Attributes.Headers = headersByKey[key]
		return put
	})
	require.NoError(f, f.database.Compact(f.Context(), []byte{0}, []byte{0xff}, false))
	return headersByKey
}

// readRawCheckpoint opens a checkpoint with Pebble's default key schema, as release 0.5.0 does.
func (f *fixture) readRawCheckpoint(read func(*pebble.DB)) {
	_, err := f.Checkpoint("/raw")
	require.NoError(f, err)
	database, _, err := pebblecheck.Open("/raw", &pebble.Options{
		FS: f.config.FS, ReadOnly: true, Logger: pebblelog.Logger{Target: slog.New(slog.DiscardHandler)},
	}, chainKeyPrefix)
	require.NoError(f, err)
	read(database)
	require.NoError(f, database.Close())
	require.NoError(f, f.config.FS.RemoveAll("/raw"))
}

func TestRowsArePackedOnlyFromFormat6AndEarlierOnesStayReadable(t *testing.T) {
	t.Parallel()
	const photoCount = 500
	f := newFixtureWithFormat(t, 1, model.Format5)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	earlierPhotos := f.putPhotos(bucket, photoCount)
	f.readRawCheckpoint(func(database *pebble.DB) {
		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		versionCount := 0
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			if hasVersions(rows.Table(iterator.Key()[0])) {
				key := rows.DecodeObjectKey(iterator.Key()).Key
				require.Contains(t, string(iterator.Value()), "inline; filename="+path.Base(key))
				versionCount++
			}
		}
		require.NoError(t, iterator.Close())
		require.Equal(t, 2*photoCount, versionCount)
	})

	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format6})
	for _, photos := range []map[string][]model.Pair{earlierPhotos, f.putPhotos(bucket, photoCount)} {
		for key, headers := range photos {
			require.Equal(t, headers, f.resolveObject("photos", key, model.LatestVersion).Attributes.Headers)
		}
	}
	f.readRawCheckpoint(func(database *pebble.DB) {
		position, err := readPosition(newRowReader(database))
		require.NoError(t, err, "the header must stay readable, so that release 0.5.0 refuses the format")
		require.Equal(t, f.GetPosition(), position)
	})
}

func TestPackingShrinksTheTablesAndKeepsTheChecksum(t *testing.T) {
	t.Parallel()
	packed := newFixture(t, 1)
	packed.putPhotos(packed.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled}), 2000)
	unpacked := openConfiguredIndex(t,
		Config{FS: vfs.NewMem(), CacheBytes: testCacheBytes, Tuning: Tuning{DisablesPacking: true}})
	_, err := unpacked.Apply(packed.log, packed.GetPosition())
	require.NoError(t, err)
	require.NoError(t, unpacked.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	measureIndex := func(index *Index) (byteCount int64, checksum uint64) {
		checksum, err := index.PrepareChecksum()(t.Context())
		require.NoError(t, err)
		return index.database.Metrics().Total().TablesSize, checksum
	}
	packedBytes, packedChecksum := measureIndex(packed.Index)
	unpackedBytes, unpackedChecksum := measureIndex(unpacked)
	require.Equal(t, unpackedChecksum, packedChecksum)
	require.Less(t, packedBytes, unpackedBytes*4/5)
}

func TestStartRemovesTheKeyFilterOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format5)
	filterKeys := [][]byte{
		rows.TableFilterLog.EncodeNumber(7), rows.TableFilterCopy.EncodePrefix(),
		rows.TableFilterChunk.EncodeNumbers(7, 0),
	}
	for _, key := range filterKeys {
		require.NoError(t, f.database.Set(key, []byte("filter"), pebble.NoSync))
	}
	require.NoError(t, f.Close())
	f.Index = openConfiguredIndex(t, f.config)
	f.readRawCheckpoint(func(database *pebble.DB) {
		for _, key := range filterKeys {
			_, _, err := database.Get(key)
			require.ErrorIs(t, err, pebble.ErrNotFound, "row %q", key)
		}
	})
}
