package reconcile

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// joinAfterRestore adds a disk to a restored cluster whose collection is off, and writes blobCount blobs to it.
func joinAfterRestore(t *testing.T, blobCount int) (*fixture, *testNode, []model.BlobRef) {
	f := newFixture(t, 2)
	f.state.Lineage++
	f.settings.CollectionEnabled, f.settings.SalvagedLineage = false, f.state.Lineage
	f.passGrace()
	joined := &testNode{id: 3, fs: vfs.NewCrashableMem()}
	f.nodes = append(f.nodes, joined)
	f.startNode(joined)
	f.moveAll(1, joined.id)
	refs := f.writeBlobs(blobCount, 100)
	f.passGrace()
	f.restartNode(joined.id, f.copyDisk(joined.id))
	require.False(t, joined.reconciler.NeedsSalvage(), "the checkpoint is of this release")
	return f, joined, refs
}

// restartWithoutNumbering restarts node with the checkpoint that release 0.3.0 stored when a disk joined.
func (f *fixture) restartWithoutNumbering(node *testNode) {
	checkpoint := node.reconciler.GetSavedCheckpoint()
	checkpoint.Numbering = wire.NodeNumbering{}
	require.NoError(f.t, node.store.SaveIdentity(checkpoint))
	f.restartNode(node.id, f.copyDisk(node.id))
	f.passGrace()
}

func TestDiskThatJoinedAfterARestoreNeedsNoSalvage(t *testing.T) {
	f, joined, _ := joinAfterRestore(t, 20)
	f.restartWithoutNumbering(joined)
	require.False(t, joined.reconciler.NeedsSalvage())
	f.restartNode(joined.id, f.copyDisk(joined.id))
	require.False(t, joined.reconciler.NeedsSalvage(), "the result of the search is durable")
}

func TestOneOrphanAtAnyPositionKeepsNeedsSalvage(t *testing.T) {
	const blobCount = 20
	for orphanIndex := range blobCount {
		f, joined, refs := joinAfterRestore(t, blobCount)
		delete(f.blobs, refs[orphanIndex].ID)
		f.restartWithoutNumbering(joined)
		f.settings.CollectionEnabled = true
		f.passGrace()
		require.True(t, joined.reconciler.NeedsSalvage(), "orphanIndex %d", orphanIndex)
		require.EqualValues(t, blobCount, joined.store.GetUsage().Blobs)
	}
}

func TestOrphanSearchWaitsForTheEndOfTheRestore(t *testing.T) {
	f, joined, _ := joinAfterRestore(t, 20)
	f.settings.SalvagedLineage--
	f.restartWithoutNumbering(joined)
	require.True(t, joined.reconciler.NeedsSalvage())
	f.settings.SalvagedLineage++
	f.passGrace()
	require.False(t, joined.reconciler.NeedsSalvage())
}
