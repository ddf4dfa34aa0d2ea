package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/planner"
)

// newZonedNodes returns the nodes from first to last. Node n is in zone n mod 3.
func newZonedNodes(first, last int) []ring.Registration {
	registrations := ringtest.NewRegistrations(first, last)
	for index := range registrations {
		registrations[index].Zone = fmt.Sprint("zone-", (first+index)%3)
	}
	return registrations
}

// newCodedFleet returns a settled cluster in three zones, in which every slot holds fragments.
func newCodedFleet(t *testing.T, partitionCount, nodeCount int) *fakeFleet {
	f := newFleet(t, partitionCount, newZonedNodes(1, nodeCount))
	usage := make([]model.Digest, planner.CountMissingGroups(f.view.Map, ringtest.ZoneCode))
	f.view.ReadGroupUsage = func() []model.Digest { return usage }
	f.hasData = false
	f.applyChange(ring.Change{AddGroups: &ring.AddGroups{Count: len(usage), Code: ringtest.ZoneCode}})
	f.runUntil(10*time.Second, f.isSettled)
	for group := range f.view.Map.Groups() {
		usage[group.ID] = model.Digest{Count: 1000, Bytes: bytesPerVnode}
		for _, slot := range group.Slots {
			f.getNode(int(f.view.Map.GetNode(slot.Owners[0].Node).Disk)).copies[slot.ID] = true
		}
	}
	f.hasData = true
	f.runFor(2 * time.Second)
	return f
}

// countLiveSlots returns the number of the group's slots that some running node has.
func (f *fakeFleet) countLiveSlots(id model.GroupID) (count int) {
	for _, slot := range f.view.Map.GetGroup(id).Slots {
		if slices.ContainsFunc(f.nodes, func(node *fakeNode) bool { return !node.isStopped && node.copies[slot.ID] }) {
			count++
		}
	}
	return count
}

func (f *fakeFleet) canDecode(partition model.PartitionID) bool {
	if !partition.IsSlot() {
		return false
	}
	id, _ := partition.LocateSlot()
	return f.countLiveSlots(id) >= int(f.view.Map.GetGroup(id).Code.DataCount)
}

// requireWholeStripes runs until the cluster is settled. A SAFE status must have every fragment on a running node.
func (f *fakeFleet) requireWholeStripes(check func(*statusapi.Status)) *statusapi.Status {
	f.t.Helper()
	f.runUntil(settleTimeout, func() bool {
		status := f.getStatus()
		for group := range f.view.Map.Groups() {
			require.True(f.t, status.Safety != statusapi.SafetySafe || f.countLiveSlots(group.ID) == len(group.Slots))
		}
		check(status)
		return status.IsSettled
	})
	status := f.getStatus()
	require.Equal(f.t, statusapi.SafetySafe, status.Safety)
	return status
}

func TestSlotsFollowAJoinAndARetirementWithoutLeavingSafe(t *testing.T) {
	f := newCodedFleet(t, 64, 15)
	requireSafe := func(status *statusapi.Status) {
		require.Equal(t, statusapi.SafetySafe, status.Safety)
		require.True(t, status.Groups.ToleratesZoneAndHost)
	}
	f.addNodes(newZonedNodes(16, 18))
	f.runFor(time.Second)
	status := f.requireWholeStripes(requireSafe)
	require.InEpsilon(t, (60*12+64*3)/6, f.countCopiedVnodes(), 0.05)
	for _, node := range status.DataNodes {
		require.InDelta(t, node.TargetVnodes, node.VnodeCount, 1, node.Name)
		require.InEpsilon(t, node.ShareBytes, node.AssignedBytes, 0.02, node.Name)
	}

	retirement := ring.Change{Retire: []model.NodeID{f.getNodeID(1), f.getNodeID(2), f.getNodeID(3)}}
	preview, err := f.controller.PreviewChange(f.view, &retirement)
	require.NoError(t, err)
	copiedCount := f.countCopiedVnodes()
	f.applyChange(retirement)
	f.runFor(3 * time.Second)
	f.controller = controller.New()
	f.runStep()
	require.Equal(t, "retired", f.requireWholeStripes(requireSafe).DataNodes[0].State)
	require.InEpsilon(t, preview.MovedBytes/bytesPerVnode, f.countCopiedVnodes()-copiedCount, 0.05)
	require.Empty(t, f.getNode(1).copies)
}

func TestSlotsAreRebuiltAfterTheLossOfAZoneAndAHost(t *testing.T) {
	f := newCodedFleet(t, 64, 15)
	lost := []int{3, 6, 9, 12, 15, 1}
	f.stopNodes(lost...)
	f.runFor(repairDelay / 2)
	status := f.getStatus()
	require.Equal(t, &statusapi.GroupCounts{Total: 60, Incomplete: 60}, status.Groups)
	require.Equal(t, statusapi.SafetyDegraded, status.Safety)
	require.Zero(t, status.FailuresTolerated.DataNodes)

	status = f.requireWholeStripes(func(status *statusapi.Status) { require.Zero(t, status.Groups.Unreadable) })
	require.Equal(t, 2, status.FailuresTolerated.DataNodes)
	require.False(t, status.DomainLosses[0].IsTolerated)

	f.restartNodes(lost...)
	f.runFor(time.Second)
	status = f.requireWholeStripes(func(status *statusapi.Status) { require.Zero(t, status.Groups.Incomplete) })
	require.True(t, status.Groups.ToleratesZoneAndHost)
}

func TestTooFewFragmentsAreUnavailableWhileTheReplicasAreNot(t *testing.T) {
	f := newCodedFleet(t, 64, 15)
	f.stopNodes(3, 6, 9, 12, 15, 1, 4)
	f.runFor(repairDelay / 2)
	status := f.getStatus()
	require.Zero(t, status.Partitions.ByCopyCount[0])
	require.Equal(t, statusapi.SafetyUnavailable, status.Safety)
	require.Equal(t, statusapi.ServicePartial, status.Clients.Reads.State)
}

func TestSlotRepairGoesAroundAReceiverThatIsDown(t *testing.T) {
	f := newCodedFleet(t, 64, 24)
	f.view.Settings.RepairDelay = time.Hour
	f.stopNodes(3, 6)
	f.runFor(5 * time.Second)
	f.applyChange(ring.Change{Retire: []model.NodeID{f.getNodeID(3)}})
	f.runUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(slices.Collect(f.view.Map.PartitionsAndSlots()),
			func(partition *ring.Partition) bool { return partition.FindOwner(f.getNodeID(3)) != nil })
	})
}

func TestStripeWithoutASpareFragmentIsRepairedDuringAMaintenance(t *testing.T) {
	f := newCodedFleet(t, 1, 15)
	f.view.Settings.RepairDelay = time.Hour
	maintenance := &ring.Maintenance{Duration: time.Hour}
	for number := 3; number <= 15; number += 3 {
		maintenance.Nodes = append(maintenance.Nodes, f.getNodeID(number))
		f.stopNodes(number)
	}
	environment := f.getEnvironment()
	environment.Time = f.now.UnixMilli()
	var err error
	f.view.Map, err = f.view.Map.Apply(&ring.Change{Maintenance: maintenance}, environment)
	require.NoError(t, err)
	f.runFor(time.Minute)
	require.Zero(t, f.countCopiedVnodes())

	// The ring's one partition keeps two replicas without this node.
	number := 1
	if f.getNode(number).copies[0] {
		number = 4
	}
	f.stopNodes(number)
	f.runFor(10 * time.Second)
	f.runUntil(time.Minute, func() bool { return f.getStatus().Groups.Unreadable == 0 && f.countCopiedVnodes() > 0 })
	require.True(t, f.view.Map.GetNode(f.getNodeID(number)).Health.IsDead)
}

func TestUnevenDeletesMoveSlots(t *testing.T) {
	f := newCodedFleet(t, 1, 30)
	for group := range f.view.Map.Groups() {
		if slices.Contains(group.ListHolders(), f.getNodeID(1)) {
			f.view.ReadGroupUsage()[group.ID].Bytes -= bytesPerVnode / 5
		}
	}
	f.runFor(3 * time.Second)
	status := f.requireWholeStripes(func(status *statusapi.Status) { require.False(t, status.Groups.IsDegraded()) })
	require.Positive(t, f.countCopiedVnodes())
	for _, node := range status.DataNodes {
		require.InEpsilon(t, node.ShareBytes, node.AssignedBytes, 0.04, node.Name) // The one partition adds 2%.
	}
}

func TestRetirementThatCrowdsStripesOnHostsIsRefusedAndNotSafe(t *testing.T) {
	f := newCodedFleet(t, 64, 15)
	large := newZonedNodes(16, 27)
	for index := range large {
		large[index].Host = "host-in-" + large[index].Zone
	}
	f.addNodes(large)
	f.runFor(time.Second)
	var retirement ring.Change
	for number := 1; number <= 15; number++ {
		retirement.Retire = append(retirement.Retire, f.getNodeID(number))
	}
	_, err := f.controller.PreviewChange(f.view, &ring.Change{Retire: retirement.Retire[:3]})
	require.NoError(t, err)
	_, err = f.controller.PreviewChange(f.view, &retirement)
	require.ErrorContains(t, err, "7+5 would not survive the loss of any 2 of its 3 hosts")

	f.applyChange(retirement)
	f.runFor(time.Second)
	f.runUntil(settleTimeout, f.isSettled)
	status := f.getStatus()
	require.Equal(t, status.Groups.Total, status.Groups.UnderSpread)
	require.Equal(t, statusapi.SafetyDegraded, status.Safety)

	// Without stripes, not even the number of nodes matters.
	clear(f.view.ReadGroupUsage())
	retirement.Retire = nil
	for number := 16; number <= 24; number++ {
		retirement.Retire = append(retirement.Retire, f.getNodeID(number))
	}
	_, err = f.controller.PreviewChange(f.view, &retirement)
	require.NoError(t, err)
}

func TestRetiringZoneKeepsItsSlotsUntilTheStripesHaveAnotherCode(t *testing.T) {
	f := newCodedFleet(t, 64, 21)
	var retirement ring.Change
	for number := 3; number <= 21; number += 3 {
		retirement.Retire = append(retirement.Retire, f.getNodeID(number))
	}
	_, err := f.controller.PreviewChange(f.view, &retirement)
	require.NoError(t, err)
	f.applyChange(retirement)
	f.runFor(5 * time.Minute)
	status := f.getStatus()
	require.Equal(t, statusapi.SafetySafe, status.Safety)
	require.True(t, status.Groups.ToleratesZoneAndHost)
	require.False(t, status.IsSettled)

	// A retiring node that fails is still repaired.
	f.stopNodes(3)
	f.runFor(10 * time.Second)
	f.runUntil(settleTimeout, func() bool { return f.getStatus().Safety == statusapi.SafetySafe })
	require.True(t, f.getStatus().Groups.ToleratesZoneAndHost)

	clear(f.view.ReadGroupUsage())
	f.runUntil(settleTimeout, f.isSettled)
	require.Equal(t, ring.NodeRetired, f.view.Map.GetNode(f.getNodeID(6)).State)
}
