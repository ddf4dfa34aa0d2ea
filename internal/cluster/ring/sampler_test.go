package ring_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestSamplerFollowsTheBoundedWeightsOfTheOwners(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	empty := ringtest.NewMap(t, 4, 2, ringtest.NewRegistrations(1, 5))
	require.Nil(t, empty.NewPartitionSampler(nil).Draw(random.IntN))

	placementMap := ringtest.ApplyMovesToEmpty(t, empty,
		ringtest.NewMove(empty, 0, 1, 2), ringtest.NewMove(empty, 1, 3, 4), ringtest.NewMove(empty, 2, 4, 5))
	sampler := placementMap.NewPartitionSampler(ring.WriteWeights{0, 1.25, 1000, 0.001, float32(math.NaN())})
	const drawCount = 40_000
	shares := make([]float64, 4)
	for range drawCount {
		shares[sampler.Draw(random.IntN).ID] += 1.0 / drawCount
	}
	require.InDeltaSlice(t, []float64{2.5 / 4, 0.5 / 4, 1.0 / 4, 0}, shares, 0.01)
}

func TestFollowedSamplerSeesChangesOfHealthAndOwners(t *testing.T) {
	placementMap := ringtest.NewMap(t, 2, 1, ringtest.NewRegistrations(1, 2))
	placementMap = ringtest.ApplyMovesToEmpty(t, placementMap,
		ringtest.NewMove(placementMap, 0, 1), ringtest.NewMove(placementMap, 1, 2))
	sampler := placementMap.NewPartitionSampler(nil)
	drawFirstAfter := func(change ring.Change) *ring.Partition {
		sampler = sampler.Follow(ringtest.ApplyChange(t, sampler.GetMap(), change))
		return sampler.Draw(func(int) int { return 0 })
	}
	down := ring.HealthChange{Node: 1, Incarnation: 1, Health: ring.Health{IsDown: true}}
	require.EqualValues(t, 1, drawFirstAfter(ring.Change{Health: []ring.HealthChange{down}}).ID)
	require.Zero(t, drawFirstAfter(ring.Change{Moves: []ring.Move{ringtest.NewMove(sampler.GetMap(), 0, 2)}}).ID)
	confirmations := []ring.Confirmation{{Partition: 0, Epoch: sampler.GetMap().GetEpoch()}}
	drawn := drawFirstAfter(ring.Change{Confirm: &ring.Confirm{Node: 2, Incarnation: 1, Partitions: confirmations}})
	require.EqualValues(t, 1, drawn.Owners[0].Confirmed)
}

func TestFirstNodeOfAReturningZoneGetsItsUsualShare(t *testing.T) {
	// Partition p has the single owner p+1. Node 9 substitutes in partition 0, and of the others only node 2 is up.
	placementMap := ringtest.NewMap(t, 8, 1, ringtest.NewRegistrations(1, 9))
	var down []ring.HealthChange
	for partition := range model.PartitionID(8) {
		owner := model.NodeID(partition + 1)
		placementMap = ringtest.ApplyMovesToEmpty(t, placementMap, ringtest.NewMove(placementMap, partition, owner))
		if owner != 2 {
			down = append(down, ring.HealthChange{Node: owner, Incarnation: 1, Health: ring.Health{IsDown: true}})
		}
	}
	substitution := ringtest.NewMove(placementMap, 0, 9)
	substitution.Owners[0].SubstituteFor = 1
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Health: down})
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Moves: []ring.Move{substitution}})
	sampler := placementMap.NewPartitionSampler(nil)
	var drawCounts [2]int
	for index := range 80 {
		drawCounts[sampler.Draw(func(count int) int { return count * index / 80 }).ID]++
	}
	require.Equal(t, [2]int{70, 10}, drawCounts)
}
