package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// runForBothBalances runs a test with too few blobs to balance the bytes, and with enough.
func runForBothBalances(t *testing.T, test func(*testing.T, *fakeFleet)) {
	for name, count := range map[string]int{"vnodes": partitionCount, "bytes": 8 * partitionCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFleet(t, count, ringtest.NewRegistrations(1, 6)))
		})
	}
}

func (f *fakeFleet) hasNoMoves() bool {
	movement := f.getStatus().Movement
	return movement.PlannedVnodes+movement.RunningVnodes+movement.DeferredVnodes == 0
}

func TestRebalancingLeavesAReceiverThatBecomesFull(t *testing.T) {
	t.Parallel()
	runForBothBalances(t, func(t *testing.T, f *fakeFleet) {
		f.addNodes(ringtest.NewRegistrations(7, 7))
		receiver := f.getNode(7)
		f.runUntil(time.Minute, func() bool { return len(receiver.copies) > 10 })
		receiver.isStuck, receiver.report.IsFull = true, true
		f.runUntil(time.Minute, f.hasNoMoves)
		for _, node := range f.getStatus().DataNodes {
			require.Zero(t, node.RetainedVnodes, node.Name)
		}

		receiver.isStuck, receiver.report.IsFull = false, false
		f.requireBalanced()
	})
}

func TestRepairedVnodesAreNotPlannedBackToAFullNode(t *testing.T) {
	t.Parallel()
	runForBothBalances(t, func(_ *testing.T, f *fakeFleet) {
		node, id := f.getNode(1), f.getNodeID(1)
		node.isStuck, node.report.IsFull = true, true
		f.runFor(time.Second)
		var damaged []model.PartitionID
		for _, assigned := range node.assignment.Partitions[:10] {
			damaged = append(damaged, assigned.Partition)
		}
		f.applyChange(ring.Change{Loss: &ring.Loss{Node: id, Partitions: damaged}})
		f.runUntil(time.Minute, func() bool { return f.hasAllVerifiedCopies() && f.hasNoMoves() })

		node.isStuck, node.report.IsFull = false, false
		f.requireBalanced()
	})
}

func TestFullClusterWithoutAZoneKeepsAPartitionForTheRecoveryLog(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(6))
	setFull := func(isFull bool) {
		for number := 1; number <= 6; number++ {
			f.getNode(number).isStuck, f.getNode(number).report.IsFull = isFull, isFull
		}
	}
	setFull(true)
	f.runFor(5 * time.Second)
	f.stopNodes(1, 4)
	// The second duration outlasts the repair delay.
	for _, duration := range []time.Duration{10 * time.Second, 15 * time.Minute} {
		f.runFor(duration)
		require.Len(t, f.view.Map.ListFullPartitions(nil), 1)
		epoch := f.view.Map.GetEpoch()
		f.runFor(10 * time.Second)
		require.Equal(t, epoch, f.view.Map.GetEpoch())
	}

	f.restartNodes(1, 4)
	f.runFor(10 * time.Second)
	setFull(false)
	f.requireBalanced()
}

func TestRebalancingStartsNoCopyThatTakesTheUploadReserve(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.addNodes(ringtest.NewRegistrations(7, 7))
	receiver := f.getNode(7)
	receiver.report.CapacityBytes = 10*bytesPerVnode + bytesPerVnode/2
	for range 200 {
		receiver.report.FreeBytes = receiver.report.CapacityBytes - int64(len(receiver.copies))*bytesPerVnode
		f.runStep()
	}
	require.Equal(t, 9, f.getStatus().DataNodes[6].VnodeCount)
	require.Equal(t, 9, f.countCopiedVnodes())

	receiver.report.FreeBytes = 1000 * bytesPerVnode
	f.requireBalanced()
}
