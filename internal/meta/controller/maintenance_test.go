package controller_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

const maintenanceDuration = 3 * repairDelay

// newFleetInMaintenance returns a fleet whose zone c, the nodes 3, 6 and 9, has just been stopped for maintenance.
func newFleetInMaintenance(t *testing.T) *fakeFleet {
	f := newFleet(t, partitionCount, newZonedRegistrations(9))
	f.setMaintenance(maintenanceDuration, 3, 6, 9)
	f.stopNodes(3, 6, 9)
	f.runFor(5 * time.Second)
	return f
}

func (f *fakeFleet) setMaintenance(duration time.Duration, ids ...model.NodeID) {
	environment := f.getEnvironment()
	environment.Time = f.now.UnixMilli()
	var err error
	f.view.Map, err = f.view.Map.Apply(
		&ring.Change{Maintenance: &ring.Maintenance{Nodes: ids, Duration: duration}}, environment)
	require.NoError(f.t, err)
}

func (f *fakeFleet) listDeadNodes() (names []string) {
	for node := range f.view.Map.Nodes() {
		if node.Health.IsDead {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestMaintenanceDelaysRepairUntilItsEnd(t *testing.T) {
	t.Parallel()
	f := newFleetInMaintenance(t)
	f.runFor(2 * repairDelay)
	require.Empty(t, f.listDeadNodes())
	require.Zero(t, f.countCopiedVnodes())
	require.InDelta(t, 25, f.getStatus().DataNodes[2].RepairInSeconds, 1)

	f.setMaintenance(0, 3)
	f.runFor(time.Second)
	require.Contains(t, f.listDeadNodes(), "data-3")
	f.runFor(repairDelay)
	require.Len(t, f.listDeadNodes(), 3)
}

func TestStopAssessmentHasTheTimeOfTheFirstRepair(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(9))
	f.setMaintenance(time.Hour, 3)
	f.view.ClusterTimeOffset = time.Until(f.now)
	runner := controller.NewRunner(f, slog.New(slog.DiscardHandler))
	for expected, ids := range map[time.Duration][]model.NodeID{time.Hour: {3}, repairDelay: {3, 6}} {
		assessment, err := runner.AssessStop(t.Context(), ids)
		require.NoError(t, err)
		require.InEpsilon(t, expected.Seconds(), assessment.RepairDelaySeconds, 0.1)
	}
}

func TestBalanceAnnouncesNoMoveThatAMaintenanceBlocks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(9))
	f.addNodes(newZonedRegistrations(12)[11:])
	f.runUntil(time.Minute, func() bool { return f.getStatus().Spread.Correction == statusapi.CorrectionMoving })
	f.setMaintenance(maintenanceDuration, 3, 6, 9, 10)
	f.stopNodes(3, 6, 9, 10)
	f.runUntil(repairDelay, func() bool { return f.getStatus().Movement.State == "blocked" })
	require.Equal(t, statusapi.CorrectionBlocked, f.getStatus().Spread.Correction)
}

func TestMaintenanceDelaysNoOtherRepair(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(9))
	f.setMaintenance(maintenanceDuration, 3, 6)
	f.stopNodes(3, 9)
	f.getNode(6).report.DiskError = "input/output error"
	f.runFor(repairDelay + 5*time.Second)
	require.Equal(t, []string{"data-6", "data-9"}, f.listDeadNodes())
}

func TestLastCopyIsRepairedAtOnceDuringAMaintenance(t *testing.T) {
	t.Parallel()
	for _, isAlsoInMaintenance := range []bool{false, true} {
		f := newFleetInMaintenance(t)
		if isAlsoInMaintenance {
			f.setMaintenance(maintenanceDuration, 1)
		}
		f.stopNodes(1)
		f.runFor(3 * time.Second)
		require.NotZero(t, f.getStatus().Partitions.ByCopyCount[1])
		f.runUntil(repairDelay/2, func() bool { return f.getStatus().Partitions.ByCopyCount[1] == 0 })
		if !isAlsoInMaintenance {
			require.Equal(t, []string{"data-1"}, f.listDeadNodes())
		}
	}
}

func TestFinishedRepairOfAFormerOwnerDoesNotDelayThatOfALastCopy(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(6))
	f.setMaintenance(maintenanceDuration, 3, 6)
	f.stopNodes(3, 6)
	f.runFor(5 * time.Second)
	f.view.Settings.BackgroundPaused = true // No rebalancing gives the new disk a partition of a working node.
	hasNoLastCopy := func() bool { return f.getStatus().Partitions.ByCopyCount[1] == 0 }
	f.getNode(1).report.DiskError = "input/output error"
	f.addNodes(newZonedRegistrations(7)[6:])
	f.runFor(3 * time.Second)
	f.runUntil(repairDelay/2, hasNoLastCopy)
	f.stopNodes(7)
	f.runFor(3 * time.Second)
	f.runUntil(repairDelay/2, hasNoLastCopy)
}
