package raftlog

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The power fails before each operation of a start, which replaces the manifest, and after the last one.
func TestDamagedManifestIsRefusedAfterPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	for index := range uint64(2) {
		log, _ := openTestLog(t, disk)
		require.NoError(t, log.Append(State{Term: 1}, buildEntries(1, 1+index, 1, 10), true))
		require.NoError(t, log.Close())
	}
	crashedDisks := make(chan *vfs.MemFS, 1000)
	log, _ := openTestLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(operation.Path, "log") {
			crashedDisks <- disk.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})))
	require.NoError(t, log.Close())
	crashedDisks <- disk.CrashClone(vfs.CrashCloneCfg{})
	close(crashedDisks)

	for crashed := range crashedDisks {
		name, err := atomicfs.ReadMarker(crashed, "log", "manifest")
		require.NoError(t, err)
		content, err := crashed.UnsafeGetFileDataBuffer("log/" + name)
		require.NoError(t, err)
		// The first record is synced before the marker names the manifest.
		content[10] ^= 1
		_, _, err = Open(crashed, "log", slog.New(slog.DiscardHandler))
		require.True(t, pebble.IsCorruptionError(err), "%v", err)
		require.ErrorContains(t, err, "malformed manifest file")
	}
}
