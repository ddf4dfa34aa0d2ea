package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// docs/repair.md states this limit.
func TestDamagedCopyCountsOnlyUntilItIsRead(t *testing.T) {
	f := newFixture(t, 2)
	damaged := f.writeBlobs(20, 100)[0]
	f.corruptBlob(1, damaged)
	f.runFor(time.Minute)
	require.Equal(t, testReplicaCount,
		f.placementMap.MeasureRedundancy(f.placementMap.LocateBlob(damaged.ID)).CopyCount)

	node := f.getNode(1)
	require.Error(t, node.store.Verify(damaged.ID))
	node.reconciler.ReportCorruption(damaged.ID)
	f.runFor(time.Minute)
	require.NoError(t, node.store.Verify(damaged.ID))
}
