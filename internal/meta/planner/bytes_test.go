package planner_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/meta/planner"
)

// drawUsage returns partitions of about 1 GB, whose logarithms have the standard deviation sigma.
func drawUsage(random *rand.Rand, partitionCount int, sigma float64) planner.Usage {
	usage := make(planner.Usage, partitionCount)
	for partition := range usage {
		usage[partition] = model.Digest{Count: 100_000, Bytes: int64(1e9 * math.Exp(sigma*random.NormFloat64()))}
	}
	return usage
}

// executeBytePlan returns the map with the planned owners, and the fraction of all bytes that moved.
func executeBytePlan(t testing.TB, placementMap *ring.Map, usage planner.Usage) (*ring.Map, float64) {
	plan := planner.ComputePlan(placementMap, usage)
	var moves []ring.Move
	var movedBytes, totalBytes float64
	for partition := range placementMap.Partitions() {
		moves = append(moves, ringtest.NewMove(placementMap, partition.ID, plan.GetOwners(partition.ID)...))
		for _, id := range plan.GetOwners(partition.ID) {
			totalBytes += float64(usage.GetBytes(partition.ID))
			if partition.FindOwner(id) == nil {
				movedBytes += float64(usage.GetBytes(partition.ID))
			}
		}
	}
	return ringtest.ApplyMovesToEmpty(t, placementMap, moves...), movedBytes / totalBytes
}

// measureMaxDeviation compares the owners' bytes with their targets, without planner.Balance.
func measureMaxDeviation(placementMap *ring.Map, usage planner.Usage) (maxDeviation float64) {
	bytesByNode, totalBytes := map[model.NodeID]float64{}, 0.0
	for partition := range placementMap.Partitions() {
		totalBytes += float64(usage.GetBytes(partition.ID))
		for _, owner := range partition.Owners {
			bytesByNode[owner.Node] += float64(usage.GetBytes(partition.ID))
		}
	}
	plan := planner.ComputePlan(placementMap, usage)
	for _, node := range planner.ListMembers(placementMap) {
		share := totalBytes * plan.GetTarget(node.ID) / float64(len(usage))
		maxDeviation = max(maxDeviation, math.Abs(bytesByNode[node.ID]/share-1))
	}
	return maxDeviation
}

// requireEvenBytes also checks that a further plan copies nothing.
func requireEvenBytes(t testing.TB, placementMap *ring.Map, usage planner.Usage) {
	t.Helper()
	require.Less(t, measureMaxDeviation(placementMap, usage), 0.02)
	_, movedFraction := executeBytePlan(t, placementMap, usage)
	require.Zero(t, movedFraction)
}

func TestGrowthWithUnequalPartitionsCopiesOnlyTheNewShare(t *testing.T) {
	t.Parallel()
	for _, rackCount := range []int{1, 3, 10} {
		for _, sigma := range []float64{0, 0.3, 1} {
			usage := drawUsage(rand.New(rand.NewPCG(1, 1)), 65536, sigma)
			placementMap, _ := executePlan(t,
				ringtest.NewMap(t, 65536, 3, addRacks(ringtest.NewRegistrations(1, 300), rackCount)))
			placementMap, _ = executeBytePlan(t, placementMap, usage)
			placementMap, movedFraction := executeBytePlan(t, ringtest.ApplyChange(t, placementMap, ring.Change{
				Register: addRacks(ringtest.NewRegistrations(301, 330), rackCount),
			}), usage)
			t.Logf("%d racks, sigma %.1f: %.2f%% of the bytes moved", rackCount, sigma, 100*movedFraction)
			require.LessOrEqual(t, movedFraction, 0.095)
			requireEvenBytes(t, placementMap, usage)
		}
	}
}

func TestRandomClustersReachEvenBytes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			replicaCount := []int{1, 2, 3, 3, 3, 5}[random.IntN(6)]
			nodeCount, rackCount := replicaCount+1+random.IntN(20), 1+random.IntN(6)
			registrations := ringtest.NewRegistrations(1, nodeCount+2)
			for index := range registrations {
				node := &registrations[index]
				node.Rack, node.Weight = fmt.Sprint("rack-", random.IntN(rackCount)), uint32(1+random.IntN(5))
				node.Zone = fmt.Sprint("zone-", index%int(1+seed%4))
				node.Host = fmt.Sprint(node.Zone, node.Rack, "-host-", random.IntN(4))
			}
			placementMap, _ := executePlan(t, ringtest.NewMap(t, 8192, replicaCount, registrations[:nodeCount]))
			usage, emptyFraction := drawUsage(random, 8192, random.Float64()), 0.5*float64(random.IntN(2))
			for partition := range placementMap.Partitions() {
				if random.Float64() < emptyFraction {
					usage[partition.ID] = model.Digest{}
				} else if partition.IsHolder(2) { // Node 2 was absent for half of the uploads.
					usage[partition.ID].Bytes /= 2
				}
			}
			for _, change := range []ring.Change{
				{SetWeight: &ring.SetWeight{Node: 1, Weight: 2}},
				{Register: registrations[nodeCount:]},
				{Retire: []model.NodeID{1}},
				newHealthChange(2, ring.Health{IsDown: true, IsDead: true}),
			} {
				placementMap, _ = executeBytePlan(t, ringtest.ApplyChange(t, placementMap, change), usage)
				requireEvenBytes(t, placementMap, usage)
				plan := planner.ComputePlan(placementMap, usage)
				for partition := range placementMap.Partitions() {
					redundancy := placementMap.MeasureRedundancy(partition)
					require.Equal(t, replicaCount, redundancy.CopyCount)
					for level, count := range redundancy.DomainCounts {
						require.GreaterOrEqual(t, count, plan.MinDomainCounts[level])
					}
				}
			}
		})
	}
}

func newHealthChange(node model.NodeID, health ring.Health) ring.Change {
	return ring.Change{Health: []ring.HealthChange{{Node: node, Incarnation: 1, Health: health}}}
}

// newDriftedMap returns equal nodes, and partitions of which those of node 1 are scaled by factor.
func newDriftedMap(t *testing.T, nodeCount int, factor float64) (*ring.Map, planner.Usage) {
	placementMap, _ := executePlan(t, ringtest.NewMap(t, 16384, 3, ringtest.NewRegistrations(1, nodeCount)))
	usage := drawUsage(rand.New(rand.NewPCG(1, 1)), 16384, 0)
	for partition := range placementMap.Partitions() {
		if partition.IsHolder(1) {
			usage[partition.ID].Bytes = int64(factor * float64(usage[partition.ID].Bytes))
		}
	}
	return placementMap, usage
}

func TestSmallDriftCopiesNothing(t *testing.T) {
	t.Parallel()
	placementMap, usage := newDriftedMap(t, 12, 0.98)
	require.Greater(t, measureMaxDeviation(placementMap, usage), 0.014)
	requireEvenBytes(t, placementMap, usage)
}

func TestDeviationThatNoMoveCorrectsIsNoDrift(t *testing.T) {
	t.Parallel()
	placementMap, usage := newDriftedMap(t, 12, 1)
	usage[0].Bytes *= 100_000
	placementMap, _ = executeBytePlan(t, placementMap, usage)
	require.Greater(t, measureMaxDeviation(placementMap, usage), 1.0)
	require.Zero(t, planner.ComputePlan(placementMap, usage).MeasureBalance(placementMap, usage).Drift)
	_, movedFraction := executeBytePlan(t, placementMap, usage)
	require.Zero(t, movedFraction)
}

func TestFullNodeBelowItsShareReceivesNothing(t *testing.T) {
	t.Parallel()
	placementMap, usage := newDriftedMap(t, 12, 0.5)
	placementMap = ringtest.ApplyChange(t, placementMap, newHealthChange(1, ring.Health{IsFull: true}))
	_, movedFraction := executeBytePlan(t, placementMap, usage)
	require.Zero(t, movedFraction)
}

func TestRepairDoesNotWaitForANewDisk(t *testing.T) {
	t.Parallel()
	placementMap, usage := newDriftedMap(t, 200, 1)
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: ringtest.NewRegistrations(201, 220)})
	placementMap = ringtest.ApplyChange(t, placementMap, newHealthChange(1, ring.Health{IsDown: true, IsDead: true}))
	plan, repairCounts := planner.ComputePlan(placementMap, usage), map[model.NodeID]int{}
	for partition := range placementMap.Partitions() {
		for position, owner := range partition.Owners {
			if receiver := plan.GetOwners(partition.ID)[position]; owner.Node == 1 {
				repairCounts[receiver]++
				require.LessOrEqual(t, repairCounts[receiver], 2)
			}
		}
	}
	require.NotEmpty(t, repairCounts)
}

func TestReturningNodeTakesBackWhatIsNotYetCopied(t *testing.T) {
	t.Parallel()
	placementMap, usage := newDriftedMap(t, 12, 1)
	placementMap = ringtest.ApplyChange(t, placementMap, newHealthChange(1, ring.Health{IsDown: true, IsDead: true}))
	plan := planner.ComputePlan(placementMap, usage)
	var moves []ring.Move
	for partition := range placementMap.Partitions() {
		if partition.IsHolder(1) {
			moves = append(moves, ringtest.NewMove(placementMap, partition.ID, plan.GetOwners(partition.ID)...))
		}
	}
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Moves: moves})
	plan = planner.ComputePlan(ringtest.ApplyChange(t, placementMap, newHealthChange(1, ring.Health{})), usage)
	returnedCount := 0
	for _, move := range moves {
		if slices.Contains(plan.GetOwners(move.Partition), 1) {
			returnedCount++
		}
	}
	require.InEpsilon(t, len(moves), returnedCount, 0.01)
}

// measureWriteRatios returns each node's part of the draws divided by the mean.
func measureWriteRatios(placementMap *ring.Map, usage planner.Usage) map[model.NodeID]float64 {
	const drawCount = 400_000
	plan, random := planner.ComputePlan(placementMap, usage), rand.New(rand.NewPCG(1, 1))
	sampler := placementMap.NewPartitionSampler(plan.ComputeWriteWeights(plan.MeasureBalance(placementMap, usage)))
	ratios := map[model.NodeID]float64{}
	for range drawCount {
		for _, owner := range sampler.Draw(random.IntN).Owners {
			ratios[owner.Node] += float64(placementMap.GetMaxNodeID()) / (3 * drawCount)
		}
	}
	return ratios
}

func TestSteeringIsBoundedAndAllowsForVnodeCounts(t *testing.T) {
	t.Parallel()
	placementMap, usage := newDriftedMap(t, 12, 0.98)
	require.InDelta(t, 1.08, measureWriteRatios(placementMap, usage)[1], 0.02)

	// The correction gives node 1 a third more vnodes than the others, but not more of the new blobs.
	placementMap, usage = newDriftedMap(t, 12, 0.5)
	placementMap, _ = executeBytePlan(t, placementMap, usage)
	require.Greater(t, countVnodes(placementMap)[1], 4096*4/3)
	for id, ratio := range measureWriteRatios(placementMap, usage) {
		require.InDelta(t, 1, ratio, 0.05, "node %d", id)
	}
}
