package reconcile

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// newLostBlobFixture also returns another blob of the lost one's partition, and node 1's disk before the loss.
func newLostBlobFixture(t *testing.T) (f *fixture, lost, other model.BlobRef, oldDisk *vfs.MemFS) {
	f = newFixture(t, 3)
	f.state.Format = model.Format4
	refs := f.listIndexed(f.writeBlobs(20, 100)[0].ID.Partition(testPartitionCount))
	f.passGrace()
	oldDisk = f.copyDisk(1)
	require.NoError(t, f.getNode(1).store.Delete(refs[1].ID))
	require.NoError(t, f.getNode(2).store.Delete(refs[1].ID))
	return f, refs[1], refs[0], oldDisk
}

func TestPartitionWithALostBlobMoves(t *testing.T) {
	f, lost, _, oldDisk := newLostBlobFixture(t)
	f.moveAll(2, 3)
	f.runFor(10 * time.Minute)
	require.EqualValues(t, 19, f.getNode(3).store.GetUsage().Blobs)
	partition := f.placementMap.LocateBlob(lost.ID)
	require.Empty(t, partition.FormerOwners)
	require.Zero(t, f.getNode(1).store.GetUsage().Blobs)
	require.Less(t, f.placementMap.MeasureRedundancy(partition).CopyCount, testReplicaCount)
	var decoded ring.Partition
	require.NoError(t, codec.Unmarshal(codec.Marshal(partition), &decoded))
	require.Equal(t, *partition, decoded)

	// A released node keeps the lost blob until the owners have copied it.
	f.restartNode(1, oldDisk)
	f.getNode(1).isBusy = true
	f.runFor(time.Minute)
	require.True(t, f.hasBlob(1, lost))
	f.getNode(1).isBusy = false
	f.runFor(2 * auditInterval)
	f.requireConverged()
	require.Nil(t, f.placementMap.LocateBlob(lost.ID).LostBlobs)
}

func TestPartitionWithALostBlobKeepsItsFormerOwnerWithoutProof(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture, other model.BlobRef){
		"collection off":     func(f *fixture, _ model.BlobRef) { f.settings.CollectionEnabled = false },
		"unreachable holder": func(f *fixture, _ model.BlobRef) { f.getNode(1).isUnreachable = true },
		"holder with an unread log": func(f *fixture, _ model.BlobRef) {
			require.NoError(t, f.getNode(1).store.Sync())
			f.restartNode(1, f.copyDisk(1))
			f.getNode(1).store.RecordUnreadLog(syscall.EIO)
		},
		"owner with an unread log": func(f *fixture, _ model.BlobRef) {
			require.NoError(t, f.getNode(2).store.Sync())
			f.restartNode(2, f.copyDisk(2))
			f.getNode(2).store.RecordUnreadLog(syscall.EIO)
		},
		"corrupt copies": func(f *fixture, other model.BlobRef) {
			f.corruptBlob(1, other)
			f.corruptBlob(2, other)
		},
	} {
		f, lost, other, _ := newLostBlobFixture(t)
		prepare(f, other)
		f.moveAll(2, 3)
		f.runFor(10 * time.Minute)
		require.NotEmpty(t, f.placementMap.LocateBlob(lost.ID).FormerOwners, name)
		require.True(t, f.hasBlob(1, other), name)
	}
}

func TestAuditRevokesAPartialConfirmation(t *testing.T) {
	f, lost, other, _ := newLostBlobFixture(t)
	f.moveAll(2, 3)
	f.runFor(time.Minute)
	hasConfirmation := func() bool {
		return f.placementMap.LocateBlob(lost.ID).HasPartialConfirmation(f.placementMap.GetNode(3))
	}
	require.True(t, hasConfirmation())
	require.NoError(t, f.getNode(3).store.Delete(other.ID))
	f.getNode(2).isUnreachable = true
	f.runFor(2 * auditInterval)
	require.False(t, hasConfirmation())
	f.getNode(2).isUnreachable = false
	f.runFor(5 * time.Minute)
	require.True(t, f.hasBlob(3, other))
	require.True(t, hasConfirmation())
}
