package reconcile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/data/segment"
)

// newFixtureWithLostDeletions moves partitions off node 1, which erases them and then restarts without its
// deletion files. It also returns the map from before the move.
func newFixtureWithLostDeletions(t *testing.T) (*fixture, *ring.Map) {
	f := newFixture(t, 3)
	f.writeBlobs(200, 100)
	f.passGrace()
	f.writeBlobs(20, 100)
	earlierMap := f.placementMap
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
	return f, earlierMap
}

func TestRegainedPartitionIsNotConfirmedFromErasedRecords(t *testing.T) {
	f, _ := newFixtureWithLostDeletions(t)
	f.moveAll(1, 2)
	f.runFor(10 * time.Second)
	f.requireConverged()
}

func TestRestoredOwnerIsNotConfirmedFromErasedRecords(t *testing.T) {
	f, backupMap := newFixtureWithLostDeletions(t)
	f.placementMap = backupMap.RevokeAllConfirmations(model.NewestFormat)
	f.state.Lineage, f.state.Epoch, f.settings.CollectionEnabled = 2, f.placementMap.GetEpoch(), false
	for _, node := range f.nodes {
		node.epoch = 0
	}
	f.runFor(10 * time.Second)
	for id := range f.blobs {
		require.NoError(t, f.getNode(1).store.Verify(id))
		require.Equal(t, testReplicaCount, f.placementMap.CountConfirmedOwners(f.placementMap.LocateBlob(id)))
	}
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
