package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

// listLastZone returns the numbers of the nodes in zone "c" of newZonedRegistrations.
func (f *fakeFleet) listLastZone() (numbers []int) {
	for number := 3; number <= len(f.nodes); number += 3 {
		numbers = append(numbers, number)
	}
	return numbers
}

// runWithReports reports the last zone before each step.
func (f *fakeFleet) runWithReports(duration time.Duration) {
	for range duration / controller.StepInterval {
		f.controller.ReportSilentDomain(f.view, f.getNodeID(3))
		f.runStep()
	}
}

func (f *fakeFleet) resumeNodes(numbers ...int) {
	for _, number := range numbers {
		f.getNode(number).isStopped = false
	}
}

func TestReportedZoneGetsSubstitutesInATimeThatIgnoresTheFleetSize(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{6, 30, 900} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			f := newFleet(t, 4096, newZonedRegistrations(nodeCount))
			f.stopNodes(f.listLastZone()...)
			f.runWithReports(200 * time.Millisecond)
			require.Equal(t, statusapi.SafetySafe, f.getStatus().Safety)
			f.runWithReports(300 * time.Millisecond)
			require.Len(t, f.view.Map.ListWritablePartitions(), 512)
			require.Equal(t, statusapi.SafetyDegraded, f.getStatus().Safety)
		})
	}
}

func TestNewLeaderAssignsEvenSubstitutesBeforeItsFirstHeartbeatAndPlan(t *testing.T) {
	t.Parallel()
	const nodeCount = 300
	f := newFleet(t, 8192, newZonedRegistrations(nodeCount))
	f.controller, f.view.ReadUsage = controller.New(), nil // A plan would call it.
	require.Nil(t, f.controller.StepFailures(f.now, f.view))
	f.controller.ReportSilentDomain(f.view, f.getNodeID(3))
	f.applyChange(*f.controller.StepFailures(f.now, f.view))
	f.applyChange(*f.controller.StepFailures(f.now, f.view))
	require.Nil(t, f.controller.StepFailures(f.now, f.view))

	vnodeCounts := map[model.NodeID]int{}
	for _, id := range f.view.Map.ListWritablePartitions() {
		for _, owner := range f.view.Map.GetPartition(id).Owners {
			vnodeCounts[owner.Node]++
		}
	}
	require.Len(t, vnodeCounts, nodeCount*2/3)
	for _, count := range vnodeCounts {
		require.InDelta(t, 1024*3/200.0, count, 3)
	}
}

func TestReportChangesNothingWhileOneNodeOfTheZoneSendsHeartbeats(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	epoch := f.view.Map.GetEpoch()
	f.stopNodes(3, 6, 9)
	f.runWithReports(time.Second)
	require.Equal(t, epoch, f.view.Map.GetEpoch())
}

func TestReportChangesNothingWhileTheLeaderHearsNoZone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	epoch := f.view.Map.GetEpoch()
	f.stopNodes(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	f.runWithReports(time.Second)
	require.Equal(t, epoch, f.view.Map.GetEpoch())
}

func TestWrongVerdictOfANewLeaderEndsWithTheNextHeartbeats(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	f.controller = controller.New()
	f.controller.ReportSilentDomain(f.view, f.getNodeID(3))
	f.applyChange(*f.controller.Step(f.now, f.view))
	f.applyChange(*f.controller.Step(f.now, f.view))
	f.runWithReports(time.Second)
	require.True(t, f.isSettled())
	f.requireThreeZones()
	require.Zero(t, f.countCopiedVnodes())
}

func TestFlappingZoneKeepsItsSubstitutes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	var substituted []model.PartitionID
	for outageCount := range 4 {
		f.stopNodes(f.listLastZone()...)
		f.runFor(2 * time.Second)
		substituted = f.view.Map.ListWritablePartitions()
		before := f.view.Map
		f.resumeNodes(f.listLastZone()...)
		f.runFor(3 * time.Second)
		hasChanged := func(id model.PartitionID) bool {
			return f.view.Map.GetPartition(id).ChangedEpoch > before.GetEpoch()
		}
		require.Equal(t, outageCount == 0, slices.ContainsFunc(substituted, hasChanged))
	}
	f.runUntil(10*time.Second, f.isSettled)
	f.requireThreeZones()
}

func TestFlappingNodeChangesNoOwner(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(12))
	before := f.view.Map
	for range 6 {
		f.stopNodes(3)
		f.runWithReports(2 * time.Second)
		f.resumeNodes(3)
		f.runFor(2 * time.Second)
	}
	require.Empty(t, slices.Collect(f.view.Map.PartitionsChangedSince(before.GetEpoch())))
}

func TestReturningZoneTakesItsVnodesBackAFewNodesAtATime(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1024, newZonedRegistrations(90))
	f.stopNodes(f.listLastZone()...)
	f.runFor(2 * time.Second)
	countAwaitedNodes := func() int {
		isAwaited := map[model.NodeID]bool{}
		for partition := range f.view.Map.Partitions() {
			for _, owner := range partition.Owners {
				isAwaited[owner.SubstituteFor] = true
			}
		}
		return len(isAwaited) - 1
	}
	f.resumeNodes(f.listLastZone()...)
	for count := countAwaitedNodes(); count > 0; count = max(0, count-8) {
		require.Equal(t, count, countAwaitedNodes())
		f.runStep()
	}
	f.runUntil(time.Second, f.isSettled)
}
