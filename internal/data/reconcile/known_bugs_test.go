package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

func TestKnownBugOneLostBlobKeepsItsPartitionFromMoving(t *testing.T) {
	f := newFixture(t, 3)
	lost := f.writeBlobs(20, 100)[0]
	f.passGrace()
	require.NoError(t, f.getNode(1).store.Delete(lost.ID))
	require.NoError(t, f.getNode(2).store.Delete(lost.ID))
	f.moveAll(2, 3)
	f.runFor(10 * time.Minute)
	require.EqualValues(t, 19, f.getNode(3).store.GetUsage().Blobs)
	var violation error
	if formerOwners := f.placementMap.LocateBlob(lost.ID).FormerOwners; len(formerOwners) > 0 {
		violation = fmt.Errorf("nodes %v are not released, although the owners have all other blobs", formerOwners)
	}
	knownbug.ExpectFailure(t, violation)
}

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
