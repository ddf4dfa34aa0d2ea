package index

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// compactionBlockingFS blocks the output of compactions until unblock is closed.
type compactionBlockingFS struct {
	vfs.FS
	unblock chan struct{}
}

func (fs compactionBlockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-fs.unblock
	}
	return fs.FS.Create(name, category)
}

// writeBurst leaves tableCount overlapping tables in level 0, and a write-ahead log to replay.
func writeBurst(t *testing.T, config *Config, tableCount int) {
	options := buildOptions(config, nil)
	options.DisableAutomaticCompactions, options.L0StopWritesThreshold = true, 2*tableCount
	database, err := pebble.Open("/burst", options)
	require.NoError(t, err)
	for range tableCount + 1 {
		require.NoError(t, database.Flush())
		require.NoError(t, database.Set([]byte("key"), nil, pebble.Sync))
	}
	require.NoError(t, database.Close())
}

func TestRestartWaitsForNoCompaction(t *testing.T) {
	config := openTestIndex(t, vfs.NewMem()).config
	synctest.Test(t, func(t *testing.T) {
		writeBurst(t, &config, buildOptions(&config, nil).L0CompactionThreshold)
		unblock := make(chan struct{})
		config.FS = compactionBlockingFS{config.FS, unblock}
		defer time.AfterFunc(time.Minute, func() { close(unblock) }).Stop()
		start := time.Now()
		database, _, err := openDatabase("/burst", buildOptions(&config, nil))
		require.NoError(t, err)
		defer database.Close()
		require.Less(t, time.Since(start), time.Minute)

		time.Sleep(2 * time.Minute)
		require.Zero(t, database.Metrics().Levels[0].TablesCount, "the compaction follows without a further write")
	})
}

func TestRestartCompactsIfWritesWouldStop(t *testing.T) {
	config := openTestIndex(t, vfs.NewMem()).config
	writeBurst(t, &config, buildOptions(&config, nil).L0StopWritesThreshold+1)
	options, _ := deferCompactions(buildOptions(&config, nil))
	database, err := pebble.Open("/burst", options)
	require.NoError(t, err)
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
}

// Pebble compacts level 0 by the number of tables that span one key.
func TestFlushedTablesOfTheChainShareAKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	require.NoError(t, f.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	f.requireCommit(f.buildPut(bucket, "a"))
	require.NoError(t, f.database.Flush())
	levels, err := f.database.SSTables()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(levels[0], func(table pebble.SSTableInfo) bool {
		return bytes.Equal(table.Smallest.UserKey, chainKeyPrefix)
	}))
}
