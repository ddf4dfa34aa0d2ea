package index

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
