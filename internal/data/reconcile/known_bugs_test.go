package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
	"photostore/test/knownbug"
)

func TestKnownBugUnreadDamageCountsAsACopy(t *testing.T) {
	f := newFixture(t, 2)
	damaged := f.writeBlobs(20, 100)[0]
	f.corruptBlob(1, damaged)
	f.runFor(time.Minute)
	copyCount := f.placementMap.MeasureRedundancy(f.placementMap.LocateBlob(damaged.ID)).CopyCount
	var violation error
	if copyCount == testReplicaCount {
		violation = f.getNode(1).store.Verify(damaged.ID)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugDiskThatJoinedAfterARestoreAsksForSalvage(t *testing.T) {
	f := newFixture(t, 2)
	f.state.Lineage++
	f.settings.CollectionEnabled, f.settings.SalvagedLineage = false, f.state.Lineage
	f.passGrace()
	joined := &testNode{id: 3, fs: vfs.NewCrashableMem()}
	f.nodes = append(f.nodes, joined)
	f.startNode(joined)
	f.moveAll(1, joined.id)
	f.writeBlobs(20, 100)
	f.passGrace()
	f.restartNode(joined.id, f.copyDisk(joined.id))
	require.False(t, joined.reconciler.NeedsSalvage(), "the checkpoint is of this release")

	// Release 0.3.0 stored no Numbering when a disk joined.
	checkpoint := joined.reconciler.GetSavedCheckpoint()
	checkpoint.Numbering = wire.NodeNumbering{}
	require.NoError(t, joined.store.SaveIdentity(checkpoint))
	f.restartNode(joined.id, f.copyDisk(joined.id))
	f.passGrace()
	var violation error
	if joined.reconciler.NeedsSalvage() {
		violation = errors.New("NeedsSalvage is set for a disk that has no blob from before the restore")
	}
	knownbug.ExpectFailure(t, violation)
}
