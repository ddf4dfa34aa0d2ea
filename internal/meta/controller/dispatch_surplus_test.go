package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
)

func TestLowerReplicaCountRemovesTheStoppedOwner(t *testing.T) {
	for _, count := range []int{1, 2} {
		f := newFleet(t, partitionCount, newRackedRegistrations(5, 5))
		f.stopNodes(1)
		f.runUntil(repairDelay/4, func() bool { return f.view.Map.GetNode(1).Health.IsDown })
		f.setReplicaCount(count)
		f.runUntil(repairDelay/2, func() bool {
			status := f.getStatus()
			require.Equal(t, statusapi.SafetySafe, status.Safety)
			return status.ReplicaChange == nil
		})
		require.Zero(t, f.getStatus().DataNodes[0].VnodeCount)
		f.restartNodes(1)
		f.requireBalanced()
	}
}
