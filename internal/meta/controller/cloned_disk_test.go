package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

func TestStaleCloneThatTakesOverIsRepairedBeforeItCounts(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 4))
	original := f.getNode(1)
	f.stopNodes(1)
	f.runFor(3 * time.Second)

	clone := *original
	clone.registration.Address, clone.copies = "clone:1", map[model.PartitionID]bool{}
	f.nodes[0], f.expectedCopyCount = &clone, 2
	f.restartNodes(1)
	f.runFor(time.Second)
	require.Equal(t, statusapi.SafetyDegraded, f.getStatus().Safety)

	request := wire.HeartbeatRequest{Registration: original.registration}
	request.Registration.StartID += 100
	for range time.Minute / controller.StepInterval {
		_, err := f.controller.HandleHeartbeat(f.view, &request)
		require.Error(t, err)
		if f.runStep(); f.getStatus().Safety == statusapi.SafetySafe {
			f.expectedCopyCount = 3
		}
	}
	require.Equal(t, statusapi.SafetySafe, f.getStatus().Safety)
	require.Equal(t, original.copies, clone.copies)
	require.Regexp(t, "at data-1:1: running, but refused: .* at clone:1 .* may be either.* when the status is SAFE",
		fmt.Sprint(f.getStatus().Advice))
}
