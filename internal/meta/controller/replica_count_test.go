package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

func (f *fakeFleet) setReplicaCount(count int) {
	f.applyChange(ring.Change{SetReplicaCount: &count})
	f.expectedCopyCount = min(f.expectedCopyCount, count)
}

// finishReplicaChange requires a SAFE status throughout, and N copies on the disks from the moment at which N rises.
func (f *fakeFleet) finishReplicaChange(count int) {
	f.runUntil(settleTimeout, func() bool {
		status := f.getStatus()
		require.Equal(f.t, statusapi.SafetySafe, status.Safety)
		require.Zero(f.t, status.Movement.RepairVnodes)
		f.expectedCopyCount = status.ReplicaCount
		return status.IsSettled
	})
	require.Equal(f.t, count, f.getStatus().ReplicaCount)
	require.Nil(f.t, f.getStatus().ReplicaChange)
	f.requireBalanced()
}

func TestReplicaCountChangesWithoutLeavingSafe(t *testing.T) {
	f := newFleet(t, partitionCount, newRackedRegistrations(12, 4))
	preview, err := f.controller.PreviewChange(f.view, &ring.Change{SetReplicaCount: new(4)})
	require.NoError(t, err)
	require.EqualValues(t, partitionCount*bytesPerVnode, preview.MovedBytes)
	f.setReplicaCount(4)
	require.Equal(t, &statusapi.ReplicaChange{TargetCount: 4, RemainingPartitions: partitionCount},
		f.getStatus().ReplicaChange)
	f.finishReplicaChange(4)
	require.Equal(t, partitionCount, f.countCopiedVnodes())

	f.setReplicaCount(2)
	f.finishReplicaChange(2)
	require.InDelta(t, partitionCount, f.countCopiedVnodes(), 3)
}

func TestReplicaChangeIsReversedByANewLeader(t *testing.T) {
	f := newFleet(t, partitionCount, newRackedRegistrations(12, 4))
	f.setReplicaCount(4)
	f.runUntil(settleTimeout, func() bool { return f.countCopiedVnodes() > partitionCount/2 })
	f.controller = controller.New()
	f.runStep()
	f.setReplicaCount(3)
	require.Positive(t, f.getStatus().ReplicaChange.RemainingPartitions)
	f.finishReplicaChange(3)
}

func TestWritesNeedOnlyNNodesDuringAnIncrease(t *testing.T) {
	f := newFleet(t, partitionCount, newRackedRegistrations(4, 1))
	f.setReplicaCount(4)
	f.runUntil(settleTimeout, func() bool { return f.getStatus().Movement.PlannedVnodes == 0 })
	f.stopNodes(1)
	f.runFor(repairDelay / 2)
	require.Equal(t, 3, f.getStatus().ReplicaCount)
	require.Positive(t, f.getStatus().Partitions.Writable)
	f.runUntil(settleTimeout, func() bool { return f.getStatus().Partitions.Writable == partitionCount })
	require.Equal(t, statusapi.SafetySafe, f.getStatus().Safety)
	require.False(t, f.isSettled())

	f.restartNodes(1)
	f.requireBalanced()
	require.Equal(t, 4, f.getStatus().ReplicaCount)
}

func TestLogNodesFollowTheReplicaCount(t *testing.T) {
	f := newLoggingFleet(t, 20, 5)
	f.view.Log.SegmentEnd = f.view.Log.StoredIndex
	f.setReplicaCount(4)
	f.runFor(time.Minute)
	require.Equal(t, 4, f.view.Log.Current.QuorumSize)
	require.Equal(t, &statusapi.ReplicaChange{TargetCount: 4}, f.getStatus().ReplicaChange)
	f.view.Log.SegmentEnd = f.view.Log.StoredIndex
	f.finishReplicaChange(4)
	require.Len(t, f.listLogNodes(), 16)

	f.setReplicaCount(2)
	f.finishReplicaChange(2)
	require.Len(t, f.listLogNodes(), 8)
	require.Equal(t, 2, f.view.Log.Current.QuorumSize)
}

func TestPreviewNamesAShortageOfHostsOrSpace(t *testing.T) {
	for cause, testCase := range map[string]struct{ hostCount, capacityVnodes int }{
		"^$": {4, 150}, "on 3 hosts": {3, 150}, "would receive 3[23] GiB, and it has room for 30 GiB": {4, 140},
	} {
		registrations := newRackedRegistrations(8, 1)
		for index := range registrations {
			registrations[index].Host = fmt.Sprint("host-", index%testCase.hostCount)
		}
		f := newFleet(t, partitionCount, registrations)
		for _, node := range f.nodes {
			node.report.CapacityBytes = int64(testCase.capacityVnodes) * bytesPerVnode
			node.report.FreeBytes = node.report.CapacityBytes - int64(len(node.copies))*bytesPerVnode
		}
		f.runStep()
		preview, err := f.controller.PreviewChange(f.view, &ring.Change{SetReplicaCount: new(4)})
		require.NoError(t, err)
		require.Regexp(t, cause, preview.Shortage)
	}
}
