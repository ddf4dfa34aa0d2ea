package index

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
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

func TestKnownBugRestartWaitsForACompaction(t *testing.T) {
	config := openTestIndex(t, vfs.NewMem()).config
	var violation error
	synctest.Test(t, func(t *testing.T) {
		// A burst of writes leaves a full level 0 and a write-ahead log to replay.
		options := buildOptions(&config, nil)
		options.DisableAutomaticCompactions = true
		database, err := pebble.Open("/burst", options)
		require.NoError(t, err)
		for range options.L0CompactionThreshold + 1 {
			require.NoError(t, database.Flush())
			require.NoError(t, database.Set([]byte("key"), nil, pebble.Sync))
		}
		require.NoError(t, database.Close())

		unblock, opened := make(chan struct{}), make(chan error, 1)
		config.FS = compactionBlockingFS{config.FS, unblock}
		go func() {
			database, err = pebble.Open("/burst", buildOptions(&config, nil))
			opened <- err
		}()
		synctest.Wait()
		if len(opened) == 0 {
			violation = errors.New("the database does not open until a compaction has ended")
		}
		close(unblock)
		require.NoError(t, <-opened)
		require.NoError(t, database.Close())
	})
	knownbug.ExpectFailure(t, violation)
}
