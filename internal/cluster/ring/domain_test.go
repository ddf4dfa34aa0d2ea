package ring_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// newLabelledRegistration takes the labels as "zone/rack/host".
func newLabelledRegistration(number int, startID uint64, labels string) ring.Registration {
	registration, parts := ringtest.NewRegistration(number), strings.Split(labels, "/")
	registration.StartID = startID
	registration.Zone, registration.Rack, registration.Host = parts[0], parts[1], parts[2]
	return registration
}

func newLabelledMap(t *testing.T, labels ...string) *ring.Map {
	var registrations []ring.Registration
	for index, nodeLabels := range labels {
		registrations = append(registrations, newLabelledRegistration(index+1, 1, nodeLabels))
	}
	return ringtest.NewMap(t, 4, 3, registrations)
}

func registerNodes(t *testing.T, placementMap *ring.Map, registrations ...ring.Registration) *ring.Map {
	return ringtest.ApplyChange(t, placementMap, ring.Change{Register: registrations})
}

func listPaths(placementMap *ring.Map) (paths []ring.DomainPath) {
	for node := range placementMap.Nodes() {
		paths = append(paths, placementMap.GetDomainPath(node.ID))
	}
	return paths
}

func TestDomainsOfLabelledNodes(t *testing.T) {
	for name, test := range map[string]struct {
		labels   []string
		expected ring.DomainCounts
	}{
		"no labels":               {[]string{"//", "//", "//"}, ring.DomainCounts{1, 3, 3, 3}},
		"hosts without racks":     {[]string{"//a", "//a", "//b"}, ring.DomainCounts{1, 2, 2, 3}},
		"rack of the host":        {[]string{"//a", "/r/a", "/r/b"}, ring.DomainCounts{1, 1, 2, 3}},
		"host in two racks":       {[]string{"/r/a", "/s/a", "/s/b"}, ring.DomainCounts{1, 2, 2, 3}},
		"rack names repeat":       {[]string{"x/r/a", "y/r/b", "y/r/c"}, ring.DomainCounts{2, 2, 3, 3}},
		"spellings":               {[]string{"x/r-1/a", "X/R 1/A\r", "x /r-1\r/ａ"}, ring.DomainCounts{1, 1, 1, 3}},
		"one node without a zone": {[]string{"x/r/a", "y/r/b", "z/r/c", "/r/d"}, ring.DomainCounts{1, 1, 4, 4}},
	} {
		require.Equal(t, test.expected, ring.CountDomains(listPaths(newLabelledMap(t, test.labels...))), name)
	}
}

func TestLabelsChangeNoDomainUntilEveryNodeHasAZone(t *testing.T) {
	placementMap := newLabelledMap(t, "/x/a", "/y/b", "/z/c")
	expected := listPaths(placementMap)
	for index, labels := range []string{"x/r/a", "y/r/b"} {
		placementMap = registerNodes(t, placementMap, newLabelledRegistration(index+1, 2, labels))
		require.Equal(t, expected, listPaths(placementMap))
	}
	placementMap = registerNodes(t, placementMap, newLabelledRegistration(3, 2, "z/r/c"))
	require.Equal(t, ring.DomainCounts{3, 3, 3, 3}, ring.CountDomains(listPaths(placementMap)))
}

func TestMissingZoneDoesNotEndZones(t *testing.T) {
	placementMap := registerNodes(t, newLabelledMap(t, "x//", "y//", "z//"),
		newLabelledRegistration(1, 2, "//"), newLabelledRegistration(4, 1, "//"))
	require.True(t, placementMap.UsesZones())
	require.Equal(t, "x", placementMap.GetNode(1).Zone)
	require.False(t, placementMap.GetNode(4).IsMember())
	require.Equal(t, 3, ring.CountDomains(listPaths(placementMap))[ring.LevelZone])

	require.True(t, registerNodes(t, placementMap, newLabelledRegistration(4, 2, "x//")).GetNode(4).IsMember())
}

func TestZoneIsStoredFromFormat5WithoutANewIncarnation(t *testing.T) {
	placementMap, change := newLabelledMap(t, "//"), ring.Change{
		Register: []ring.Registration{newLabelledRegistration(1, 2, "x//"), newLabelledRegistration(2, 1, "y//")},
	}
	before, err := placementMap.Apply(&change, ring.Environment{Format: model.Format4})
	require.NoError(t, err)
	after := ringtest.ApplyChange(t, before, change)
	for node := range before.Nodes() {
		require.Empty(t, node.Zone)
		require.Nil(t, node.RackBeforeZones)
		require.Equal(t, change.Register[node.ID-1].Zone, after.GetNode(node.ID).Zone)
		require.Equal(t, node.Incarnation, after.GetNode(node.ID).Incarnation)
	}
}

func TestDiskAtAnotherDisksMountPointDoesNotReplaceIt(t *testing.T) {
	first, second := ringtest.NewRegistration(1), ringtest.NewRegistration(2)
	first.Disk, first.StartID, second.Disk, second.StartID = 2, 2, 1, 2
	down := ring.Health{IsDown: true}
	stopped := ringtest.ApplyChange(t, newLabelledMap(t, "//", "//"), ring.Change{
		Health: []ring.HealthChange{{Node: 1, Incarnation: 1, Health: down}, {Node: 2, Incarnation: 1, Health: down}},
	})
	placementMap := registerNodes(t, stopped, first)
	require.Equal(t, "down", placementMap.GetNode(1).FormatState())
	require.Equal(t, "data-1-00000001", placementMap.GetNode(1).Name)
	require.Equal(t, model.NodeID(1), registerNodes(t, placementMap, second).FindNodeByName("data-2").ID)

	replayed, err := stopped.Apply(&ring.Change{Register: []ring.Registration{first}},
		ring.Environment{Format: model.Format4})
	require.NoError(t, err)
	require.Equal(t, "replaced", replayed.GetNode(1).FormatState())
}
