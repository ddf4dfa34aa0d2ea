package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

func TestOrphanIsDeletedOnlyBelowTheFloor(t *testing.T) {
	f := newFixture(t, 2)
	f.writeBlobs(30, 100)
	orphan := f.writeOrphan(100)
	f.passGenerations(model.GenerationsPerGrace)
	f.runFor(2 * auditInterval)
	require.Equal(t, orphan.ID.GetGeneration(), f.state.Floor)
	require.True(t, f.hasBlob(1, orphan), "age alone never proves an orphan")
	f.passGenerations(1)
	f.requireConverged()
}

func TestSteadyStateCostFollowsTheWriteRate(t *testing.T) {
	f := newFixture(t, 2)
	old := f.writeBlobs(400, 100)
	f.passGrace()

	f.readCount, f.rowCount = 0, 0
	f.runFor(time.Hour)
	require.Zero(t, f.readCount)

	f.writeBlobs(10, 100)
	f.purgeBlobs(old[:100]...)
	f.passGrace()
	require.Equal(t, 10*testReplicaCount, f.rowCount)
	f.requireConverged()
}

func TestNodeThatMissedTheDeletionLogComparesDigests(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(40, 100)
	f.passGrace()
	f.getNode(1).isUnreachable = true
	f.purgeBlobs(refs[:10]...)
	f.passGrace()
	f.expiredBelow = f.state.Generation - 1
	f.getNode(1).isUnreachable = false
	f.runFor(5 * time.Second)
	f.requireConverged()
}

func TestCollectionProgressShowsThatANodeIsBehindUntilItHasCaughtUp(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(40, 100)
	f.passGrace()
	node := f.getNode(1)
	before := node.reconciler.GetProgress().Collection
	node.isUnreachable = true
	f.purgeBlobs(refs...)
	f.passGrace()
	require.Equal(t, before, node.reconciler.GetProgress().Collection)

	node.isUnreachable = false
	f.passGenerations(1)
	f.requireConverged()
	after := node.reconciler.GetProgress().Collection
	require.Greater(t, after.ReadCount, before.ReadCount)
	require.Equal(t, wire.CollectionProgress{
		SweptFloor: f.state.Floor, DeletionCursor: f.state.Generation, ReadCount: after.ReadCount, IsEnabled: true,
	}, after)
}

func TestLateWriteIsCollected(t *testing.T) {
	f := newFixture(t, 2)
	f.writeBlobs(10, 100)
	f.passGrace()
	late := model.BlobRef{ID: model.NewBlobID(f.state.Floor-2, 1, testPartitionCount, [12]byte{9})}
	f.storeBlob(1, blobstore.Blob{Ref: late})
	f.getNode(1).reconciler.ReportLateWrite(late.ID)
	f.runFor(time.Second)
	f.requireConverged()
}

func TestOrphanIsCollectedIfTheLeaderConfirmsItsEmptyPartitionAfterARestart(t *testing.T) {
	f := newFixture(t, 2)
	f.passGrace()
	late := model.BlobRef{ID: model.NewBlobID(f.state.Floor-4, 1, testPartitionCount, [12]byte{9})}
	f.storeBlob(1, blobstore.Blob{Ref: late})
	f.restartNode(1, f.copyDisk(1))
	f.move(1, 1, 2)
	f.runFor(time.Second)
	f.requireConverged()
}

// In each case the index claims that every partition is empty, and must not be believed.
func TestUntrustworthyViewDeletesNothing(t *testing.T) {
	cases := map[string]func(results []indexquery.QueryResult, state *indexquery.State) error{
		"read fails": func([]indexquery.QueryResult, *indexquery.State) error { return errors.New("timeout") },
		"other cluster": func(_ []indexquery.QueryResult, state *indexquery.State) error {
			state.Cluster++
			return nil
		},
		"other lineage": func(_ []indexquery.QueryResult, state *indexquery.State) error {
			state.Lineage++
			return nil
		},
		"older index": func(_ []indexquery.QueryResult, state *indexquery.State) error { state.Index--; return nil },
		"lower floor": func(_ []indexquery.QueryResult, state *indexquery.State) error {
			state.Floor = 0
			return nil
		},
		"absent page": func(results []indexquery.QueryResult, _ *indexquery.State) error {
			results[0] = indexquery.QueryResult{}
			return nil
		},
		"failed page": func(results []indexquery.QueryResult, _ *indexquery.State) error {
			results[0].Error = model.Errorf(model.CodeInternal, "read error")
			return nil
		},
		"collection disabled": func(results []indexquery.QueryResult, _ *indexquery.State) error {
			results[len(results)-1].Settings.CollectionEnabled = false
			return nil
		},
	}
	for name, editAnswer := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			f.writeBlobs(30, 100)
			clear(f.blobs)
			f.editAnswer, f.readCount = editAnswer, 0
			f.passGrace()
			require.NotZero(t, f.readCount)
			require.EqualValues(t, 30, f.getNode(1).store.GetUsage().Blobs)

			f.editAnswer = nil
			f.runFor(2 * auditInterval)
			f.requireConverged()
		})
	}
}

func TestRestoredIndexDeletesNothingUntilCollectionIsEnabledAndTheDiskIsSalvaged(t *testing.T) {
	f := newFixture(t, 2)
	f.writeBlobs(20, 100)
	f.passGrace()
	backupState := f.state
	later := f.writeBlobs(20, 100)
	f.passGrace()
	f.passGrace()

	f.state, f.settings.CollectionEnabled = backupState, false
	f.state.Lineage++
	for _, ref := range later {
		delete(f.blobs, ref.ID)
	}
	f.restartNode(1, f.copyDisk(1))
	f.getNode(2).reconciler.ReportSalvage(f.state.Lineage)
	f.passGrace()
	for _, node := range f.nodes {
		require.EqualValues(t, 40, node.store.GetUsage().Blobs)
	}

	f.settings.CollectionEnabled = true
	f.restartNode(1, f.copyDisk(1))
	f.getNode(1).reconciler.ReportSalvage(backupState.Lineage)
	f.passGrace()
	require.EqualValues(t, 40, f.getNode(1).store.GetUsage().Blobs, "the disk that salvage has not searched")
	require.EqualValues(t, 20, f.getNode(2).store.GetUsage().Blobs)

	f.getNode(1).reconciler.ReportSalvage(f.state.Lineage)
	f.passGenerations(1)
	f.requireConverged()
}

func TestMovedPartitionLosesItsIndexedBlobsAtOnceAndItsOrphansBelowTheFloor(t *testing.T) {
	f := newFixture(t, 3)
	f.writeBlobs(30, 100)
	orphan := f.writeOrphan(100)
	f.moveAll(2, 3)
	f.writeBlobs(200, 100) // The index then has several pages for each of the former owner's partitions.
	f.runFor(5 * time.Second)
	require.EqualValues(t, 1, f.getNode(1).store.GetUsage().Blobs)
	require.True(t, f.hasBlob(1, orphan))
	f.passGrace()
	f.requireConverged()
}

func TestLowerGracePeriodAppliesToThePlannedCollection(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(40, 100)
	f.passGrace()
	f.settings.GCGrace = 10_000 * testGrace
	f.passGenerations(2)
	f.writeOrphan(100)
	f.purgeBlobs(refs[:10]...)
	f.settings.GCGrace = testGrace
	f.passGrace()
	f.requireConverged()
}
