package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// newFleetWithRepairedDisk returns a fleet whose node 4 runs on a failed disk, and holds no partition.
func newFleetWithRepairedDisk(t *testing.T) (*fakeFleet, model.NodeID) {
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 4))
	f.getNode(4).report.DiskError = "read-only file system"
	f.runFor(time.Second)
	f.requireBalanced()
	return f, f.getNodeID(4)
}

func TestRunningNodeWithAFailedDiskIsNotForgotten(t *testing.T) {
	t.Parallel()
	f, id := newFleetWithRepairedDisk(t)
	forget := ring.Change{Forget: []model.NodeID{id}}
	_, err := f.view.Map.Apply(&forget, f.getEnvironment())
	require.ErrorContains(t, err, "stop it first")
	f.stopNodes(4)
	f.runFor(3 * time.Second)
	f.applyChange(forget)
}

func TestFailedDiskDoesNotRetireWhileAPartitionHasNoCopy(t *testing.T) {
	t.Parallel()
	f, id := newFleetWithRepairedDisk(t)
	f.stopNodes(1, 2, 3)
	f.runFor(3 * time.Second)
	f.applyChange(ring.Change{Retire: []model.NodeID{id}})
	f.runFor(3 * time.Second)
	require.Equal(t, ring.NodeRetiring, f.view.Map.GetNode(id).State)
	f.restartNodes(1)
	f.runUntil(time.Minute, func() bool { return f.view.Map.GetNode(id).State == ring.NodeRetired })
}
