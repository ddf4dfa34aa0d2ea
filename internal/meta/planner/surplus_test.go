package planner_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func setReplicaCount(t *testing.T, placementMap *ring.Map, count int) *ring.Map {
	return ringtest.ApplyChange(t, placementMap, ring.Change{SetReplicaCount: &count})
}

func TestChangeOfTheReplicaCountCopiesOnlyTheNewReplicas(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{15, 300} {
		placementMap, usage := newEvenMap(t, newZonedRegistrations(1, nodeCount, "abc"))
		previousCount := 3
		for _, count := range []int{4, 3, 2, 5, 3} {
			var movedFraction float64
			placementMap, movedFraction = executeBytePlan(t, setReplicaCount(t, placementMap, count), usage)
			placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{FinishReplicaIncrease: count})
			t.Logf("%d nodes, %d to %d replicas: %.2f%% copied", nodeCount, previousCount, count, 100*movedFraction)
			require.Equal(t, count, placementMap.GetReplicaCount())
			require.InDelta(t, float64(max(0, count-previousCount))/float64(count), movedFraction, 0.005)
			requireEvenBytes(t, placementMap, usage)
			zoneCount := min(count, 3)
			requireDomainCounts(t, placementMap,
				ring.DomainCounts{zoneCount, min(count, nodeCount/5), min(count, nodeCount/5), count})
			previousCount = count
		}
	}
}

func TestRandomChangesOfTheReplicaCountConverge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		registrations := addRacks(ringtest.NewRegistrations(1, 6+random.IntN(30)), 1+random.IntN(7))
		for index := range registrations {
			registrations[index].Weight = uint32(50 + random.IntN(100))
		}
		placementMap, _ := executePlan(t, ringtest.NewMap(t, 256, 1+random.IntN(6), registrations))
		for range 3 {
			count := 1 + random.IntN(6)
			placementMap, _ = executeBytePlan(t, setReplicaCount(t, placementMap, count), nil)
			placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{FinishReplicaIncrease: count})
			require.Len(t, placementMap.GetPartition(0).Owners, count)
			requireBalanced(t, placementMap)
		}
	}
}
