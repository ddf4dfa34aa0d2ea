package ring_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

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
