package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
)

func TestDiskWithAnErrorRegistersAsASourceAndOwnsNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	f.addNodes(ringtest.NewRegistrations(4, 4))
	f.getNode(4).report.DiskError = "read-only file system"
	f.runFor(5 * time.Second)
	status := f.getStatus()
	require.Len(t, status.DataNodes, 4)
	require.Equal(t, "dead", status.DataNodes[3].State)
	require.Equal(t, "read-only file system", status.DataNodes[3].DiskError)
	require.Zero(t, status.DataNodes[3].VnodeCount)
	require.Len(t, f.view.Map.ListOtherNodes(f.view.Map.GetPartition(0)), 1)

	f.stopNodes(4)
	f.runFor(5 * time.Second)
	require.Empty(t, f.view.Map.ListOtherNodes(f.view.Map.GetPartition(0)))
}
