package reconcile

import (
	"testing"
	"time"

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
