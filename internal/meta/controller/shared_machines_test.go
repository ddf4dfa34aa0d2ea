package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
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

// Most machines have a conflict, so the planner alone would take the host names for those of separate machines.
func TestMachineWhoseNodesStateTwoZonesOrRacksHoldsOneCopy(t *testing.T) {
	t.Parallel()
	for name, setLabels := range map[string]func(node *ring.Registration, domain string){
		"zones and hosts": func(node *ring.Registration, domain string) { node.Zone, node.Host = domain, node.Name },
		"zones":           func(node *ring.Registration, domain string) { node.Zone = domain },
		"racks":           func(node *ring.Registration, domain string) { node.Rack = domain },
	} {
		registrations := ringtest.NewRegistrations(1, 6)
		for index, domain := range []string{"a", "b", "b", "c", "a", "c"} {
			node := &registrations[index]
			node.Host, node.BootID = fmt.Sprint("store-", index/2), uint64(1+index/2)
			node.Address = fmt.Sprintf("192.0.2.%d:%d", index/2, 7100+index)
			setLabels(node, domain)
		}
		f := newFleet(t, partitionCount, registrations)
		for partition := range f.view.Map.Partitions() {
			bootIDs := map[uint64]bool{}
			for _, owner := range partition.Owners {
				bootIDs[f.view.Map.GetNode(owner.Node).BootID] = true
			}
			require.Len(t, bootIDs, 3, name)
		}
		status := f.getStatus()
		require.Zero(t, status.Partitions.UnderSpread, name)
		require.False(t, status.DomainLosses[0].IsTolerated, "the true %s are unknown", name)
	}
}
