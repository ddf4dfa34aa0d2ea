package controller_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

func TestLearnerMakesTheStatusDegraded(t *testing.T) {
	t.Parallel()
	status := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3)).getStatus()
	for _, isUp := range []bool{false, true} {
		status.MetaNodes = []statusapi.MetaNodeStatus{
			{Role: "leader", IsUp: true}, {Role: "follower", IsUp: true}, {Role: "learner", IsUp: isUp},
		}
		controller.Summarize(status)
		require.Equal(t, statusapi.SafetyDegraded, status.Safety)
	}
}

func (f *fakeFleet) GetView() controller.View { return f.view }

func (f *fakeFleet) ProposeChange(context.Context, *ring.Change) error { return errors.ErrUnsupported }

func (f *fakeFleet) ProposeCommand(context.Context, *indexcmd.Command) error {
	return errors.ErrUnsupported
}

func TestNodeWithAFailedDiskMayNotStopWhileItsPartitionsLackCopies(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	f.getNode(1).report.DiskError = "read-only file system"
	f.stopNodes(2, 3)
	f.runFor(5 * time.Second)
	assessment, err := controller.NewRunner(f, slog.New(slog.DiscardHandler)).
		AssessStop(t.Context(), []model.NodeID{f.getNodeID(1)})
	require.NoError(t, err)
	require.Zero(t, assessment.RemainingCopies)
	require.Equal(t, "256 of their partitions have fewer than 3 verified copies", assessment.Reason)
}

func TestHostWithSeveralRackLabelsHoldsOneCopy(t *testing.T) {
	t.Parallel()
	for name, racks := range map[string][]string{
		"label missing":   {"a", "b", "c", ""},
		"label added":     {"", "", "", "a"},
		"labels conflict": {"a", "b", "c", "d"},
	} {
		t.Run(name, func(t *testing.T) {
			registrations := ringtest.NewRegistrations(1, len(racks))
			for index, rack := range racks {
				registrations[index].Host, registrations[index].Rack = fmt.Sprint("host-", index%3), rack
			}
			f := newFleet(t, partitionCount, registrations[:3])
			f.addNodes(registrations[3:])
			f.runFor(5 * time.Second)
			f.requireBalanced()
			for partition := range f.view.Map.Partitions() {
				hosts := map[string]bool{}
				for _, owner := range partition.Owners {
					hosts[f.view.Map.GetNode(owner.Node).Host] = true
				}
				require.Len(t, hosts, 3)
			}
			require.Contains(t, fmt.Sprint(f.getStatus().Advice), "host-0: the data nodes of one host differ in --rack")
		})
	}
}

func TestCopiesOnOneHostWithTwoRackLabelsAreNotSafe(t *testing.T) {
	t.Parallel()
	registrations := newRackedRegistrations(4, 4)
	for index := range registrations {
		registrations[index].Host = fmt.Sprint("host-", index)
	}
	f := newFleet(t, partitionCount, registrations)
	f.view.Settings.BackgroundPaused, f.getNode(4).registration.Host = true, "host-0"
	f.restartNodes(4)
	f.runFor(5 * time.Second)
	require.Equal(t, partitionCount, f.getStatus().Partitions.ByCopyCount[3])
	require.Equal(t, statusapi.SafetyDegraded, f.getStatus().Safety)
}

func TestClusterOnOneHostFollowsItsRackLabels(t *testing.T) {
	t.Parallel()
	registrations := newRackedRegistrations(6, 3)
	for index := range registrations {
		registrations[index].Host = "laptop"
	}
	f := newFleet(t, partitionCount, registrations)
	f.requireBalanced()
	require.Equal(t, 3, f.getStatus().Spread.VerifiedDomainCount)
}

func TestHeartbeatsFromAnUnverifiedAddressCountForNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 4))
	f.stopNodes(1)
	for range 5 * time.Second / controller.StepInterval {
		for _, number := range []int{1, 5} {
			request := wire.HeartbeatRequest{Registration: ringtest.NewRegistration(number), IsAddressUnverified: true}
			_, err := f.controller.HandleHeartbeat(f.view, &request)
			require.NoError(t, err)
		}
		f.runStep()
	}
	require.Len(t, f.getStatus().DataNodes, 4)
	require.Equal(t, "down", f.getStatus().DataNodes[0].State)
}

func TestStatusAdvisesNoRemovalOfADiskWhileAPartitionHasNoCopy(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 4))
	f.stopNodes(1)
	f.runFor(repairDelay)
	f.requireBalanced()
	require.Contains(t, fmt.Sprint(f.getStatus().Advice), "node forget data-1")
	f.stopNodes(2, 3, 4)
	f.runFor(5 * time.Second)
	require.NotContains(t, fmt.Sprint(f.getStatus().Advice), "node forget")
}
