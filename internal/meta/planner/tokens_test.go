package planner_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// measureTokenRing returns the fullest node's share divided by the mean on a classic ring, where
// each node has tokenCount random tokens and an arc belongs to the next 3 distinct nodes.
func measureTokenRing(nodeCount, tokenCount int) float64 {
	type token struct {
		position uint64
		node     int
	}
	random := rand.New(rand.NewPCG(1, uint64(tokenCount)))
	tokens := make([]token, nodeCount*tokenCount)
	for index := range tokens {
		tokens[index] = token{position: random.Uint64(), node: index % nodeCount}
	}
	slices.SortFunc(tokens, func(a, b token) int { return cmp.Compare(a.position, b.position) })
	shares := make([]float64, nodeCount)
	for index, end := range tokens {
		arc := float64(end.position-tokens[(index+len(tokens)-1)%len(tokens)].position) / (1 << 64)
		var owners []int
		for next := index; len(owners) < 3; next++ {
			if node := tokens[next%len(tokens)].node; !slices.Contains(owners, node) {
				owners = append(owners, node)
				shares[node] += arc
			}
		}
	}
	return slices.Max(shares) * float64(nodeCount) / 3
}

func TestPlanIsMoreEvenThanRandomTokens(t *testing.T) {
	for _, nodeCount := range []int{330, 1000} {
		placementMap, _ := executePlan(t, ringtest.NewMap(t, 65536, 3, ringtest.NewRegistrations(1, nodeCount*10/11)))
		placementMap, _ = executePlan(t, ringtest.ApplyChange(t, placementMap, ring.Change{Register: ringtest.NewRegistrations(nodeCount*10/11+1, nodeCount)}))
		plannedRatio := float64(slices.Max(slices.Collect(maps.Values(countVnodes(placementMap))))*nodeCount) / (65536 * 3)
		require.Less(t, plannedRatio, 1.005)
		for _, tokenCount := range []int{16, 256, 1024} {
			tokenRatio := measureTokenRing(nodeCount, tokenCount)
			t.Logf("%d nodes: fullest/mean is %.4f planned, %.4f with %d random tokens", nodeCount, plannedRatio, tokenRatio, tokenCount)
			require.Less(t, plannedRatio, tokenRatio)
		}
	}
}
