package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestDelayedHeartbeatOfAKilledProcessChangesNothing(t *testing.T) {
	t.Parallel()
	for name, supersede := range map[string]func(*fakeFleet){
		"restart": func(f *fakeFleet) { f.restartNodes(1) },
		"new disk": func(f *fakeFleet) {
			f.getNode(1).registration.Disk, f.expectedCopyCount = 100, 2
			f.restartNodes(1)
		},
		"removal": func(f *fakeFleet) {
			f.stopNodes(1)
			f.runFor(repairDelay)
			f.requireBalanced()
			f.applyChange(ring.Change{Forget: []model.NodeID{1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
			killed := *f.getNode(1)
			supersede(f)
			f.requireBalanced()
			f.sendHeartbeat(&killed)
			require.Nil(t, f.controller.Step(f.now, f.view))
			f.requireBalanced()
		})
	}
}

func TestHeartbeatDuringItsSuccessorsRegistrationChangesNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	killed := *f.getNode(1)
	killed.registration.StartID = 100
	f.restartNodes(1)
	f.sendHeartbeat(f.getNode(1))
	f.sendHeartbeat(f.getNode(1))
	proposal := f.controller.Step(f.now, f.view)
	f.sendHeartbeat(&killed)
	f.applyChange(*proposal)
	require.Nil(t, f.controller.Step(f.now, f.view))
}
