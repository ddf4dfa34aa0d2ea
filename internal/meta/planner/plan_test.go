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

// executePlan returns the map with the planned owners, and the number of vnodes that moved.
func executePlan(t testing.TB, placementMap *ring.Map) (next *ring.Map, movedCount int) {
	plan := planner.ComputePlan(placementMap, nil)
	require.NotNil(t, plan)
	var moves []ring.Move
	for partition := range placementMap.Partitions() {
		countBefore := movedCount
		for _, id := range plan.GetOwners(partition.ID) {
			if partition.FindOwner(id) == nil {
				movedCount++
			}
		}
		if movedCount > countBefore {
			moves = append(moves, ringtest.NewMove(placementMap, partition.ID, plan.GetOwners(partition.ID)...))
		}
	}
	if len(moves) == 0 {
		return placementMap, 0
	}
	return ringtest.ApplyMovesToEmpty(t, placementMap, moves...), movedCount
}

func countVnodes(placementMap *ring.Map) map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for partition := range placementMap.Partitions() {
		for _, owner := range partition.Owners {
			counts[owner.Node]++
		}
	}
	return counts
}

// requireBalanced checks the targets, the failure domains, and that a further plan moves nothing.
func requireBalanced(t testing.TB, placementMap *ring.Map) {
	plan, counts := planner.ComputePlan(placementMap, nil), countVnodes(placementMap)
	for node := range placementMap.Nodes() {
		require.Less(t, math.Abs(float64(counts[node.ID])-plan.GetTarget(node.ID)), 1.0,
			"%s has %d vnodes", node.Name, counts[node.ID])
	}
	members := planner.ListMembers(placementMap)
	for _, getLabel := range []func(*ring.Node) string{
		func(node *ring.Node) string { return node.Rack },
		func(node *ring.Node) string { return node.Host },
	} {
		labels := map[string]bool{}
		for _, node := range members {
			labels[getLabel(node)] = true
		}
		for partition := range placementMap.Partitions() {
			var used []string
			for _, owner := range partition.Owners {
				if label := getLabel(placementMap.GetNode(owner.Node)); !slices.Contains(used, label) {
					used = append(used, label)
				}
			}
			// With 2 domains and more than 3 replicas, a limit per domain does not imply the use of all.
			if expected := min(len(labels), placementMap.GetReplicaCount()); len(used) < expected &&
				(expected == placementMap.GetReplicaCount() || placementMap.GetReplicaCount() <= 3) && !labels[""] {
				t.Fatalf("partition %d is in domains %v; expected %d domains", partition.ID, used, expected)
			}
		}
	}
	_, movedCount := executePlan(t, placementMap)
	require.Zero(t, movedCount)
}

func addRacks(registrations []ring.Registration, rackCount int) []ring.Registration {
	for index := range registrations {
		registrations[index].Rack = fmt.Sprint("rack-", int(registrations[index].Disk)%rackCount)
	}
	return registrations
}

func TestGrowthFrom300To330MovesOnlyTheNewShare(t *testing.T) {
	t.Parallel()
	for _, rackCount := range []int{1, 3, 10} {
		placementMap, _ := executePlan(t,
			ringtest.NewMap(t, 65536, 3, addRacks(ringtest.NewRegistrations(1, 300), rackCount)))
		placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{
			Register: addRacks(ringtest.NewRegistrations(301, 330), rackCount),
		})
		placementMap, movedCount := executePlan(t, placementMap)
		movedPercent := 100 * float64(movedCount) / (65536 * 3)
		t.Logf("%d racks: %.3f%% of vnodes moved", rackCount, movedPercent)
		require.LessOrEqual(t, movedPercent, 9.3)
		requireBalanced(t, placementMap)
	}
}

func TestYearOfChurnDoesNotDrift(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	placementMap, _ := executePlan(t, ringtest.NewMap(t, 16384, 3, addRacks(ringtest.NewRegistrations(1, 300), 10)))
	for month := range 12 {
		joining := addRacks(ringtest.NewRegistrations(301+15*month, 315+15*month), 10)
		for index := range joining {
			joining[index].Weight += uint32(10 * month)
		}
		members, before := planner.ListMembers(placementMap), countVnodes(placementMap)
		var retiring []model.NodeID
		for _, index := range random.Perm(len(members))[:15] {
			retiring = append(retiring, members[index].ID)
		}
		placementMap = ringtest.ApplyChange(t,
			ringtest.ApplyChange(t, placementMap, ring.Change{Register: joining}), ring.Change{Retire: retiring})
		var movedCount, minimumCount int
		placementMap, movedCount = executePlan(t, placementMap)
		for id, count := range countVnodes(placementMap) {
			minimumCount += max(0, count-before[id])
		}
		t.Logf("month %d: moved %d vnodes, minimum %d", month+1, movedCount, minimumCount)
		require.LessOrEqual(t, float64(movedCount), 1.02*float64(minimumCount))
		requireBalanced(t, placementMap)
	}
}

func TestRandomClustersConverge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			replicaCount := []int{1, 2, 3, 3, 3, 5}[random.IntN(6)]
			nodeCount := max(replicaCount, int(3*math.Pow(1000.0/3, math.Pow(random.Float64(), 2))))
			rackCount, hostsPerRack, maxWeight := 1+random.IntN(6),
				1+random.IntN(1+nodeCount/4), []int{1, 3, 1000}[random.IntN(3)]
			drawNodes := func(first, last int) []ring.Registration {
				registrations := ringtest.NewRegistrations(first, last)
				for index := range registrations {
					node := &registrations[index]
					node.Rack, node.Weight = fmt.Sprint("rack-", random.IntN(rackCount)),
						uint32(1+random.IntN(maxWeight))
					node.Host = fmt.Sprint(node.Rack, "-host-", random.IntN(hostsPerRack))
				}
				return registrations
			}
			placementMap := ringtest.NewMap(t, 1<<random.IntN(13), replicaCount, drawNodes(1, nodeCount))
			for _, change := range []ring.Change{
				{SetWeight: &ring.SetWeight{Node: 1, Weight: 2}},
				{Register: drawNodes(nodeCount+1, nodeCount+1+nodeCount/10)},
				{SetWeight: &ring.SetWeight{Node: model.NodeID(nodeCount), Weight: 500}},
				{Retire: []model.NodeID{1}},
			} {
				placementMap, _ = executePlan(t, ringtest.ApplyChange(t, placementMap, change))
				requireBalanced(t, placementMap)
			}
		})
	}
}

func TestTargetsFollowWeightsUpToTheDomainLimit(t *testing.T) {
	t.Parallel()
	registrations := ringtest.NewRegistrations(1, 5)
	for index, host := range []string{"a", "a", "b", "c", "d"} {
		registrations[index].Host, registrations[index].Weight = host, []uint32{3000, 1000, 100, 100, 200}[index]
	}
	placementMap, _ := executePlan(t, ringtest.NewMap(t, 1024, 3, registrations))
	require.Equal(t, map[model.NodeID]int{1: 768, 2: 256, 3: 512, 4: 512, 5: 1024}, countVnodes(placementMap))
}

func TestNoPlanWithFewerThanNMembers(t *testing.T) {
	t.Parallel()
	require.Nil(t, planner.ComputePlan(ringtest.NewMap(t, 16, 3, ringtest.NewRegistrations(1, 2)), nil))
}

func TestEveryPeerSharesInARepair(t *testing.T) {
	t.Parallel()
	placementMap, _ := executePlan(t, ringtest.NewMap(t, 4096, 3, ringtest.NewRegistrations(1, 3)))
	for number := 4; number <= 30; number++ {
		placementMap, _ = executePlan(t,
			ringtest.ApplyChange(t, placementMap, ring.Change{Register: ringtest.NewRegistrations(number, number)}))
	}
	sharedCounts := map[model.NodeID]int{}
	for partition := range placementMap.Partitions() {
		if partition.IsHolder(1) {
			for _, id := range partition.ListHolders() {
				sharedCounts[id]++
			}
		}
	}
	require.Len(t, sharedCounts, 30)
	for id := model.NodeID(2); id <= 30; id++ {
		require.Less(t, sharedCounts[id], 2*(2*sharedCounts[1]/29), "node %d has twice the mean share", id)
	}
}

func BenchmarkComputePlan(b *testing.B) {
	for _, size := range []struct{ nodeCount, rackCount int }{{6, 1}, {300, 3}, {1000, 3}, {1000, 20}} {
		created := ringtest.NewMap(b, 65536, 3, addRacks(ringtest.NewRegistrations(1, size.nodeCount), size.rackCount))
		balanced, _ := executePlan(b, created)
		joining := addRacks(ringtest.NewRegistrations(size.nodeCount+1, size.nodeCount+1+size.nodeCount/10),
			size.rackCount)
		usage := drawUsage(rand.New(rand.NewPCG(1, 1)), 65536, 0.05)
		for _, input := range []struct {
			name         string
			placementMap *ring.Map
			usage        planner.Usage
		}{
			{"create", created, nil},
			{"join", ringtest.ApplyChange(b, balanced, ring.Change{Register: joining}), usage},
			{"retire", ringtest.ApplyChange(b, balanced, ring.Change{Retire: []model.NodeID{1}}), usage},
		} {
			b.Run(fmt.Sprintf("nodes=%d/racks=%d/%s", size.nodeCount, size.rackCount, input.name), func(b *testing.B) {
				for b.Loop() {
					planner.ComputePlan(input.placementMap, input.usage)
				}
			})
		}
	}
}
