package ring

import (
	"slices"
	"sync"

	"photostore/internal/cluster/model"
)

// Level is a size of failure domain.
type Level uint8

// The levels, from the widest to the narrowest.
const (
	LevelZone Level = iota
	LevelRack
	LevelHost
	LevelNode
	// LevelCount ends the list: `for level := range LevelCount` begins with the widest.
	LevelCount
)

// String returns the level's name in the status and in flags.
func (l Level) String() string { return [LevelCount]string{"zone", "rack", "host", "node"}[l] }

// DomainID identifies a failure domain among those of one level in one map. It is the lowest ID of the nodes that
// state it.
type DomainID model.NodeID

// UnknownZone is the zone of a node that has none, and of every node while zones are not in effect.
const UnknownZone DomainID = 0

// DomainPath holds a node's failure domain at each level. Two nodes share a domain if their entries are equal.
//
//   - Labels are compared after FoldLabel.
//   - A rack belongs to its zone, so rack names may repeat in different zones.
//   - A host is its name, whatever its zone and rack: a wrong rack label on one disk does not make a second machine.
//   - Two names are one host if they are stated on one machine, and a machine has one zone and rack. See listMachines.
//   - A node without a host label is a host of its own. One without a rack label is in the rack of the first
//     labelled node on its host, and a host without any is a rack of its own.
type DomainPath [LevelCount]DomainID

// CountSharedLevels returns the number of levels at which the two nodes are known to share a domain.
func (p DomainPath) CountSharedLevels(other DomainPath) (count int) {
	for level, domain := range p {
		if domain == other[level] && domain != UnknownZone {
			count++
		}
	}
	return count
}

// DomainCounts holds a number of failure domains for each level.
type DomainCounts [LevelCount]int

// CountDomains returns the number of distinct domains in paths. The unknown zone may be any of the others, so it
// counts only if there is no other. The time is in proportion to the product of paths and domains.
func CountDomains(paths []DomainPath) (counts DomainCounts) {
	for level := range LevelCount {
		seen := make([]DomainID, 0, 2*MaxReplicaCount)
		for _, path := range paths {
			if path[level] != UnknownZone && !slices.Contains(seen, path[level]) {
				seen = append(seen, path[level])
			}
		}
		counts[level] = max(len(seen), min(len(paths), 1))
	}
	return counts
}

// FindMostCommonRack returns the first of the paths at indexes whose rack has the most of them, and their number.
func FindMostCommonRack(paths []DomainPath, indexes []int) (DomainPath, int) {
	counts := map[DomainID]int{}
	for _, index := range indexes {
		counts[paths[index][LevelRack]]++
	}
	getCount := func(index int) int { return counts[paths[index][LevelRack]] }
	best := slices.MaxFunc(indexes, func(a, b int) int { return getCount(a) - getCount(b) })
	return paths[best], getCount(best)
}

// GetDomainPath returns the failure domains of a node of this map.
func (m *Map) GetDomainPath(node model.NodeID) DomainPath { return m.getDomains().paths[node] }

// domainCache is shared by the maps whose node records satisfy hasSameDomains.
type domainCache struct {
	once sync.Once
	// paths and widest are indexed by node ID.
	paths  []DomainPath
	widest []*WidestDomain
}

func (m *Map) getDomains() *domainCache {
	m.domains.once.Do(func() {
		m.domains.paths = m.computeDomainPaths()
		m.domains.widest = m.listWidestDomains(m.domains.paths)
	})
	return m.domains
}

func (m *Map) computeDomainPaths() []DomainPath {
	type domainKey struct {
		level Level
		zone  DomainID
		// The domain has either a folded label, or is named after a narrower one.
		label    string
		narrower DomainID
	}
	domains := make(map[domainKey]DomainID, len(m.nodes))
	findDomain := func(key domainKey, node *Node) DomainID {
		if domains[key] == 0 {
			domains[key] = DomainID(node.ID)
		}
		return domains[key]
	}
	usesZones := m.UsesZones()
	paths, racks := make([]DomainPath, len(m.nodes)+1), make([]string, len(m.nodes)+1)
	for node := range m.Nodes() {
		path := &paths[node.ID]
		path[LevelHost], path[LevelNode] = DomainID(node.ID), DomainID(node.ID)
		if host := FoldLabel(node.Host); host != "" {
			path[LevelHost] = findDomain(domainKey{level: LevelHost, label: host}, node)
		}
		if usesZones && node.Zone != "" {
			path[LevelZone] = findDomain(domainKey{level: LevelZone, label: FoldLabel(node.Zone)}, node)
		}
	}
	machines := m.listMachines()
	mergeHostsOfMachines(paths, machines)
	racksByHost := map[DomainID]string{}
	for node := range m.Nodes() {
		path := &paths[node.ID]
		if racks[node.ID] = FoldLabel(node.getRackInEffect(usesZones)); racksByHost[path[LevelHost]] == "" {
			racksByHost[path[LevelHost]] = racks[node.ID]
		}
	}
	for node := range m.Nodes() {
		path := &paths[node.ID]
		key := domainKey{level: LevelRack, zone: path[LevelZone], label: racks[node.ID]}
		if key.label == "" {
			key.label = racksByHost[path[LevelHost]]
		}
		if key.label == "" {
			key.narrower = path[LevelHost]
		}
		path[LevelRack] = findDomain(key, node)
	}
	resolveMachineConflicts(paths, machines)
	return paths
}
