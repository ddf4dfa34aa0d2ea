package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/test/knownbug"
)

// newFleetWithMistypedHost has four machines of two disks. The first disk states another host than the second.
func newFleetWithMistypedHost(t *testing.T) *fakeFleet {
	registrations := ringtest.NewRegistrations(1, 8)
	for index := range registrations {
		registrations[index].Host = fmt.Sprint("store-", index/2)
		registrations[index].Address = fmt.Sprintf("192.0.2.%d:%d", index/2, 7100+index)
	}
	registrations[0].Host = "stroe-0"
	return newFleet(t, partitionCount, registrations)
}

func TestMachineWithTwoHostLabelsIsNotCalledExpendable(t *testing.T) {
	t.Parallel()
	f := newFleetWithMistypedHost(t)
	losses := f.getStatus().DomainLosses
	require.Len(t, losses, 1)
	require.Equal(t, "the data nodes at 192.0.2.0 state different hosts", losses[0].Reason)
	require.Contains(t, f.formatAdvice(), "192.0.2.0: the data nodes at one address differ in --host")
}

func TestKnownBugMachineWithTwoHostLabelsHoldsTwoCopies(t *testing.T) {
	t.Parallel()
	f := newFleetWithMistypedHost(t)
	var failure error
	for partition := range f.view.Map.Partitions() {
		if partition.IsHolder(f.getNodeID(1)) && partition.IsHolder(f.getNodeID(2)) {
			failure = fmt.Errorf("one machine has two copies of partition %d", partition.ID)
		}
	}
	knownbug.ExpectFailure(t, failure)
}
