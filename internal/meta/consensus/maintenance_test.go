package consensus

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

// pinningDisk is below the reserve while isFull is set. With hasCompacted, it also is while it holds a checkpoint, as
// after compactions that replaced its tables.
type pinningDisk struct {
	vfs.FS
	isFull, hasCompacted atomic.Bool
	checkCount           atomic.Int64
}

func (d *pinningDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if (d.hasCompacted.Load() && d.hasCheckpoint()) || d.isFull.Load() {
		usage.AvailBytes = minReserveBytes / 2
	}
	d.checkCount.Add(1)
	return usage, err
}

func (d *pinningDisk) hasCheckpoint() bool {
	names, _ := d.List(d.PathJoin("raft", checkpointsName))
	return len(names) > 0
}

func TestSnapshotSourceFreesPinnedFilesBeforeItStopsUploads(t *testing.T) {
	t.Parallel()
	g, disk := startEmptyGroup(t, 0), &pinningDisk{FS: newTestDisk(50 << 30)}
	source := g.addNode(Config{FS: disk, Directory: "raft"})
	g.bootstrap()
	openCheckpoint := func() {
		_, err := wire.MethodOpenCheckpoint.Call(t.Context(), g.client, source.config.Address,
			&wire.OpenCheckpointRequest{})
		require.NoError(t, err)
	}
	waitForChecks := func() {
		expectedCount := disk.checkCount.Load() + 2
		g.waitUntil("the disk is checked twice", func() bool { return disk.checkCount.Load() >= expectedCount })
	}
	openCheckpoint()
	disk.hasCompacted.Store(true) // A checkpoint that is still being created pins nothing, and cannot be evicted.
	g.waitUntil("the source has freed the space", func() bool { return !disk.hasCheckpoint() })
	waitForChecks()
	require.NoError(t, source.CheckDiskSpace())

	disk.isFull.Store(true)
	g.waitUntil("uploads stop", func() bool { return source.CheckDiskSpace() != nil })
	openCheckpoint()
	waitForChecks()
	require.True(t, disk.hasCheckpoint(), "a full disk still provides a snapshot")
}
