package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// restartWithOldCheckpoint restarts node 1 with only the fields that release 0.2.0 stored.
func (f *fixture) restartWithOldCheckpoint() {
	node := f.getNode(1)
	saved := node.reconciler.GetSavedCheckpoint()
	old := Checkpoint{
		Identity: saved.Identity, Lineage: saved.Lineage, HighestIndex: saved.HighestIndex, Witness: saved.Witness,
		SweptFloor: saved.SweptFloor, DeletionCursor: saved.DeletionCursor,
	}
	require.NoError(f.t, node.store.SaveIdentity(old))
	f.restartNode(1, f.copyDisk(1))
}

func TestDiskThatEnteredItsLineageUnderAnOldReleaseNeedsSalvage(t *testing.T) {
	f := newFixture(t, 2)
	uploads := f.writeBlobs(20, 100)
	f.passGrace()
	f.state.Lineage++
	f.settings.CollectionEnabled = false
	for _, ref := range uploads[:5] {
		delete(f.blobs, ref.ID)
	}
	f.passGrace()

	// The restore ends before the upgraded node receives a heartbeat reply.
	f.settings.CollectionEnabled, f.settings.SalvagedLineage = true, f.state.Lineage
	f.restartWithOldCheckpoint()
	for range 2 {
		f.passGrace()
		require.EqualValues(t, 20, f.getNode(1).store.GetUsage().Blobs)
		require.True(t, f.getNode(1).reconciler.NeedsSalvage())
		f.restartNode(1, f.copyDisk(1))
	}

	f.getNode(1).reconciler.ReportSalvage(f.state.Lineage)
	f.passGrace()
	require.EqualValues(t, 15, f.getNode(1).store.GetUsage().Blobs)
	f.restartWithOldCheckpoint()
	require.False(t, f.getNode(1).reconciler.NeedsSalvage(), "the disk has collected in its lineage")
}
