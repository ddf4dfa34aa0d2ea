package ring_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestWidestDomainFollowsLabelsAndOutlastsOtherChanges(t *testing.T) {
	registrations := ringtest.NewRegistrations(1, 5)
	for index := range registrations {
		registrations[index].Zone, registrations[index].Rack = "only", string("aabbc"[index])
	}
	placementMap := ringtest.NewMap(t, 1, 3, registrations)
	rack := placementMap.GetWidestDomain(2)
	require.Equal(t, []model.NodeID{1, 2}, rack.Nodes)
	require.Nil(t, placementMap.GetWidestDomain(5), "node 5 is alone in its rack")
	require.Nil(t, placementMap.GetWidestDomain(6), "node 6 is unknown")

	down := ring.HealthChange{Node: 1, Incarnation: 1, Health: ring.Health{IsDown: true}}
	next := ringtest.ApplyChange(t, placementMap, ring.Change{Health: []ring.HealthChange{down}})
	require.Same(t, rack, next.GetWidestDomain(2))

	registrations[4].Zone, registrations[4].StartID = "other", registrations[4].StartID+1
	next = ringtest.ApplyChange(t, next, ring.Change{Register: registrations[4:]})
	followed, err := placementMap.ApplyDelta(next.DeltaSince(placementMap.GetEpoch()))
	require.NoError(t, err)
	require.Equal(t, []model.NodeID{1, 2, 3, 4}, next.GetWidestDomain(2).Nodes)
	require.Equal(t, next.GetWidestDomain(2), followed.GetWidestDomain(2))
}
