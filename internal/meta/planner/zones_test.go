package planner_test

import (
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/meta/planner"
)

// newZonedRegistrations returns hosts of five disks. Each host's zone is the next letter of zonePattern, and every
// zone has racks named 0 to 6.
func newZonedRegistrations(first, last int, zonePattern string) []ring.Registration {
	registrations := ringtest.NewRegistrations(first, last)
	for index := range registrations {
		node, host := &registrations[index], (first+index-1)/5
		node.Zone, node.Rack = string(zonePattern[host%len(zonePattern)]), fmt.Sprint(host/len(zonePattern)%7)
		node.Host = fmt.Sprint("host-", host)
	}
	return registrations
}

func requireDomainCounts(t *testing.T, placementMap *ring.Map, expected ring.DomainCounts) {
	t.Helper()
	lowest := ring.NewFullRedundancy(placementMap.GetReplicaCount())
	for partition := range placementMap.Partitions() {
		lowest.LowerTo(placementMap.MeasureRedundancy(partition))
	}
	require.Equal(t, expected, lowest.DomainCounts)
}

// newEvenMap returns a map with even bytes, and partitions of 30,000 photos, whose sizes differ by about 1%.
func newEvenMap(t *testing.T, registrations []ring.Registration) (*ring.Map, planner.Usage) {
	partitionCount := getPartitionCount(len(registrations))
	usage := drawUsage(rand.New(rand.NewPCG(1, 1)), partitionCount, 0.01)
	placementMap, _ := executePlan(t, ringtest.NewMap(t, partitionCount, 3, registrations))
	placementMap, _ = executeBytePlan(t, placementMap, usage)
	return placementMap, usage
}

var zoneTestNodeCount = flag.Int("zone-nodes", 750, "nodes of the clusters with uneven zones; up to 3000")

// The partitions are in proportion to the nodes, so that each node has about 65 vnodes.
func getPartitionCount(nodeCount int) int { return 1 << bits.Len(uint(20*nodeCount)) }

func TestGrowthInZonesMovesOnlyTheNewShare(t *testing.T) {
	t.Parallel()
	for zonePattern, zoneCount := range map[string]int{
		"abc": 3, "ab": 2, "aab": 2, "aaab": 2, "aabbc": 3, "abcde": 3, "aaabcd": 3,
	} {
		t.Run(zonePattern, func(t *testing.T) {
			t.Parallel()
			nodeCount := *zoneTestNodeCount
			if zonePattern == "abc" {
				nodeCount = 3000
			}
			placementMap, usage := newEvenMap(t, newZonedRegistrations(1, nodeCount, zonePattern))
			joining := newZonedRegistrations(nodeCount+1, nodeCount*11/10, zonePattern)
			placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: joining})
			placementMap, movedFraction := executeBytePlan(t, placementMap, usage)
			t.Logf("%.2f%% of the bytes moved; the largest deviation is %.2f%%",
				100*movedFraction, 100*measureMaxDeviation(placementMap, usage))
			require.LessOrEqual(t, movedFraction, 0.096)
			requireEvenBytes(t, placementMap, usage)
			requireDomainCounts(t, placementMap, ring.DomainCounts{zoneCount, 3, 3, 3})
		})
	}
}

func TestGainingZonesMovesOnlyCopiesThatShareAZone(t *testing.T) {
	t.Parallel()
	zoned := newZonedRegistrations(1, *zoneTestNodeCount, "abc")
	unzoned := slices.Clone(zoned)
	for index := range unzoned {
		node := &unzoned[index]
		node.StartID, node.Zone, node.Rack = 2, "", node.Zone+node.Rack
	}
	placementMap, usage := newEvenMap(t, unzoned)
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: zoned[1:]})
	requireEvenBytes(t, placementMap, usage)

	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: zoned[:1]})
	minFraction := 1.0
	for partition := range placementMap.Partitions() {
		zones := map[string]bool{}
		for _, owner := range partition.Owners {
			zones[placementMap.GetNode(owner.Node).Zone] = true
		}
		minFraction -= float64(len(zones)) / float64(3*len(usage))
	}
	placementMap, movedFraction := executeBytePlan(t, placementMap, usage)
	t.Logf("%.2f%% of the bytes moved, and the minimum is %.2f%%", 100*movedFraction, 100*minFraction)
	require.Less(t, movedFraction, minFraction+0.005)
	requireEvenBytes(t, placementMap, usage)
	requireDomainCounts(t, placementMap, ring.DomainCounts{3, 3, 3, 3})
}

func setZoneHealth(t testing.TB, placementMap *ring.Map, zone string, health ring.Health) *ring.Map {
	var change ring.Change
	for node := range placementMap.Nodes() {
		if node.Zone == zone {
			change.Health = append(change.Health, newHealthChange(node.ID, health).Health...)
		}
	}
	return ringtest.ApplyChange(t, placementMap, change)
}

func TestZoneThatReturnsDuringItsRepairCopiesNothing(t *testing.T) {
	t.Parallel()
	original, byteUsage := newEvenMap(t, newZonedRegistrations(1, *zoneTestNodeCount, "abc"))
	for _, usage := range []planner.Usage{byteUsage, nil} {
		placementMap := setZoneHealth(t, original, "c", ring.Health{IsDown: true, IsDead: true})
		plan := planner.ComputePlan(placementMap, usage)
		var moves []ring.Move
		for id := range model.PartitionID(placementMap.GetPartitionCount() / 2) {
			moves = append(moves, ringtest.NewMove(placementMap, id, plan.GetOwners(id)...))
		}
		placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Moves: moves})
		plan = planner.ComputePlan(setZoneHealth(t, placementMap, "c", ring.Health{}), usage)
		for partition := range original.Partitions() {
			require.ElementsMatch(t, partition.ListHolders(), plan.GetOwners(partition.ID))
		}
	}
}

func TestEveryZoneGetsACopyIfThereAreEnough(t *testing.T) {
	t.Parallel()
	for zonePattern, zoneCount := range map[string]int{"abc": 3, "aaabbbc": 3, "abcd": 4, "aaaabbcd": 4} {
		for replicaCount := 4; replicaCount <= 6; replicaCount++ {
			registrations := newZonedRegistrations(1, 10*len(zonePattern), zonePattern)
			placementMap, _ := executePlan(t, ringtest.NewMap(t, 2048, replicaCount, registrations))
			usage := drawUsage(rand.New(rand.NewPCG(1, 1)), 2048, 0.01)
			placementMap, _ = executeBytePlan(t, placementMap, usage)
			requireEvenBytes(t, placementMap, usage)
			require.Equal(t, zoneCount, planner.ComputePlan(placementMap, usage).MinDomainCounts[ring.LevelZone])
			for partition := range placementMap.Partitions() {
				require.Equal(t, zoneCount, placementMap.MeasureRedundancy(partition).DomainCounts[ring.LevelZone])
			}
		}
	}
}
