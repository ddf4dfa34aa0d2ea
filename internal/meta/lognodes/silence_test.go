package lognodes

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring/ringtest"
)

// Every subset of the nodes is tried. The first nodes are the log nodes.
func TestNoSearchToleratesTheSilenceOfANoticeQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		zones, racks string
		logNodeCount int
		// quorum and noQuorum have a 1 for each selected node.
		quorum, noQuorum string
	}{
		"zone of one rack": {"aaabbb", "112111", 6, "000111", "001110"},
		"three racks":      {"aaaaaaaaaa", "1231231231", 4, "0000111000", "1001001001"},
		"three zones":      {"abcabcabc", "111111111", 3, "000111000", "110100100"},
	} {
		t.Run(name, func(t *testing.T) {
			registrations, set := ringtest.NewRegistrations(1, len(test.zones)), recoverylog.NodeSet{}
			for index := range registrations {
				node := &registrations[index]
				node.Zone, node.Rack, node.Host = test.zones[index:][:1], test.racks[index:][:1], node.Name
				if index < test.logNodeCount {
					set.Nodes = append(set.Nodes, recoverylog.Node{Disk: node.Disk})
				}
			}
			placementMap := ringtest.NewMap(t, 16, 3, registrations)
			selectNodes := func(bits string) func(model.DiskID) bool {
				return func(disk model.DiskID) bool { return bits[disk-1] == '1' }
			}
			require.True(t, IsNoticeQuorum(placementMap, set, selectNodes(test.quorum)))
			require.False(t, IsNoticeQuorum(placementMap, set, selectNodes(test.noQuorum)))

			for number := range 1 << len(registrations) {
				bits := fmt.Sprintf("%0*b", len(registrations), number)
				if !IsNoticeQuorum(placementMap, set, selectNodes(bits)) {
					continue
				}
				require.False(t, IsSilenceTolerated(placementMap, selectNodes(bits)), bits)
				for index := range bits {
					superset := string(slices.Replace([]byte(bits), index, index+1, '1'))
					require.True(t, IsNoticeQuorum(placementMap, set, selectNodes(superset)), superset)
				}
			}
		})
	}
}
