package planner_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/meta/planner"
)

// shape describes a cluster of equal hosts. A count of zero leaves out that label.
type shape struct{ zoneCount, racksPerZone, disksPerHost int }

func (s shape) newRegistrations(first, last int) []ring.Registration {
	registrations := ringtest.NewRegistrations(first, last)
	for index := range registrations {
		node, host := &registrations[index], (first+index-1)/max(1, s.disksPerHost)
		node.Host = fmt.Sprint("host-", host)
		if s.zoneCount > 0 {
			node.Zone = fmt.Sprint("zone-", host%s.zoneCount)
		}
		if s.racksPerZone > 0 {
			node.Rack = fmt.Sprint("rack-", host/max(1, s.zoneCount)%s.racksPerZone)
		}
	}
	return registrations
}

func TestCodeFollowsTheTopology(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		shape
		nodeCount, replicaCount int
		expected                string
	}{
		{shape{3, 0, 1}, 15, 3, "7+5"},
		{shape{3, 0, 1}, 12, 3, "7+5"},
		{shape{3, 0, 1}, 15, 2, "7+5"},
		{shape{3, 7, 20}, 3000, 3, "7+5"},
		{shape{3, 2, 4}, 96, 3, "7+5"},
		{shape{3, 0, 4}, 36, 3, "5+4"},
		{shape{2, 0, 1}, 16, 3, "6+6"},
		{shape{4, 0, 1}, 16, 3, "7+4"},
		{shape{0, 0, 1}, 15, 3, "7+3"},
		{shape{0, 10, 1}, 30, 3, "7+3"},
		{shape{0, 9, 1}, 27, 3, "7+2"},
		{shape{0, 7, 1}, 21, 3, "5+2"},
		{shape{0, 5, 1}, 15, 3, "6+4"},
		{shape{0, 0, 15}, 15, 3, "7+3"},
		{shape{0, 0, 1}, 15, 5, "7+4"},
		{shape{0, 0, 1}, 6, 3, "needs at least 7 data nodes, and the cluster has 6"},
		{shape{0, 0, 1}, 15, 1, "no erasure code saves space"},
		{shape{0, 3, 1}, 30, 3, "any 2 of its 3 racks: add racks"},
		{shape{3, 1, 1}, 30, 3, "any 2 of its 3 racks: add racks"},
		{shape{0, 0, 10}, 30, 3, "any 2 of its 3 hosts: add hosts"},
	} {
		placementMap := ringtest.NewMap(t, 1, testCase.replicaCount, testCase.newRegistrations(1, testCase.nodeCount))
		if code, err := planner.ChooseCode(placementMap); err != nil {
			require.ErrorContains(t, err, testCase.expected, "%+v", testCase)
		} else {
			require.Equal(t, testCase.expected, code.String(), "%+v", testCase)
		}
	}
}

// executeSlotPlan returns the map with the planned owners, and the fraction of the slots or of their bytes that moved.
func executeSlotPlan(t testing.TB, placementMap *ring.Map, usage planner.Usage) (*ring.Map, float64) {
	plan := planner.ComputeSlotPlan(placementMap, usage)
	var moves []ring.Move
	var movedSize, totalSize float64
	for group := range placementMap.Groups() {
		size := float64(max(1, usage.GetBytes(model.PartitionID(group.ID))))
		for position, id := range plan.GetOwners(group.ID) {
			if totalSize += size; group.Slots[position].FindOwner(id) == nil {
				moves = append(moves, ringtest.NewMove(placementMap, group.Slots[position].ID, id))
				movedSize += size
			}
		}
	}
	if len(moves) == 0 {
		return placementMap, 0
	}
	return ringtest.ApplyMovesToEmpty(t, placementMap, moves...), movedSize / totalSize
}

// addPlacedGroups adds and places the missing groups of the cluster's code.
func addPlacedGroups(t testing.TB, placementMap *ring.Map, code model.StripeCode) *ring.Map {
	placementMap = ringtest.AddGroups(t, placementMap, code, planner.CountMissingGroups(placementMap, code))
	require.Zero(t, planner.CountMissingGroups(placementMap, code))
	placementMap, _ = executeSlotPlan(t, placementMap, nil)
	return placementMap
}

// requirePlannedRedundancy returns the lowest redundancy. It also requires that a further plan moves nothing, and that
// each member is within 2% of its share of usage, or else within one slot of its target.
func requirePlannedRedundancy(t testing.TB, placementMap *ring.Map, usage planner.Usage) ring.GroupRedundancy {
	t.Helper()
	plan := planner.ComputeSlotPlan(placementMap, usage)
	lowest := placementMap.MeasureGroupRedundancy(placementMap.GetGroup(0))
	loads, totalLoad, slotCount := map[model.NodeID]float64{}, 0.0, 0.0
	for group := range placementMap.Groups() {
		measured := placementMap.MeasureGroupRedundancy(group)
		if expected := plan.GetRedundancy(group.ID); !measured.IsAtLeast(expected) {
			t.Fatalf("group %d has the redundancy %+v, expected %+v", group.ID, measured, expected)
		}
		lowest.LowerTo(measured)
		for _, slot := range group.Slots {
			load := float64(max(1, usage.GetBytes(model.PartitionID(group.ID))))
			loads[slot.Owners[0].Node] += load
			totalLoad, slotCount = totalLoad+load, slotCount+1
		}
	}
	for node := range placementMap.Nodes() {
		share, tolerance := plan.GetTarget(node.ID)*totalLoad/slotCount, 1-1e-6
		if usage != nil {
			tolerance = 0.02 * share
		}
		require.InDelta(t, share, loads[node.ID], tolerance, node.Name)
	}
	_, movedFraction := executeSlotPlan(t, placementMap, usage)
	require.Zero(t, movedFraction)
	return lowest
}

func TestSlotsStayEvenAndMoveOnlyTheShareThatChanges(t *testing.T) {
	t.Parallel()
	for nodeCount, cluster := range map[int]shape{15: {3, 0, 1}, 150: {0, 10, 1}, 300: {3, 2, 5}, 3000: {3, 7, 20}} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			placementMap := ringtest.NewMap(t, 1, 3, cluster.newRegistrations(1, nodeCount))
			code, err := planner.ChooseCode(placementMap)
			require.NoError(t, err)
			placementMap = addPlacedGroups(t, placementMap, code.StripeCode)
			usage := drawUsage(rand.New(rand.NewPCG(1, 1)), placementMap.GetGroupCount(), 0.05)
			placementMap, _ = executeSlotPlan(t, placementMap, usage)
			requireChange := func(change ring.Change, minFraction float64) {
				var movedFraction float64
				placementMap, movedFraction = executeSlotPlan(t, ringtest.ApplyChange(t, placementMap, change), usage)
				t.Logf("%s: %.2f%% moved, the minimum is %.2f%%", code, 100*movedFraction, 100*minFraction)
				require.InEpsilon(t, minFraction, movedFraction, 0.06)
				lowest := requirePlannedRedundancy(t, placementMap, usage)
				require.GreaterOrEqual(t, lowest.ToleratedCounts[ring.LevelRack], 2)
				require.Equal(t, cluster.zoneCount == 3, lowest.ToleratesZoneAndHost)
			}
			addedCount := max(3, nodeCount/10)
			share := float64(addedCount) / float64(nodeCount+addedCount)
			requireChange(ring.Change{Register: cluster.newRegistrations(nodeCount+1, nodeCount+addedCount)}, share)
			var retired []model.NodeID
			for index := range addedCount {
				retired = append(retired, model.NodeID(index+1))
			}
			requireChange(ring.Change{Retire: retired}, share)
		})
	}
}

func TestSlotsSurviveAZoneAndAHostAndReturn(t *testing.T) {
	t.Parallel()
	placed := addPlacedGroups(t, ringtest.NewMap(t, 1, 3, shape{3, 0, 1}.newRegistrations(1, 15)), ringtest.ZoneCode)
	dead := ring.Health{IsDown: true, IsDead: true}
	damaged := ringtest.ApplyChange(t, setZoneHealth(t, placed, "zone-0", dead), newHealthChange(2, dead))
	for group := range damaged.Groups() {
		require.GreaterOrEqual(t, damaged.MeasureGroupRedundancy(group).SpareCount, 0)
	}
	code, err := planner.ChooseCode(damaged)
	require.NoError(t, err)
	require.Equal(t, ringtest.ZoneCode, code.StripeCode)

	repaired, _ := executeSlotPlan(t, damaged, nil)
	lowest := requirePlannedRedundancy(t, repaired, nil)
	require.Equal(t, 5, lowest.SpareCount)
	require.Equal(t, 2, lowest.ToleratedCounts[ring.LevelHost])

	returned := setZoneHealth(t, setZoneHealth(t, repaired, "zone-0", ring.Health{}), "zone-1", ring.Health{})
	returned, _ = executeSlotPlan(t, returned, nil)
	require.True(t, requirePlannedRedundancy(t, returned, nil).ToleratesZoneAndHost)
}

func TestNewGroupsAndCodesMoveNoStoredSlot(t *testing.T) {
	t.Parallel()
	placementMap := ringtest.NewMap(t, 1, 3, shape{3, 0, 1}.newRegistrations(1, 60))
	placementMap = addPlacedGroups(t, placementMap, ringtest.ZoneCode)
	usage := drawUsage(rand.New(rand.NewPCG(1, 1)), placementMap.GetGroupCount(), 0.05)
	stored, _ := executeSlotPlan(t, placementMap, usage)
	placementMap = ringtest.AddGroups(t, stored, ringtest.ZoneCode, 30)
	placementMap = ringtest.AddGroups(t, placementMap, model.StripeCode{DataCount: 5, ParityCount: 4}, 30)
	placementMap, _ = executeSlotPlan(t, placementMap, append(usage, make(planner.Usage, 60)...))
	for group := range placementMap.Groups() {
		require.True(t, placementMap.MeasureGroupRedundancy(group).ToleratesZoneAndHost)
		require.NotEmpty(t, group.Slots[0].Owners)
		if int(group.ID) < len(usage) {
			require.Equal(t, stored.GetGroup(group.ID), group)
		}
	}
}

func BenchmarkComputeSlotPlan(b *testing.B) {
	empty := ringtest.NewMap(b, 1, 3, shape{3, 7, 20}.newRegistrations(1, 3000))
	placed := addPlacedGroups(b, empty, ringtest.ZoneCode)
	usage := drawUsage(rand.New(rand.NewPCG(1, 1)), placed.GetGroupCount(), 0.05)
	placed, _ = executeSlotPlan(b, placed, usage)
	dead := ring.Health{IsDown: true, IsDead: true}
	for name, testCase := range map[string]struct {
		placementMap *ring.Map
		usage        planner.Usage
	}{
		"creation":  {ringtest.AddGroups(b, empty, ringtest.ZoneCode, len(usage)), nil},
		"dead-node": {ringtest.ApplyChange(b, placed, newHealthChange(1, dead)), usage},
		"dead-zone": {setZoneHealth(b, placed, "zone-0", dead), usage},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				planner.ComputeSlotPlan(testCase.placementMap, testCase.usage)
			}
		})
	}
	b.Run("evidence", func(b *testing.B) {
		for b.Loop() {
			for group := range placed.Groups() {
				placed.MeasureGroupRedundancy(group)
			}
		}
	})
}

func TestReturningNodeTakesBackItsOwnSlots(t *testing.T) {
	t.Parallel()
	placed := addPlacedGroups(t, ringtest.NewMap(t, 1, 3, shape{3, 0, 1}.newRegistrations(1, 30)), ringtest.ZoneCode)
	repairing := setZoneHealth(t, placed, "zone-0", ring.Health{IsDown: true, IsDead: true})
	var moves []ring.Move
	plan := planner.ComputeSlotPlan(repairing, nil)
	for group := range repairing.Groups() {
		for position, id := range plan.GetOwners(group.ID) {
			if slot := group.Slots[position]; repairing.GetNode(slot.Owners[0].Node).Health.IsDead {
				moves = append(moves, ringtest.NewMove(repairing, slot.ID, id))
			}
		}
	}
	returned := setZoneHealth(t, ringtest.ApplyChange(t, repairing, ring.Change{Moves: moves}), "zone-0", ring.Health{})
	plan = planner.ComputeSlotPlan(returned, nil)
	for group := range placed.Groups() {
		for position, slot := range group.Slots {
			require.Equal(t, slot.Owners[0].Node, plan.GetOwners(group.ID)[position])
		}
	}
}

var codedSeedCount = flag.Uint64("coded-seeds", 60, "number of random clusters with erasure coding")

// Each cluster gets the code that its topology allows, and then changes. Its moves end in a random order.
func TestRandomClustersKeepTheToleranceOfTheirReplicas(t *testing.T) {
	t.Parallel()
	codedCount := 0
	for seed := range *codedSeedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster := shape{random.IntN(5), random.IntN(9), 1 + random.IntN(4)}
		nodeCount := int(15 * math.Pow(8, random.Float64()))
		registrations := cluster.newRegistrations(1, nodeCount+1+nodeCount/4)
		for index := range registrations {
			registrations[index].Weight = uint32(100 + random.IntN(100))
		}
		placementMap, _ := executePlan(t, ringtest.NewMap(t, 256, 2+random.IntN(3), registrations[:nodeCount]))
		code, err := planner.ChooseCode(placementMap)
		if err != nil {
			continue
		}
		codedCount++
		placementMap = addPlacedGroups(t, placementMap, code.StripeCode)
		lowest := requirePlannedRedundancy(t, placementMap, nil)
		replicas := ring.NewFullRedundancy(placementMap.GetReplicaCount())
		for partition := range placementMap.Partitions() {
			replicas.LowerTo(placementMap.MeasureRedundancy(partition))
		}
		for level := ring.LevelRack; level < ring.LevelCount; level++ {
			require.GreaterOrEqual(t, lowest.ToleratedCounts[level], replicas.DomainCounts[level]-1, "seed %d", seed)
		}
		require.Equal(t, cluster.zoneCount >= 2, lowest.ToleratedCounts[ring.LevelZone] > 0, "seed %d", seed)
		require.True(t, cluster.zoneCount < 3 || lowest.ToleratesZoneAndHost, "seed %d", seed)

		before := ringtest.ApplyChange(t, placementMap, ring.Change{Register: registrations[nodeCount:]})
		retired := model.NodeID(1 + random.IntN(nodeCount))
		before = ringtest.ApplyChange(t, before, ring.Change{Retire: []model.NodeID{retired}})
		after, _ := executeSlotPlan(t, before, nil)
		requirePlannedRedundancy(t, after, nil)
		requireSafeMoves(t, before, after, random)
	}
	require.Greater(t, codedCount, 30)
}

// requireSafeMoves requires that no domain has more slots of a group during its moves than before and after them.
func requireSafeMoves(t *testing.T, before, after *ring.Map, random *rand.Rand) {
	for group := range before.Groups() {
		for level := range ring.LevelCount {
			var counts [3]map[ring.DomainID]int
			for state := range counts {
				counts[state] = map[ring.DomainID]int{}
				for position, slot := range group.Slots {
					if state == 1 || (state == 2 && random.IntN(2) == 0) {
						slot = after.GetGroup(group.ID).Slots[position]
					}
					counts[state][after.GetDomainPath(slot.Owners[0].Node)[level]]++
				}
			}
			for domain, count := range counts[2] {
				if count > max(counts[0][domain], counts[1][domain]) {
					t.Fatalf("%s %d has %d slots of moving group %d: %v", level, domain, count, group.ID, counts)
				}
			}
		}
	}
}

// newUnevenZones returns nodes with a host each, zone by zone.
func newUnevenZones(nodeCounts ...int) (registrations []ring.Registration) {
	for zone, nodeCount := range nodeCounts {
		for range nodeCount {
			node := ringtest.NewRegistration(len(registrations) + 1)
			node.Host, node.Zone = node.Name, fmt.Sprint("zone-", zone)
			registrations = append(registrations, node)
		}
	}
	return registrations
}

func TestRepairDoublesSlotsOnNodesToKeepTheToleranceOfAZone(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		nodeCounts []int
		deadCount  model.NodeID
	}{{[]int{6, 7}, 1}, {[]int{6, 20}, 3}, {[]int{4, 8, 8}, 3}} {
		placementMap := ringtest.NewMap(t, 1, 3, newUnevenZones(testCase.nodeCounts...))
		code, err := planner.ChooseCode(placementMap)
		require.NoError(t, err)
		placementMap = addPlacedGroups(t, placementMap, code.StripeCode)
		usage := drawUsage(rand.New(rand.NewPCG(1, 1)), placementMap.GetGroupCount(), 0.05)
		for _, health := range []ring.Health{{IsDown: true, IsDead: true}, {}} {
			for id := range testCase.deadCount {
				placementMap = ringtest.ApplyChange(t, placementMap, newHealthChange(id+1, health))
			}
			placementMap, _ = executeSlotPlan(t, placementMap, usage)
			for group := range placementMap.Groups() {
				measured := placementMap.MeasureGroupRedundancy(group)
				require.Equal(t, 1, measured.ToleratedCounts[ring.LevelZone], "%+v", testCase)
				require.GreaterOrEqual(t, measured.ToleratedCounts[ring.LevelRack], 2, "%+v", testCase)
				require.True(t, health.IsDead || measured.IsAtLeast(code.Redundancy), "%+v", testCase)
			}
		}
	}
}
