package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
)

func TestBackfillPrefersAHealthyDonorInItsZone(t *testing.T) {
	for name, test := range map[string]struct {
		adjust      func(donor *ring.Node)
		isPreferred bool
	}{
		"healthy":      {func(*ring.Node) {}, true},
		"another zone": {func(donor *ring.Node) { donor.Zone = "b" }, false},
		"slow":         {func(donor *ring.Node) { donor.Health.IsSlow = true }, false},
		"retiring":     {func(donor *ring.Node) { donor.State = ring.NodeRetiring }, false},
		"restarted":    {func(donor *ring.Node) { donor.Incarnation++ }, false},
	} {
		sources := []*ring.Node{{ID: 1}, {ID: 2}, {ID: 3}}
		sources[0].Zone, sources[1].Zone, sources[2].Zone = "b", "c", "a"
		test.adjust(sources[2])
		partition := &ring.Partition{RetainedRanges: []ring.CopyRange{{Node: 3, Until: 10}}}
		expected, expectedCount := sources, 2
		if test.isPreferred {
			expected, expectedCount = []*ring.Node{sources[2], sources[0], sources[1]}, 1
		}
		ordered, equalCount := preferLocalSources(partition, sources, 2, ring.NewLocalZone("a"))
		require.Equal(t, expected, ordered, name)
		require.Equal(t, expectedCount, equalCount, name)
	}
}
