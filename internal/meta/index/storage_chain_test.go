package index

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func TestIndexWithoutOlderWriteAheadLogIsCorrupt(t *testing.T) {
	disk := vfs.NewMem()
	index := openConfiguredIndex(t, Config{FS: disk, CacheBytes: 64 << 20})
	f := initializeFixture(t, index, 1, testPartitionCount, model.NewestFormat)
	directory := "/index/" + f.GetDatabaseName()
	listLogs := func() []string {
		names, err := disk.List(directory)
		require.NoError(t, err)
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	}
	require.NoError(t, f.database.Flush())
	f.applyBatch(f.buildBatch())
	olderLog := slices.Max(listLogs())
	for slices.Max(listLogs()) == olderLog {
		f.applyBatch(f.buildBatch())
	}
	// The manifest then covers the sequence numbers of the older log, so that only the chain shows the gap.
	nodes := rows.TableNode.EncodePrefix()
	require.NoError(t, f.database.Compact(t.Context(), nodes, rows.ComputePrefixEnd(nodes), false))
	_, err := f.Checkpoint("/checkpoint")
	require.NoError(t, err)
	require.NoError(t, f.Close())
	require.NoError(t, disk.Remove(directory+"/"+olderLog))
	require.NoError(t, disk.Remove("/checkpoint/"+olderLog))

	_, err = Open(Config{Directory: "/index", FS: disk, CacheBytes: testCacheBytes})
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
	require.ErrorContains(t, err, "the chain has the links")
	err = CheckpointVerifier{}.VerifyPosition(disk, "/checkpoint", f.GetPosition().Index)
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
}

func TestInstalledIndexWithoutMarkerIsCorruptAndKept(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.Checkpoint("/checkpoint")
	require.NoError(t, err)
	require.NoError(t, f.Install("/checkpoint"))
	name := f.GetDatabaseName()
	require.NoError(t, f.Close())
	require.NoError(t, f.fs.Remove("/index/marker.database.000002."+name))

	require.True(t, pebble.IsCorruptionError(CheckFiles(f.fs, "/index")))
	_, err = Open(Config{Directory: "/index", FS: f.fs, CacheBytes: testCacheBytes})
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
	names, err := f.fs.List("/index")
	require.NoError(t, err)
	require.Equal(t, []string{name}, names)
}
