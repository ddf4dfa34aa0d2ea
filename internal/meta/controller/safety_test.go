package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

// countPartitionsByLiveCopies returns, for each number of copies on running nodes, the number of
// partitions that have it.
func (f *fakeFleet) countPartitionsByLiveCopies() []int {
	partitionCounts := make([]int, f.view.Map.GetReplicaCount()+1)
	for partition := range model.PartitionID(f.view.Map.GetPartitionCount()) {
		copyCount := 0
		for _, node := range f.nodes {
			if !node.isStopped && node.copies[partition] {
				copyCount++
			}
		}
		partitionCounts[min(copyCount, f.view.Map.GetReplicaCount())]++
	}
	return partitionCounts
}

func TestLossOfThreeNodesStaysConfinedAndIsNamed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2048, ringtest.NewRegistrations(1, 6))
	f.stopNodes(1, 2, 3)
	lostCount := f.countPartitionsByLiveCopies()[0]
	f.runFor(3 * time.Minute)
	expected := []int{lostCount, 0, 0, 2048 - lostCount}
	require.Equal(t, expected, f.countPartitionsByLiveCopies())
	status := f.getStatus()
	require.Equal(t, expected, status.Partitions.ByCopyCount)
	require.Equal(t, statusapi.SafetyUnavailable, status.Safety)
	require.Contains(t, status.Advice[0].Problem, "data-1, data-2, data-3")

	f.addNodes(ringtest.NewRegistrations(7, 7))
	f.runUntil(time.Minute, func() bool { return len(f.getNode(7).copies) > 100 })
	f.restartNodes(1)
	f.requireBalanced()
}

// newFleetWithFullRack returns a fleet whose rack c consists of the full node 3, and the number of
// a node that substitutes for it.
func newFleetWithFullRack(t *testing.T) (f *fakeFleet, substituteNumber int) {
	registrations := newRackedRegistrations(9, 2)
	registrations[2].Rack = "c"
	f = newFleet(t, partitionCount, registrations)
	f.getNode(3).report.IsFull = true
	f.runFor(time.Second)
	for partition := range f.view.Map.Partitions() {
		for _, owner := range partition.Owners {
			if owner.SubstituteFor != 0 {
				return f, int(f.view.Map.GetNode(owner.Node).Disk)
			}
		}
	}
	require.Fail(t, "no partition has a substitute")
	return nil, 0
}

func (f *fakeFleet) hasAllVerifiedCopies() bool {
	return f.getStatus().Partitions.ByCopyCount[3] == f.view.Map.GetPartitionCount()
}

func TestDeadSubstituteIsRepairedWhileARackIsFull(t *testing.T) {
	t.Parallel()
	f, substituteNumber := newFleetWithFullRack(t)
	f.stopNodes(substituteNumber)
	f.runFor(2 * repairDelay)
	f.runUntil(5*time.Minute, f.hasAllVerifiedCopies)
}

func TestRepairLeavesAReceiverThatBecomesFull(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	receiver := f.getNode(2)
	receiver.isStuck = true
	f.stopNodes(1)
	f.runUntil(2*repairDelay, func() bool { return f.getStatus().DataNodes[1].UnconfirmedVnodes > 0 })
	receiver.report.IsFull = true
	f.runUntil(5*time.Minute, f.hasAllVerifiedCopies)

	receiver.isStuck, receiver.report.IsFull = false, false
	f.requireBalanced()
}

func TestRestartedSubstituteIsVerifiedWhileARackIsFull(t *testing.T) {
	t.Parallel()
	f, substituteNumber := newFleetWithFullRack(t)
	f.restartNodes(substituteNumber)
	f.runFor(2 * controller.StepInterval) // A registration takes two heartbeats.
	require.False(t, f.hasAllVerifiedCopies())
	f.runUntil(5*time.Minute, f.hasAllVerifiedCopies)
}

func TestRestartedNodeIsFullFromItsRegistration(t *testing.T) {
	t.Parallel()
	for name, downtime := range map[string]time.Duration{"seen as down": 3 * time.Second, "never seen as down": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
			getRecord := func() *ring.Node { return f.view.Map.GetNode(f.getNodeID(1)) }
			for _, isFull := range []bool{true, true, false} {
				f.stopNodes(1)
				f.runFor(downtime)
				incarnation := getRecord().Incarnation
				f.getNode(1).report.IsFull = isFull
				f.restartNodes(1)
				f.runUntil(time.Second, func() bool { return getRecord().Incarnation > incarnation })
				require.Equal(t, isFull, getRecord().Health.IsFull)
			}
		})
	}
}

func TestSubstituteRetiresWhileARackIsFull(t *testing.T) {
	t.Parallel()
	f, substituteNumber := newFleetWithFullRack(t)
	id := f.getNodeID(substituteNumber)
	f.applyChange(ring.Change{Retire: []model.NodeID{id}})
	f.runUntil(5*time.Minute, func() bool { return f.view.Map.GetNode(id).State == ring.NodeRetired })
}

func TestCrashLoopDoesNotPostponeRepair(t *testing.T) {
	t.Parallel()
	for name, downtime := range map[string]time.Duration{"seen as down": 3 * time.Second, "never seen as down": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
			for start, cycle := f.now, 0; f.now.Sub(start) < 3*repairDelay; cycle++ {
				f.stopNodes(1)
				f.runFor(downtime)
				f.restartNodes(1)
				f.runFor(time.Second)
				if cycle%5 == 0 {
					f.controller = controller.New()
				}
			}
			node := f.getStatus().DataNodes[0]
			require.Equal(t, "dead", node.State)
			require.Zero(t, node.VnodeCount+node.RetainedVnodes)
			require.Equal(t, vnodeCount/6, f.countCopiedVnodes(), "the node got no new share between its crashes")

			f.requireBalanced()
			require.Equal(t, vnodeCount/6, f.getStatus().DataNodes[0].VnodeCount)
		})
	}
}

func TestSeparateOutagesEachGetTheRepairDelay(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.view.Settings.RepairDelay = 5 * time.Minute
	for range 4 {
		f.stopNodes(1)
		f.runFor(4 * time.Minute)
		f.restartNodes(1)
		f.runFor(70 * time.Second)
	}
	f.requireBalanced()
	require.Zero(t, f.countCopiedVnodes())
}

func TestMovementIsBlockedOnlyWhenNothingCanAdvance(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	f.view.Settings.RepairDelay = time.Hour
	f.addNodes(ringtest.NewRegistrations(7, 7))
	f.runFor(3 * time.Second)
	moving := f.getStatus().Movement
	require.Equal(t, "moving", moving.State)
	require.Greater(t, moving.TotalVnodes, moving.PlannedVnodes+moving.RunningVnodes)

	f.stopNodes(7)
	f.runFor(3 * time.Second)
	blocked := f.getStatus().Movement
	require.Equal(t, "blocked", blocked.State)
	require.Zero(t, blocked.RemainingSeconds)
	f.restartNodes(7)
	f.requireBalanced()
	require.Zero(t, f.getStatus().Movement.TotalVnodes)
}

func TestAdviceCommandNamesEveryNodeAndQuotesIt(t *testing.T) {
	t.Parallel()
	registrations := ringtest.NewRegistrations(1, 12)
	registrations[0].Name, registrations[1].Name = "it's $(x)", "-f"
	f := newFleet(t, partitionCount, registrations)
	f.stopNodes(1, 2, 3, 4, 5, 6, 7)
	f.runFor(3 * time.Second)
	require.Equal(t, `photostore node retire --wait -- -f data-3 data-4 data-5 data-6 data-7 'it'\''s $(x)'`,
		f.getStatus().Advice[1].Command)
}
