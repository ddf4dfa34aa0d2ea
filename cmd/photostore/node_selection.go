package main

import (
	"errors"
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// nodeSelection names data nodes directly or by their failure domains. It selects the union.
type nodeSelection struct {
	Names []string `arg:"" optional:"" name:"name" help:"Names of data nodes."`
	Hosts []string `name:"host" placeholder:"HOST" help:"Every data node on these hosts."`
	Racks []string `name:"rack" placeholder:"RACK" help:"Every data node in these racks."`
}

// resolveNodes returns the IDs and the sorted names of the selected nodes. A name, host or rack that matches
// no node is an error.
func (s *nodeSelection) resolveNodes(placementMap *ring.Map) (ids []model.NodeID, names []string, err error) {
	for _, criterion := range []struct {
		label    string
		values   []string
		getValue func(*ring.Node) string
	}{
		{"is named", s.Names, func(node *ring.Node) string { return node.Name }},
		{"is on the host", s.Hosts, func(node *ring.Node) string { return node.Host }},
		{"is in the rack", s.Racks, func(node *ring.Node) string { return node.Rack }},
	} {
		for _, value := range criterion.values {
			isMatched := false
			for node := range placementMap.Nodes() {
				// An empty value, as from an unset shell variable, must not select the nodes without a label.
				if value == "" || criterion.getValue(node) != value || node.State == ring.NodeReplaced {
					continue
				}
				isMatched = true
				if !slices.Contains(ids, node.ID) {
					ids, names = append(ids, node.ID), append(names, node.Name)
				}
			}
			if !isMatched {
				return nil, nil, fmt.Errorf("no data node %s %q; `photostore node list` shows them",
					criterion.label, value)
			}
		}
	}
	if len(ids) == 0 {
		return nil, nil, errors.New("give the names of data nodes, --host or --rack")
	}
	slices.Sort(names)
	return ids, names, nil
}
