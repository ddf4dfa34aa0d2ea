package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
)

func TestSubstitutesTakeTheWritesOfAHungDisk(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newRackedRegistrations(5, 3))
	onlyNodeOfRack := f.getNode(3)
	onlyNodeOfRack.report.IsSlow, onlyNodeOfRack.report.IsHung = true, true
	f.runFor(time.Second)
	require.Equal(t, statusapi.SafetyDegraded, f.getStatus().Safety)
	require.NotEmpty(t, f.view.Map.ListWritablePartitions())
	for _, id := range f.view.Map.ListWritablePartitions() {
		require.Nil(t, f.view.Map.GetPartition(id).FindOwner(f.getNodeID(3)))
	}
	onlyNodeOfRack.report.IsSlow, onlyNodeOfRack.report.IsHung = false, false
	f.requireBalanced()
	require.Zero(t, f.countCopiedVnodes())
}

func TestRetirementLeavesAReceiverThatBecomesFull(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	receiver, id := f.getNode(2), f.getNodeID(1)
	receiver.isStuck = true
	f.applyChange(ring.Change{Retire: []model.NodeID{id}})
	f.runUntil(time.Minute, func() bool { return f.getStatus().DataNodes[1].UnconfirmedVnodes > 0 })
	receiver.report.IsFull = true
	f.runUntil(5*time.Minute, func() bool { return f.view.Map.GetNode(id).State == ring.NodeRetired })

	receiver.isStuck, receiver.report.IsFull = false, false
	f.requireBalanced()
}

func TestDelayedRegistrationDoesNotSupersedeALaterOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.restartNodes(1)
	f.sendHeartbeat(f.getNode(1))
	f.sendHeartbeat(f.getNode(1))
	delayed := f.controller.Step(f.now, f.view)
	require.Len(t, delayed.Register, 1)
	f.restartNodes(1)
	f.requireBalanced()
	epoch := f.view.Map.GetEpoch()
	f.applyChange(*delayed)
	require.Equal(t, epoch, f.view.Map.GetEpoch())
}

func TestRetirementContinuesAfterAStartWithoutTheDisk(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	node, id := f.getNode(1), f.getNodeID(1)
	f.view.Settings.BackgroundPaused, f.expectedCopyCount = true, 2
	f.applyChange(ring.Change{Retire: []model.NodeID{id}})
	for _, disk := range []model.DiskID{100, node.registration.Disk} {
		node.registration.Disk = disk
		f.restartNodes(1)
		f.runFor(time.Second)
	}
	require.Equal(t, ring.NodeRetiring, f.view.Map.GetNode(id).State)
}

func TestReplacedDiskKeepsItsRetirementOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	node, id := f.getNode(1), f.getNodeID(1)
	disk := node.registration.Disk
	f.applyChange(ring.Change{Retire: []model.NodeID{id}})
	f.expectedCopyCount, node.registration.Disk = 2, 100
	f.restartNodes(1)
	f.runFor(time.Second)
	f.runUntil(settleTimeout, f.isSettled)
	require.Nil(t, f.view.Map.FindNodeByDisk(disk))
	node.registration.Disk = disk
	f.restartNodes(1)
	f.runFor(time.Second)
	require.Contains(t, []ring.NodeState{ring.NodeRetiring, ring.NodeRetired}, f.view.Map.FindNodeByDisk(disk).State)
}

func TestRenamedDiskDoesNotTakeItsNameBackAfterAReboot(t *testing.T) {
	t.Parallel()
	registrations := ringtest.NewRegistrations(1, 6)
	registrations[1].Name = "data-1"
	registrations[1].Name = registrations[1].FormatAlternativeName()
	f := newFleet(t, partitionCount, registrations)
	f.stopNodes(1, 2)
	f.runFor(3 * time.Second)
	f.getNode(2).registration.Name = "data-1"
	f.restartNodes(2)
	f.runFor(time.Second)
	require.Equal(t, f.getNodeID(1), f.view.Map.FindNodeByName("data-1").ID)
	f.restartNodes(1)
	f.requireBalanced()
	require.Zero(t, f.countCopiedVnodes())
}
