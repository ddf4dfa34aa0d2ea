package controller_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestDisksThatReturnAtOtherMountPointsCopyNothing(t *testing.T) {
	t.Parallel()
	const hostCount, diskCount = 3, 9
	for seed := range uint64(10) {
		registrations, random := ringtest.NewRegistrations(1, diskCount), rand.New(rand.NewPCG(seed, 0))
		for index := range registrations {
			registrations[index].Host = fmt.Sprint("host-", index%hostCount)
		}
		f := newFleet(t, partitionCount, registrations)
		for host := range hostCount {
			for disk, mount := range random.Perm(diskCount / hostCount) {
				node, mounted := f.nodes[disk*hostCount+host], registrations[mount*hostCount+host]
				node.isStopped, node.registration.Name, node.registration.Address = true, mounted.Name, mounted.Address
			}
		}
		f.runFor(3 * time.Second)
		for _, index := range random.Perm(diskCount) {
			f.restartNodes(index + 1)
			f.runFor(time.Second)
		}
		f.requireBalanced()
		require.Zero(t, f.countCopiedVnodes(), "seed %d", seed)
		for _, node := range f.nodes {
			require.Equal(t, node.registration.Name, f.view.Map.FindNodeByDisk(node.registration.Disk).Name)
		}
	}
}

// Both cases send the same registrations until the first disk returns, so the leader cannot start its repair earlier.
func TestDiskThatIsMissingAfterTheMountPointsShiftKeepsItsRepairDelay(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 4))
		moveToMountPoint := func(number, mountNumber int) {
			node, mounted := f.getNode(number), ringtest.NewRegistration(mountNumber)
			node.registration.Name, node.registration.Address = mounted.Name, mounted.Address
			f.restartNodes(number)
			f.runFor(time.Second)
		}
		f.stopNodes(1, 2)
		f.runFor(3 * time.Second)
		moveToMountPoint(2, 1)
		f.addNodes(ringtest.NewRegistrations(5, 5))
		moveToMountPoint(5, 2)
		missing := f.view.Map.GetNode(f.getNodeID(1))
		require.Equal(t, "data-1-00000001 down", missing.Name+" "+missing.FormatState())
		if isReplaced {
			f.applyChange(ring.Change{Retire: []model.NodeID{missing.ID}})
			require.True(t, f.view.Map.GetNode(missing.ID).NeedsRepair())
		} else {
			moveToMountPoint(1, 5)
		}
		f.requireBalanced()
	}
}
