package reconcile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/data/segment"
)

func TestRegainedPartitionIsNotConfirmedFromErasedRecords(t *testing.T) {
	f := newFixture(t, 3)
	f.writeBlobs(200, 100)
	f.passGrace()
	f.writeBlobs(20, 100)
	// Partition 0 stays, and keeps the segment from being removed.
	for _, partition := range f.getNode(1).store.ListPartitions()[1:] {
		f.move(partition, 2, 3)
	}
	f.runFor(5 * time.Second)
	f.requireConverged()
	node := f.getNode(1)
	require.NoError(t, node.store.WaitUntilErased(t.Context()))
	require.NoError(t, node.store.Close())
	names, err := node.fs.List("data")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, segment.DeletionSuffix) {
			require.NoError(t, node.fs.Remove("data/"+name))
		}
	}
	f.restartNode(1, node.fs)
	require.EqualValues(t, 220, node.store.GetUsage().Blobs)

	f.moveAll(1, 2)
	f.runFor(10 * time.Second)
	f.requireConverged()
}

func TestHolderThatReturnsAfterARestartConfirmsDuringAPause(t *testing.T) {
	f := newFixture(t, 3)
	f.writeBlobs(20, 100)
	f.settings.BackgroundPaused = true
	f.moveAll(2, 3)
	f.restartNode(1, f.copyDisk(1))
	f.moveAll(1, 2)
	f.runFor(5 * time.Second)
	f.requireConverged()
}
