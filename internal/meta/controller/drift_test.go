package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

func newFleetWithManyBlobs(t *testing.T) *fakeFleet {
	f := newFleet(t, 4*partitionCount, ringtest.NewRegistrations(1, 6))
	f.runFor(3 * time.Second)
	return f
}

// scalePartitions multiplies the bytes of the partitions of node by ownFactor, and the others by otherFactor.
func (f *fakeFleet) scalePartitions(node model.NodeID, ownFactor, otherFactor float64) {
	for partition := range f.view.Map.Partitions() {
		factor := otherFactor
		if partition.IsHolder(node) {
			factor = ownFactor
		}
		f.usage[partition.ID].Bytes = int64(factor * float64(f.usage[partition.ID].Bytes))
	}
}

func TestDriftIsShownAndCorrectedAndThenNothingIsCopied(t *testing.T) {
	t.Parallel()
	f := newFleetWithManyBlobs(t)
	f.scalePartitions(1, 0.8, 1)
	status := f.getStatus()
	require.False(t, status.IsSettled)
	require.Equal(t, "data-1", status.Spread.EmptiestNode)
	f.runFor(2 * time.Second)
	require.Equal(t, statusapi.CorrectionMoving, f.getStatus().Spread.Correction)
	f.requireBalanced()
	status = f.getStatus()
	require.Equal(t, statusapi.CorrectionUnneeded, status.Spread.Correction)

	f.controller = controller.New()
	f.restartNodes(2)
	f.runFor(time.Minute)
	require.True(t, f.isSettled())
	require.Equal(t, status.CopiedBytes, f.getStatus().CopiedBytes)
}

func TestDriftOfAnOutageWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	f := newFleetWithManyBlobs(t)
	f.stopNodes(1)
	f.runFor(3 * time.Second)
	f.scalePartitions(2, 1.2, 1)
	f.runFor(repairDelay / 2)
	require.Zero(t, f.countCopiedVnodes())
	f.restartNodes(1)
	f.requireBalanced()
}

func TestFullNodeBelowItsShareKeepsTheClusterUnsettled(t *testing.T) {
	t.Parallel()
	f := newFleetWithManyBlobs(t)
	f.getNode(1).report.IsFull = true
	f.runStep()
	f.scalePartitions(1, 1, 1.2)
	f.runFor(time.Minute)
	status := f.getStatus()
	require.False(t, status.IsSettled)
	require.Equal(t, statusapi.CorrectionWaiting, status.Spread.Correction)
	require.Less(t, status.Spread.MinBytesRatio, 0.95)
	require.Zero(t, status.CopiedBytes)
	f.getNode(1).report.IsFull = false
	f.requireBalanced()
}

func TestFastUploadsPostponeMovesUntilTheSteeringTimeout(t *testing.T) {
	t.Parallel()
	f := newFleetWithManyBlobs(t)
	f.scalePartitions(1, 0.94, 1)
	uploadWithoutSteering := func(seconds int) {
		for range seconds {
			f.scalePartitions(1, 1.1, 1.1)
			f.runFor(time.Second)
		}
	}
	uploadWithoutSteering(20)
	require.Zero(t, f.countCopiedVnodes())
	require.Equal(t, statusapi.CorrectionSteering, f.getStatus().Spread.Correction)
	require.Greater(t, f.controller.GetWriteWeights().GetWeight(1), 1.1)
	uploadWithoutSteering(12)
	require.Positive(t, f.countCopiedVnodes())
}

func TestMovesWaitForTheEndOfABurstThatAvoidsANode(t *testing.T) {
	t.Parallel()
	f := newFleetWithManyBlobs(t)
	for range 10 {
		f.scalePartitions(1, 1, 1.03)
		f.runFor(time.Second)
	}
	require.Zero(t, f.countCopiedVnodes())
	f.runFor(3 * time.Second)
	require.Positive(t, f.countCopiedVnodes())
}

func TestClusterIsNotSettledWhileFormerOwnersDelete(t *testing.T) {
	t.Parallel()
	f := newFleetWithManyBlobs(t)
	f.getNode(1).report.BacklogCount = 1
	f.runStep()
	require.False(t, f.isSettled())
	f.view.Settings.CollectionEnabled = false
	require.True(t, f.isSettled())
}
