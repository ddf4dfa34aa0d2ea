package lognodes

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
)

// buildCandidates deals the nodes to the hosts, the hosts to the racks, and the racks to the zones.
func buildCandidates(zoneCount, rackCount, hostCount, nodeCount int) []Candidate {
	candidates := make([]Candidate, nodeCount)
	for index := range candidates {
		host := index % hostCount
		candidates[index].Tail = recoverylog.TailID(index + 1)
		for level, domain := range []int{host % rackCount % zoneCount, host % rackCount, host, index} {
			candidates[index].Path[level] = ring.DomainID(domain + 1)
		}
	}
	return candidates
}

// commitChoice makes the chosen nodes the members, as the controller sees them in its next step.
func commitChoice(candidates []Candidate) (recoverylog.NodeSet, []Candidate) {
	set := Choose(candidates, 3)
	for index := range candidates {
		candidate := &candidates[index]
		candidate.IsInSet = slices.ContainsFunc(set.Nodes, func(n recoverylog.Node) bool {
			return n.Tail == candidate.Tail
		})
		if candidate.IsInSet && candidate.Fitness == FitnessDoubtful {
			candidate.Fitness = FitnessGood
		}
	}
	return set, slices.DeleteFunc(candidates, func(c Candidate) bool {
		return !c.IsInSet && (c.Fitness == FitnessAbsent || c.Fitness == FitnessDead)
	})
}

func countMembers(candidates []Candidate, isCounted func(Candidate) bool) (count int) {
	for _, candidate := range candidates {
		count += encodeFlag(candidate.IsInSet && isCounted(candidate))
	}
	return count
}

func TestSetSpreadsOverEveryLevelAndPrefersSSDs(t *testing.T) {
	candidates := buildCandidates(3, 6, 78, 930)
	for index := range candidates {
		candidates[index].HasLogDirectory = candidates[index].Path[ring.LevelHost] > 70
	}
	set, candidates := commitChoice(candidates)
	var paths []ring.DomainPath
	for _, node := range set.Nodes {
		paths = append(paths, candidates[node.Tail-1].Path)
	}
	require.Equal(t, ring.DomainCounts{3, 6, 12, 12}, ring.CountDomains(paths))
	require.Equal(t, "zone", set.DomainLevel)
	require.Equal(t, 8, countMembers(candidates, func(c Candidate) bool { return c.HasLogDirectory }))
}

func TestLostThirdZoneKeepsItsPositionsUntilItIsDead(t *testing.T) {
	for zoneCount, expectedCount := range map[int]int{3: 4, 4: 0} {
		isLost := func(c Candidate) bool { return c.Path[ring.LevelZone] == 1 }
		_, candidates := commitChoice(buildCandidates(zoneCount, 12, 24, 48))
		for _, fitness := range []Fitness{FitnessAbsent, FitnessDead} {
			candidates = slices.DeleteFunc(candidates, func(c Candidate) bool { return isLost(c) && !c.IsInSet })
			for index := range candidates {
				if isLost(candidates[index]) {
					candidates[index].Fitness = fitness
				}
			}
			var set recoverylog.NodeSet
			set, candidates = commitChoice(candidates)
			require.Len(t, set.Nodes, 12)
			require.Equal(t, expectedCount, countMembers(candidates, isLost))
			expectedCount = 0
		}
	}
}

func TestSmallSetDropsOnlyDeadAndLeavingNodesAboveTheReplicaCount(t *testing.T) {
	_, candidates := commitChoice(buildCandidates(1, 1, 5, 5))
	candidates[0].Fitness, candidates[1].Fitness, candidates[2].Fitness = FitnessDead, FitnessLeaving, FitnessAbsent
	set, candidates := commitChoice(candidates)
	require.Equal(t, 3, countMembers(candidates, func(c Candidate) bool { return c.Tail >= 3 }))
	require.Len(t, set.Nodes, 3)

	candidates[1].Fitness, candidates[2].Fitness = FitnessDead, FitnessDead
	set, candidates = commitChoice(candidates)
	require.Len(t, set.Nodes, 3)
	require.Equal(t, 1, countMembers(candidates, func(c Candidate) bool { return c.Fitness == FitnessDead }))
}

func TestUnstableNodesFillASmallSetUntilItOutlastsTwoFailures(t *testing.T) {
	_, candidates := commitChoice(buildCandidates(1, 1, 7, 7))
	candidates[0].Fitness = FitnessLeaving
	candidates[1].Fitness, candidates[2].Fitness = FitnessUnstable, FitnessUnstable
	set, candidates := commitChoice(candidates)
	require.Len(t, set.Nodes, 5)
	require.Equal(t, 1, countMembers(candidates, func(c Candidate) bool { return c.Fitness == FitnessUnstable }))
	require.False(t, candidates[0].IsInSet)
}

func TestSetLeavesALostOneOfTwoZonesUntilItReturns(t *testing.T) {
	for _, nodeCount := range []int{6, 12, 48} {
		isLost := func(c Candidate) bool { return c.Path[ring.LevelZone] == 1 }
		_, candidates := commitChoice(buildCandidates(2, 6, nodeCount, nodeCount))
		var returned []Candidate
		for index, candidate := range candidates {
			if isLost(candidate) {
				candidate.IsInSet, candidate.Fitness = false, FitnessDoubtful
				returned, candidates[index].Fitness = append(returned, candidate), FitnessAbsent
			}
		}
		candidates = slices.DeleteFunc(candidates, func(c Candidate) bool { return isLost(c) && !c.IsInSet })
		set, candidates := commitChoice(candidates)
		require.Len(t, set.Nodes, min(nodeCount/2, 12))
		require.Zero(t, countMembers(candidates, isLost))

		_, candidates = commitChoice(append(candidates, returned...))
		require.Equal(t, min(nodeCount/2, 6), countMembers(candidates, isLost))
	}
}

func TestChoiceSettlesWithoutAChangeOfTheNodes(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		candidates := buildCandidates(1+random.IntN(4), 1+random.IntN(6), 1+random.IntN(20), 1+random.IntN(40))
		for range 5 {
			for index := range candidates {
				if candidate := &candidates[index]; random.IntN(4) == 0 {
					candidate.HasLogDirectory = random.IntN(2) == 0
					choices := []Fitness{FitnessGood, FitnessDoubtful, FitnessUnstable, FitnessLeaving}
					if candidate.IsInSet {
						choices = []Fitness{
							FitnessGood, FitnessSlow, FitnessAbsent, FitnessUnstable, FitnessLeaving, FitnessDead,
						}
					}
					candidate.Fitness = choices[random.IntN(len(choices))]
				}
			}
			// Doubtful nodes that have joined are good, which can make a level less scarce.
			_, candidates = commitChoice(candidates)
			var set recoverylog.NodeSet
			set, candidates = commitChoice(candidates)
			require.Equal(t, set, Choose(candidates, 3), "seed %d", seed)
		}
	}
}

func TestToleratedFailuresAreTheWorstCase(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := make([]recoverylog.Node, 1+random.IntN(10))
		for index := range nodes {
			nodes[index] = recoverylog.Node{Tail: recoverylog.TailID(index), Domain: random.IntN(4)}
		}
		set, downMask := recoverylog.NewNodeSet(nodes, 1+random.IntN(4)), random.Uint()&random.Uint()
		selectSurvivors := func(mask uint) func(recoverylog.Node) bool {
			return func(node recoverylog.Node) bool { return (mask|downMask)>>node.Tail&1 == 0 }
		}
		if !set.IsWriteQuorum(func(recoverylog.Node) bool { return true }) {
			continue
		}
		expectedForWrites, expectedForColdStart := len(nodes), len(nodes)
		for mask := range uint(1) << len(nodes) {
			if !set.IsWriteQuorum(selectSurvivors(mask)) {
				expectedForWrites = min(expectedForWrites, bits.OnesCount(mask)-1)
			}
			if !set.IsSealQuorum(selectSurvivors(mask)) {
				expectedForColdStart = min(expectedForColdStart, bits.OnesCount(mask)-1)
			}
		}
		forWrites, forColdStart := CountToleratedFailures(set, selectSurvivors(0))
		require.Equal(t, []int{expectedForWrites, expectedForColdStart}, []int{forWrites, forColdStart}, "seed %d",
			seed)
	}
}

func BenchmarkChooseAmong3000Nodes(b *testing.B) {
	_, candidates := commitChoice(buildCandidates(3, 30, 250, 3000))
	for b.Loop() {
		Choose(candidates, 3)
	}
}
