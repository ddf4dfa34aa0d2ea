package controller_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
