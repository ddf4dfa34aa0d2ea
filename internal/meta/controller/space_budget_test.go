package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

// runWithCapacity gives every disk room for capacityVnodes, and returns the highest fraction that any has used.
func (f *fakeFleet) runWithCapacity(duration time.Duration, capacityVnodes int) (maxUsedFraction float64) {
	for range duration / controller.StepInterval {
		for _, node := range f.nodes {
			node.report.CapacityBytes = int64(capacityVnodes) * bytesPerVnode
			node.report.FreeBytes = int64(capacityVnodes-len(node.copies)) * bytesPerVnode
			maxUsedFraction = max(maxUsedFraction, float64(len(node.copies))/float64(capacityVnodes))
		}
		f.runStep()
	}
	return maxUsedFraction
}

func TestNoMoveTakesTheUploadReserve(t *testing.T) {
	t.Parallel()
	const capacityVnodes = 75 // Each node has 64.
	lostNodes, zoned := []int{3, 6, 9, 12}, newZonedRegistrations(12)
	stopDomain := func(f *fakeFleet) { f.stopNodes(lostNodes...) }
	retireDomain := func(f *fakeFleet) {
		var change ring.Change
		for _, number := range lostNodes {
			change.Retire = append(change.Retire, f.getNodeID(number))
		}
		f.applyChange(change)
	}
	for name, test := range map[string]struct {
		registrations []ring.Registration
		trigger       func(*fakeFleet)
	}{
		"lost rack":        {newRackedRegistrations(12, 3), stopDomain},
		"retired rack":     {newRackedRegistrations(12, 3), retireDomain},
		"higher count":     {zoned, func(f *fakeFleet) { f.setReplicaCount(4) }},
		"lost and retired": {zoned, func(f *fakeFleet) { stopDomain(f); retireDomain(f) }},
		"crashes a second apart": {zoned, func(f *fakeFleet) {
			for _, number := range lostNodes {
				f.stopNodes(number)
				f.runWithCapacity(time.Second, capacityVnodes)
			}
		}},
		"restart of the others": {zoned, func(f *fakeFleet) {
			stopDomain(f)
			f.runWithCapacity(2*repairDelay, capacityVnodes)
			f.restartNodes(1, 2, 4, 5, 7, 8, 10, 11)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, partitionCount, test.registrations)
			f.runWithCapacity(time.Second, capacityVnodes)
			test.trigger(f)
			maxUsedFraction := f.runWithCapacity(3*repairDelay, capacityVnodes)
			require.Greater(t, maxUsedFraction, 0.88)
			require.LessOrEqual(t, maxUsedFraction, 0.925, "a node that finishes keeps three quarters of the reserve")
			require.NotZero(t, f.getStatus().Partitions.Writable)
			require.Contains(t, f.formatAdvice(), "which is kept for uploads")
		})
	}
}

func TestLastCopiesGetOneMoreCopyBeforeAnyOtherRepair(t *testing.T) {
	t.Parallel()
	const capacityVnodes = 182 // Each node has 128, and second copies add 43.
	registrations := ringtest.NewRegistrations(1, 6)
	for index := range registrations {
		registrations[index].Zone = fmt.Sprint("zone-", index/3)
	}
	f := newFleet(t, partitionCount, registrations)
	f.stopNodes(4, 5, 6)
	require.Less(t, f.runWithCapacity(3*repairDelay, capacityVnodes), 0.96)
	require.Equal(t, []int{0, 0, partitionCount, 0}, f.getStatus().Partitions.ByCopyCount)
}

func TestNearlyFullClusterRefillsAReplacedDisk(t *testing.T) {
	t.Parallel()
	const capacityVnodes = partitionCount + 10
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	f.runWithCapacity(time.Second, capacityVnodes)
	f.getNode(3).report.DiskError = "input/output error"
	f.addNodes(ringtest.NewRegistrations(4, 4))
	f.runWithCapacity(3*repairDelay, capacityVnodes)
	require.Equal(t, statusapi.SafetySafe, f.getStatus().Safety)
}

func TestRepairGoesAroundANodeWithoutRoom(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	crowded := f.getNode(1)
	crowded.report.CapacityBytes, crowded.report.FreeBytes = 1000*bytesPerVnode, 100*bytesPerVnode
	vnodeCount := len(crowded.copies)
	f.stopNodes(6)
	f.runFor(3 * repairDelay)
	require.True(t, f.hasAllVerifiedCopies())
	require.LessOrEqual(t, len(crowded.copies), vnodeCount)
}

func TestRetirementOfSlotsGoesAroundANodeWithoutRoom(t *testing.T) {
	t.Parallel()
	f := newCodedFleet(t, 64, 21)
	crowded := f.getNode(1)
	crowded.report.CapacityBytes, crowded.report.FreeBytes = 1000*bytesPerVnode, 70*bytesPerVnode
	for _, node := range f.nodes[1:] {
		node.report.CapacityBytes, node.report.FreeBytes = 1000*bytesPerVnode, 900*bytesPerVnode
	}
	vnodeCount, retiringID := len(crowded.copies), f.getNodeID(4)
	f.applyChange(ring.Change{Retire: []model.NodeID{retiringID}})
	f.runUntil(settleTimeout, func() bool {
		status := f.getStatus()
		require.Equal(t, statusapi.SafetySafe, status.Safety)
		require.True(t, status.Groups.ToleratesZoneAndHost)
		return f.view.Map.GetNode(retiringID).State == ring.NodeRetired
	})
	require.LessOrEqual(t, len(crowded.copies), vnodeCount)
}

func TestHigherReplicaCountCountsAllUsedSpace(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 8))
	for _, node := range f.nodes { // Each has 96 vnodes, and would get 32.
		node.report.CapacityBytes, node.report.FreeBytes = 200*bytesPerVnode, 40*bytesPerVnode
	}
	f.runStep()
	preview, err := f.controller.PreviewChange(f.view, &ring.Change{SetReplicaCount: new(4)})
	require.NoError(t, err)
	require.Contains(t, preview.Shortage, "has room for 20 GiB")
}
