package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/test/knownbug"
)

// newFleetWithMistypedHost has four machines of two disks. The first disk states another host than the second,
// and has firstBootID.
func newFleetWithMistypedHost(t *testing.T, firstBootID uint64) *fakeFleet {
	registrations := ringtest.NewRegistrations(1, 8)
	for index := range registrations {
		registrations[index].Host = fmt.Sprint("store-", index/2)
		registrations[index].Address = fmt.Sprintf("192.0.2.%d:%d", index/2, 7100+index)
		registrations[index].BootID = uint64(1 + index/2)
	}
	registrations[0].Host, registrations[0].BootID = "stroe-0", firstBootID
	return newFleet(t, partitionCount, registrations)
}

func TestMachineWithTwoHostLabelsIsNotCalledExpendable(t *testing.T) {
	t.Parallel()
	f := newFleetWithMistypedHost(t, 1)
	losses := f.getStatus().DomainLosses
	require.Len(t, losses, 1)
	require.Equal(t, "the data nodes at 192.0.2.0 state different hosts", losses[0].Reason)
	require.Contains(t, f.formatAdvice(), "192.0.2.0: the data nodes at one address differ in --host")
}

func TestMachineWithTwoHostLabelsHoldsOneCopy(t *testing.T) {
	t.Parallel()
	countSharedPartitions := func(firstBootID uint64) (count int) {
		f := newFleetWithMistypedHost(t, firstBootID)
		for partition := range f.view.Map.Partitions() {
			if partition.IsHolder(f.getNodeID(1)) && partition.IsHolder(f.getNodeID(2)) {
				count++
			}
		}
		return count
	}
	require.Zero(t, countSharedPartitions(1))
	require.Positive(t, countSharedPartitions(9), "two machines behind one NAT are two hosts")
}

func TestKnownBugMachineWithTwoAddressesAndLabelsHoldsTwoCopies(t *testing.T) {
	t.Parallel()
	registrations := ringtest.NewRegistrations(1, 4) // Each has its own address, and is a host of its own.
	for index := range registrations {
		registrations[index].BootID = uint64(max(index, 1))
	}
	f := newFleet(t, partitionCount, registrations)
	var failure error
	for partition := range f.view.Map.Partitions() {
		if partition.IsHolder(f.getNodeID(1)) && partition.IsHolder(f.getNodeID(2)) {
			failure = fmt.Errorf("one machine has two copies of partition %d", partition.ID)
		}
	}
	knownbug.ExpectFailure(t, failure)
}
