package mirror

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestQueueWithoutOlderWriteAheadLogIsRefused(t *testing.T) {
	t.Parallel()
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	q, err := openQueue(directory, logger)
	require.NoError(t, err)
	// These fill the first memtable, which is too small to be flushed.
	for range 400 {
		require.NoError(t, q.updateTasks(func(u *update) {
			u.addTask(laneChanges, 0, task{Name: objectName{Key: strings.Repeat("k", 1000)}})
		}))
	}
	require.NoError(t, q.database.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "queue", "*.log"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	require.NoError(t, os.Remove(paths[0]))
	_, err = openQueue(directory, logger)
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
}
