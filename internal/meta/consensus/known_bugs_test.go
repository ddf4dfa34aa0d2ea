package consensus

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
	"photostore/test/knownbug"
)

// pinningDisk is below the reserve while it holds a checkpoint, as after compactions that replaced its tables.
type pinningDisk struct {
	vfs.FS
	shortageCount *atomic.Int64
}

func (d pinningDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if names, _ := d.List(d.PathJoin("raft", checkpointsName)); len(names) > 0 {
		usage.AvailBytes = minReserveBytes / 2
		d.shortageCount.Add(1)
	}
	return usage, err
}

func TestKnownBugSnapshotSourceStopsUploadsWithPinnedFiles(t *testing.T) {
	t.Parallel()
	g, disk := startEmptyGroup(t, 0), pinningDisk{newTestDisk(50 << 30), new(atomic.Int64)}
	source := g.addNode(Config{FS: disk, Directory: "raft"})
	g.bootstrap()
	_, err := wire.MethodOpenCheckpoint.Call(t.Context(), g.client, source.config.Address,
		&wire.OpenCheckpointRequest{})
	require.NoError(t, err)

	var violation error
	g.waitUntil("the source has freed the space, or has seen the shortage three times", func() bool {
		if disk.shortageCount.Load() >= 3 {
			violation = source.CheckDiskSpace()
			return true
		}
		names, err := disk.List(disk.PathJoin("raft", checkpointsName))
		require.NoError(t, err)
		return len(names) == 0
	})
	knownbug.ExpectFailure(t, violation)
}
