package dataclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestWriteAvoidsANodeThatAcknowledgesInAnOldIncarnation(t *testing.T) {
	placementMap := ringtest.NewMap(t, 2, 1, ringtest.NewRegistrations(1, 2))
	placementMap = ringtest.ApplyMovesToEmpty(t, placementMap,
		ringtest.NewMove(placementMap, 0, 1), ringtest.NewMove(placementMap, 1, 2))
	restarted := ringtest.NewRegistration(1)
	restarted.StartID++
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: []ring.Registration{restarted}})
	selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
	for range 50 {
		plan := selector.PlanWrite(0, model.BlobRef{Size: 1})
		var step WriteStep
		for attempt := 0; attempt < 3 && step.Winner == nil; attempt++ {
			step = plan.Advance(0, placementMap, 1)
			for _, call := range step.Calls {
				plan.RecordOutcome(0, call, model.Ack{Node: call.GetNode().ID, Incarnation: 1}, nil)
			}
		}
		require.NotNil(t, step.Winner)
		placement := step.Winner.Placement
		require.NoError(t, placementMap.CheckAcks(step.Winner.Ref.ID, placement.Acks, placement.Epoch))
	}
}
