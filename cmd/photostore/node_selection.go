package main

import (
	"errors"
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/controller"
)

// nodeSelection names data nodes directly or by their failure domains. It selects the union, but
// Zones narrows Racks if both are given.
type nodeSelection struct {
	Names []string `arg:"" optional:"" name:"name" help:"Names of data nodes."`
	Hosts []string `name:"host" placeholder:"HOST" help:"Every data node on these hosts."`
	Racks []string `name:"rack" placeholder:"RACK" help:"Every data node in these racks."`
	Zones []string `name:"zone" placeholder:"ZONE" help:"Every data node in these zones. With --rack, only those in the racks."`
}

// hasLabel is false for an empty label, as from an unset shell variable, which must not select the unlabelled nodes.
func hasLabel(node *ring.Node, level ring.Level, label string) bool {
	folded := ring.FoldLabel(label)
	return folded != "" && ring.FoldLabel(node.GetLabels().Get(level)) == folded
}

// isInRack reports whether the node has the rack label, and is in one of s.Zones if any is given.
func (s *nodeSelection) isInRack(node *ring.Node, rack string) bool {
	isInZone := func(zone string) bool { return hasLabel(node, ring.LevelZone, zone) }
	return hasLabel(node, ring.LevelRack, rack) && (len(s.Zones) == 0 || slices.ContainsFunc(s.Zones, isInZone))
}

// listDomains returns the hosts, racks and zones that are selected as a whole.
func (s *nodeSelection) listDomains(placementMap *ring.Map) (domains []controller.Domain) {
	for node := range placementMap.Nodes() {
		for level, values := range map[ring.Level][]string{
			ring.LevelHost: s.Hosts, ring.LevelRack: s.Racks, ring.LevelZone: s.Zones,
		} {
			isSelected := func(value string) bool {
				if level == ring.LevelRack {
					return s.isInRack(node, value)
				}
				return hasLabel(node, level, value) && (level == ring.LevelHost || len(s.Racks) == 0)
			}
			if node.State != ring.NodeReplaced && slices.ContainsFunc(values, isSelected) {
				domains = append(domains, controller.Domain{Level: level, Labels: node.GetLabels()})
			}
		}
	}
	return domains
}

// resolveNodes returns the IDs and the sorted names of the selected nodes. A value that matches no node is an error,
// and so is a rack name that several zones have, unless --zone is given.
func (s *nodeSelection) resolveNodes(placementMap *ring.Map) (ids []model.NodeID, names []string, err error) {
	for _, criterion := range []struct {
		level   ring.Level
		phrase  string
		values  []string
		matches func(*ring.Node, string) bool
	}{
		{ring.LevelNode, "is named", s.Names, func(node *ring.Node, name string) bool { return node.Name == name }},
		{ring.LevelHost, "is on the host", s.Hosts,
			func(node *ring.Node, host string) bool { return hasLabel(node, ring.LevelHost, host) }},
		{ring.LevelZone, "is in the zone", s.Zones,
			func(node *ring.Node, zone string) bool { return hasLabel(node, ring.LevelZone, zone) }},
		{ring.LevelRack, "is in the rack", s.Racks, s.isInRack},
	} {
		for _, value := range criterion.values {
			zones := map[string]bool{}
			for node := range placementMap.Nodes() {
				if node.State == ring.NodeReplaced || !criterion.matches(node, value) {
					continue
				}
				zones[ring.FoldLabel(node.Zone)] = true
				if (criterion.level != ring.LevelZone || len(s.Racks) == 0) && !slices.Contains(ids, node.ID) {
					ids, names = append(ids, node.ID), append(names, node.Name)
				}
			}
			if len(zones) == 0 {
				return nil, nil, fmt.Errorf("no data node %s %q; `photostore node list` shows them",
					criterion.phrase, value)
			}
			if delete(zones, ""); criterion.level == ring.LevelRack && len(s.Zones) == 0 && len(zones) > 1 {
				return nil, nil, fmt.Errorf("%d zones have a rack %q: select one with --zone", len(zones), value)
			}
		}
	}
	if len(ids) == 0 {
		return nil, nil, errors.New("give the names of data nodes, --host, --rack or --zone")
	}
	slices.Sort(names)
	return ids, names, nil
}
