package planner_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestLargeFleetIsEvenAfterAJoin(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{330, 1000} {
		placementMap, _ := executePlan(t, ringtest.NewMap(t, 65536, 3, ringtest.NewRegistrations(1, nodeCount*10/11)))
		placementMap, _ = executePlan(t, ringtest.ApplyChange(t, placementMap, ring.Change{
			Register: ringtest.NewRegistrations(nodeCount*10/11+1, nodeCount),
		}))
		plannedRatio := float64(slices.Max(slices.Collect(maps.Values(countVnodes(placementMap))))*nodeCount) /
			(65536 * 3)
		require.Less(t, plannedRatio, 1.005)
	}
}
