package datanode

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/blobstore"
)

// maintainerFixture is a maintainer of 200 blobs on a simulated clock.
type maintainerFixture struct {
	*Maintainer
	now      time.Time
	settings model.Settings
	// blob is one of the blobs, and stored is its data within the segment file.
	blob   blobstore.Blob
	stored []byte
}

func newMaintainerFixture(t *testing.T) *maintainerFixture {
	return newMaintainerFixtureWithCapacity(t, 0)
}

func newMaintainerFixtureWithCapacity(t *testing.T, capacityBytes int64) *maintainerFixture {
	f, fs := &maintainerFixture{now: time.Unix(1e9, 0)}, vfs.NewMem()
	store, err := blobstore.Open(blobstore.Options{
		FS: fs, Directory: "data", ManualCommit: true, CapacityBytes: capacityBytes,
		OnErasureDue: func() { f.RequestErasure() },
	})
	require.NoError(t, err)
	require.NoError(t, store.SaveIdentity(blobstore.Identity{DiskID: store.GetIdentity().DiskID, PartitionCount: 1}))
	for index := range byte(200) {
		data := bytes.Repeat(fmt.Appendf(nil, "<%03d>", index), 800)
		ref := model.BlobRef{ID: model.BlobID{15: index}, Size: uint32(len(data)), CRC: model.ComputeCRC(data)}
		blob := blobstore.Blob{Ref: ref, Data: data}
		store.PutAsync(blob, func(err error) { require.NoError(t, err) })
		if index == 7 {
			f.blob = blob
		}
	}
	store.CommitQueuedWrites()
	segment, err := fs.UnsafeGetFileDataBuffer("data/0000000001.segment")
	require.NoError(t, err)
	f.stored = segment[bytes.Index(segment, f.blob.Data):][:len(f.blob.Data)]
	f.Maintainer = NewMaintainer(MaintainerConfig{
		Store: store, GetSettings: func() model.Settings { return f.settings }, ScrubInterval: time.Hour,
		Clock: func() time.Time { return f.now }, Logger: slog.New(slog.DiscardHandler),
	})
	return f
}

func (f *maintainerFixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(f.Step())
	}
}

func TestScrubTakesItsIntervalAndFindsCorruption(t *testing.T) {
	f := newMaintainerFixture(t)
	f.stored[0] ^= 1
	f.runFor(20 * time.Minute)
	require.Zero(t, testutil.ToFloat64(f.scrubPasses))
	f.runFor(40 * time.Minute)
	require.EqualValues(t, 1, testutil.ToFloat64(f.scrubPasses))
	require.EqualValues(t, 1, f.Store.GetUsage().CorruptBlobs)
}

func TestRequestedScrubRunsAtOnceUnlessPaused(t *testing.T) {
	f := newMaintainerFixture(t)
	f.stored[0] ^= 1
	f.settings = model.Settings{BackgroundPaused: true}
	f.RequestScrub()
	f.runFor(time.Minute)
	require.Zero(t, testutil.ToFloat64(f.scrubbedBytes))

	f.settings = model.Settings{}
	f.runFor(time.Second)
	require.EqualValues(t, 1, f.Store.GetUsage().CorruptBlobs)
}

func TestPauseDoesNotDelayErasure(t *testing.T) {
	f := newMaintainerFixture(t)
	f.settings = model.Settings{BackgroundPaused: true}
	f.runFor(time.Second)
	require.NoError(t, f.Store.Delete(f.blob.Ref.ID))
	f.runFor(erasureInterval + maintenanceInterval)
	require.Equal(t, make([]byte, len(f.stored)), f.stored)
}

func TestEndlessErasureLeavesTimeForCompactionAndTheScrub(t *testing.T) {
	f := newMaintainerFixture(t)
	for index := range byte(190) {
		require.NoError(t, f.Store.Delete(model.BlobID{15: index}))
		stepEnd := f.now.Add(time.Second)
		f.Clock = func() (now time.Time) {
			now, f.now = f.now, stepEnd
			return now
		}
		f.Step()
	}
	require.Positive(t, testutil.ToFloat64(f.scrubbedBytes))
	require.Positive(t, testutil.ToFloat64(f.compactedBytes))
}

func TestErasureOnANearlyFullDiskWaitsForNoIntervalOrCap(t *testing.T) {
	for capacityBytes, isErasureExpected := range map[int64]bool{900_000: true, 900_000_000: false} {
		f := newMaintainerFixtureWithCapacity(t, capacityBytes)
		f.settings = model.Settings{BackgroundBytesPerSecond: 1}
		f.RequestScrub()
		f.runFor(2 * maintenanceInterval)
		require.NoError(t, f.Store.Delete(f.blob.Ref.ID))
		require.Equal(t, isErasureExpected, len(f.wakeups) > 0, "capacity %d", capacityBytes)
		f.Step()
		require.Equal(t, isErasureExpected, !bytes.Equal(f.blob.Data, f.stored), "capacity %d", capacityBytes)
	}
}
