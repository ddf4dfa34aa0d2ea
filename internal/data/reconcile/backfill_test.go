package reconcile

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

func (f *fixture) isConfirmed(id model.NodeID, ref model.BlobRef) bool {
	return f.placementMap.IsConfirmed(*f.placementMap.LocateBlob(ref.ID).FindOwner(id))
}

func TestMoveCopiesEachBlobOnceAndThenDropsTheOldCopies(t *testing.T) {
	f := newFixture(t, 3)
	f.writeBlobs(500, 100)
	f.passGrace()
	f.moveAll(2, 3)
	f.runFor(2 * time.Second)
	f.requireConverged()
	require.EqualValues(t, 500*100, f.getNode(3).reconciler.GetProgress().CopiedBytes)
	require.Equal(t, 1, f.confirmCount)
}

func TestMoveCachesTheBlobsThatReadersWillAskTheReceiverFor(t *testing.T) {
	f := newFixture(t, 3)
	refs := f.writeBlobs(100, 100)
	isOffered := map[model.BlobRef]bool{}
	f.getNode(3).reconciler.OfferToCache = func(ref model.BlobRef, data []byte) {
		isOffered[ref] = model.ComputeCRC(data) == ref.CRC
	}
	f.moveAll(2, 3)
	f.runFor(2 * time.Second)
	require.NotEmpty(t, isOffered)
	for _, ref := range refs {
		require.Equal(t, f.placementMap.GetPreferredReader(ref.ID) == 3, isOffered[ref])
	}
}

func TestRestartComparesDigestsAndListsOnlyRecentBlobs(t *testing.T) {
	f := newFixture(t, 2)
	old := f.writeBlobs(400, 100)
	f.passGrace()
	f.runFor(checkpointInterval)
	f.writeBlobs(10, 100)
	f.purgeBlobs(old[:40]...)
	f.advanceGeneration()
	f.purgeBlobs(old[40:45]...)

	f.rowCount = 0
	f.restartNode(1, f.copyDisk(1))
	f.runFor(2 * time.Second)
	require.Equal(t, 10, f.rowCount)
	require.Zero(t, f.getNode(1).reconciler.GetProgress().CopiedBytes)
	f.passGenerations(1)
	f.requireConverged()
}

func TestRolledBackDiskGainsNewBlobsAndLosesDeletedOnes(t *testing.T) {
	f := newFixture(t, 2)
	old := f.writeBlobs(50, 100)
	f.passGrace()
	oldDisk := f.copyDisk(1)
	f.writeBlobs(50, 100)
	f.purgeBlobs(old[:20]...)
	f.passGrace()
	f.restartNode(1, oldDisk)
	f.runFor(5 * time.Second)
	f.requireConverged()
}

func TestCorruptCopyIsRepairedAfterAReadError(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(20, 100)
	f.passGrace()
	f.corruptBlob(1, refs[3])
	require.Equal(t, model.CodeBlobCorrupt, model.CodeOf(f.getNode(1).store.Verify(refs[3].ID)))

	f.getNode(2).isUnreachable = true
	f.runFor(time.Minute)
	require.False(t, f.isConfirmed(1, refs[3]))
	require.True(t, f.hasBlob(1, refs[3]), "the damaged copy is kept until it is replaced")
	require.Len(t, f.getNode(1).reconciler.GetProgress().Blockers, 1)

	f.getNode(2).isUnreachable = false
	f.runFor(time.Minute)
	f.requireConverged()
}

func TestBackfillRejectsBadBytesAndUsesAnotherSource(t *testing.T) {
	f := newFixture(t, 3)
	refs := f.writeBlobs(40, 100)
	f.passGrace()
	f.getNode(2).editPayload = func(data []byte) { clear(data) }
	f.getNode(1).isUnreachable = true
	f.moveAll(2, 3)
	f.runFor(time.Minute)
	require.Zero(t, f.getNode(3).store.GetUsage().Blobs)
	require.False(t, f.isConfirmed(3, refs[0]))

	f.getNode(1).isUnreachable = false
	f.runFor(time.Minute)
	f.requireConverged()
}

func TestBlobIsLostOnlyWhenEveryHolderReportsItMissing(t *testing.T) {
	f := newFixture(t, 3)
	refs := f.writeBlobs(20, 100)
	f.passGrace()
	require.NoError(t, f.getNode(1).store.Delete(refs[0].ID))
	require.NoError(t, f.getNode(2).store.Delete(refs[0].ID))
	lostBlobs := f.getNode(3).reconciler.metrics.lostBlobs

	f.getNode(1).isUnreachable = true
	f.moveAll(2, 3)
	f.runFor(time.Minute)
	require.False(t, f.isConfirmed(3, refs[0]))
	require.Zero(t, testutil.ToFloat64(lostBlobs))
	require.EqualValues(t, 19, f.getNode(3).store.GetUsage().Blobs, "the other blobs are copied meanwhile")
	require.Contains(t, f.getNode(3).reconciler.GetProgress().Blockers[0].Reason, refs[0].ID.String())

	f.getNode(1).isUnreachable = false
	f.runFor(2 * time.Minute)
	require.False(t, f.isConfirmed(3, refs[0]), "a partition with a lost blob must not count as verified")
	require.EqualValues(t, 1, testutil.ToFloat64(lostBlobs))
	require.Contains(t, f.getNode(3).reconciler.GetProgress().Blockers[0].Reason, "every holder reports it missing")
}

func TestAuditFindsASilentLoss(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(20, 100)
	f.passGrace()
	require.NoError(t, f.getNode(1).store.Delete(refs[0].ID))
	f.runFor(2 * auditInterval)
	f.requireConverged()
}

func TestPauseStopsCopyingButNotConfirmation(t *testing.T) {
	f := newFixture(t, 3)
	refs := f.writeBlobs(40, 100)
	f.passGrace()
	f.settings.BackgroundPaused = true
	f.moveAll(2, 3)
	f.restartNode(2, f.copyDisk(2))
	f.runFor(time.Second)
	readCount := f.readCount
	f.runFor(time.Minute)
	require.Equal(t, readCount, f.readCount)
	require.True(t, f.isConfirmed(2, refs[0]))
	require.Zero(t, f.getNode(3).store.GetUsage().Blobs)

	f.settings.BackgroundPaused = false
	f.runFor(2 * time.Second)
	f.requireConverged()
}

func TestCapLimitsTheCopyRateAndCanBeLifted(t *testing.T) {
	f := newFixture(t, 3)
	f.writeBlobs(400, 1000)
	f.passGrace()
	f.settings.BackgroundBytesPerSecond = 10_000
	f.moveAll(2, 3)
	f.runFor(10 * time.Second)
	require.InDelta(t, 100_000, f.getNode(3).store.GetUsage().Bytes, 5000)

	f.settings.BackgroundBytesPerSecond = 0
	f.runFor(2 * time.Second)
	f.requireConverged()
}

func TestRepairPrecedesRebalancing(t *testing.T) {
	f := newFixture(t, 4)
	f.move(3, 1, 4)
	f.writeBlobs(200, 1000)
	f.settings.BackgroundBytesPerSecond = 10_000
	f.changeMap(ring.Change{Health: []ring.HealthChange{{Node: 4, Incarnation: 1, Health: ring.Health{IsDown: true}}}})
	f.moveAll(1, 3)
	f.runFor(2 * time.Second)
	require.Equal(t, []model.PartitionID{3}, f.getNode(3).store.ListPartitions())
}

func TestBusySourceBesideADeadOneBlocksNothing(t *testing.T) {
	f := newFixture(t, 3)
	f.writeBlobs(40, 100)
	f.passGrace()
	f.getNode(1).isUnreachable, f.getNode(2).isBusy = true, true
	f.moveAll(2, 3)
	f.runFor(10 * time.Second)
	require.Empty(t, f.getNode(3).reconciler.GetProgress().Blockers)
	require.Equal(t, testPartitionCount, f.getNode(3).reconciler.GetProgress().BacklogCount)

	f.getNode(2).isBusy = false
	f.runFor(maxBusyRetryDelay + time.Second)
	require.EqualValues(t, 40, f.getNode(3).store.GetUsage().Blobs)
}

func TestWitnessIsSavedWithoutAStep(t *testing.T) {
	f := newFixture(t, 2)
	f.runFor(2 * checkpointInterval)
	node := f.getNode(1)
	f.state.Index += 10
	node.reconciler.ObserveHeartbeat(&wire.HeartbeatReply{State: f.state, Settings: f.settings})
	node.reconciler.SaveWitness()
	var saved Checkpoint
	require.NoError(t, node.store.DecodeIdentity(&saved))
	require.Equal(t, f.state.Index, saved.HighestIndex)
	require.Equal(t, checkpointInterval, node.reconciler.SaveWitness())
}
