package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullOwnerReportsOnlyThePartitionsThatItLacksAfterARestart(t *testing.T) {
	f := newFixture(t, 2)
	f.writeBlobs(20, 100)
	disk := f.copyDisk(1)
	lost := f.writeBlobs(1, 100)[0]
	f.getNode(1).capacityBytes = 1
	f.restartNode(1, disk)
	f.runFor(5 * time.Second)
	for partition := range f.placementMap.Partitions() {
		isLost := partition.ID == lost.ID.Partition(testPartitionCount)
		require.Equal(t, isLost, partition.FindOwner(1).Confirmed == 0, "partition %d", partition.ID)
	}
}
