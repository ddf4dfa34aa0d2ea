package raftlog

import (
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/require"
)

func TestDamagedManifestIsRefusedAndTornManifestOpens(t *testing.T) {
	disk := vfs.NewMem()
	// Each start flushes the previous write-ahead log to a table.
	for index := range uint64(3) {
		log, _ := openTestLog(t, disk)
		require.NoError(t, log.Append(State{Term: 1}, buildEntries(1, 1+index, 1, 10), true))
		require.NoError(t, log.Close())
	}
	name, err := atomicfs.ReadMarker(disk, "log", "manifest")
	require.NoError(t, err)
	file, err := disk.Open("log/" + name)
	require.NoError(t, err)
	intact, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	openWithManifest := func(content []byte) (*Log, error) {
		file, err := disk.Create("log/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		log, _, err := Open(disk, "log", slog.New(slog.DiscardHandler))
		return log, err
	}
	for offset := len(intact) - 1; offset >= 0; offset-- {
		for bit := range 8 {
			damaged := slices.Clone(intact)
			damaged[offset] ^= 1 << bit
			_, err := openWithManifest(damaged)
			require.True(t, pebble.IsCorruptionError(err), "bit %d of byte %d: %v", bit, offset, err)
		}
		_, err := openWithManifest(intact[:offset])
		require.True(t, pebble.IsCorruptionError(err), "%d bytes: %v", offset, err)
	}
	log, err := openWithManifest(append(intact, intact[:10]...))
	require.NoError(t, err)
	require.EqualValues(t, 3, log.GetLastEntry().Index)
	require.NoError(t, log.Close())
}
