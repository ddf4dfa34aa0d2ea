package lognodes

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// buildTopology takes a character of zones and of racks for each node. The first nodes are the log nodes.
func buildTopology(t *testing.T, zones, racks string, logNodeCount int) (*ring.Map, recoverylog.NodeSet) {
	registrations, set := ringtest.NewRegistrations(1, len(zones)), recoverylog.NodeSet{}
	for index := range registrations {
		node := &registrations[index]
		node.Zone, node.Rack, node.Host = zones[index:][:1], racks[index:][:1], node.Name
		if index < logNodeCount {
			set.Nodes = append(set.Nodes, recoverylog.Node{Disk: node.Disk})
		}
	}
	return ringtest.NewMap(t, 16, 3, registrations), set
}

func selectNodes(bits string) func(model.DiskID) bool {
	return func(disk model.DiskID) bool { return bits[disk-1] == '1' }
}

// Every subset of the nodes is tried.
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
			placementMap, set := buildTopology(t, test.zones, test.racks, test.logNodeCount)
			require.True(t, IsNoticeQuorum(placementMap, set, selectNodes(test.quorum)))
			require.False(t, IsNoticeQuorum(placementMap, set, selectNodes(test.noQuorum)))

			for number := range 1 << len(test.zones) {
				bits := fmt.Sprintf("%0*b", len(test.zones), number)
				if !IsNoticeQuorum(placementMap, set, selectNodes(bits)) {
					continue
				}
				require.False(t, IsSilenceTolerated(placementMap, selectNodes(bits)), bits)
				require.False(t, IsSilenceToleratedByColdStart(placementMap, set, selectNodes(bits)), bits)
				for index := range bits {
					superset := string(slices.Replace([]byte(bits), index, index+1, '1'))
					require.True(t, IsNoticeQuorum(placementMap, set, selectNodes(superset)), superset)
				}
			}
		})
	}
}

// The nodes of zone b that answer may have disks from before the log's move to that zone.
func TestSearchWaitsForTheMajorityOfAZoneWithOneRack(t *testing.T) {
	placementMap, set := buildTopology(t, "aaaabbbbbb", "1112111111", 10)
	for silent, isTolerated := range map[string]bool{
		"0000011111": false, "0000001111": false, "0000000111": true, "1110000000": true,
	} {
		require.Equal(t, isTolerated, IsSilenceTolerated(placementMap, selectNodes(silent)), silent)
		require.Equal(t, isTolerated, IsSilenceToleratedByColdStart(placementMap, set, selectNodes(silent)), silent)
	}
	require.False(t, IsNoticeQuorum(placementMap, set, selectNodes("0000011111")))
}
