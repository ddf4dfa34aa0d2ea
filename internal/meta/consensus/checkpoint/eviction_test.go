package checkpoint

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestFetchKeepsTheUnchangedTablesOfAnEvictedCheckpoint(t *testing.T) {
	server, database, copied := startTestServer(t), t.TempDir(), filepath.Join(t.TempDir(), "staged")
	writeFiles := func(version int64, names ...string) {
		for _, name := range names {
			path := filepath.Join(database, name)
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(string(rune('0'+version)), 100)), 0o600))
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(version, 0)))
		}
	}
	var err error
	server.source, err = NewSource(vfs.Default, t.TempDir(), func(directory string) (model.AppliedPosition, error) {
		_, err := vfs.Clone(vfs.Default, vfs.Default, database, directory, vfs.CloneTryLink)
		return model.AppliedPosition{}, err
	})
	require.NoError(t, err)
	writeFiles(1, "kept.sst", "compacted.sst", "reused.sst", "MANIFEST")
	first, err := server.source.Open(0)
	require.NoError(t, err)
	// The receiver was interrupted just before the end.
	_, err = vfs.Clone(vfs.Default, vfs.Default, database, copied)
	require.NoError(t, err)
	require.NoError(t, writeID(vfs.Default, copied, first.ID))

	count, err := server.source.Evict()
	require.NoError(t, err)
	require.Equal(t, 1, count)
	require.NoError(t, os.Remove(filepath.Join(database, "compacted.sst")))
	writeFiles(2, "reused.sst", "new.sst", "MANIFEST")
	receiver := Receiver{FS: vfs.Default, Client: server.client, Verifier: new(testVerifier)}
	second, err := receiver.Fetch(t.Context(), server.address, copied)
	require.NoError(t, err)

	require.EqualValues(t, 300, server.readBytes.Load())
	names, err := vfs.Default.List(copied)
	require.NoError(t, err)
	require.Len(t, names, len(second.Files))
	for _, name := range names {
		expected, err := os.ReadFile(filepath.Join(database, name))
		require.NoError(t, err)
		actual, err := os.ReadFile(filepath.Join(copied, name))
		require.NoError(t, err)
		require.Equal(t, expected, actual, name)
	}
}
