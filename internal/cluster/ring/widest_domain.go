package ring

import (
	"slices"

	"photostore/internal/cluster/model"
)

// WidestDomain is a failure domain of the widest level that has more than one: a zone, or else a rack or a host. If
// there are at most N of them, each has an owner of every partition. It is immutable.
type WidestDomain struct {
	ID DomainID
	// Nodes are those that are not removed. There are at least two.
	Nodes []model.NodeID
}

// GetWidestDomain returns nil for a node that is alone in that domain, removed or unknown.
func (m *Map) GetWidestDomain(node model.NodeID) *WidestDomain {
	if widest := m.getDomains().widest; int(node) < len(widest) {
		return widest[node]
	}
	return nil
}

// listWidestDomains returns the result of GetWidestDomain for each node ID.
func (m *Map) listWidestDomains(paths []DomainPath) []*WidestDomain {
	byNode := make([]*WidestDomain, len(paths))
	for level := range LevelNode {
		domains := map[DomainID]*WidestDomain{}
		for node := range m.Nodes() {
			if id := paths[node.ID][level]; !node.IsRemoved() && !node.NeedsZone {
				if domains[id] == nil {
					domains[id] = &WidestDomain{ID: id}
				}
				domains[id].Nodes = append(domains[id].Nodes, node.ID)
			}
		}
		if len(domains) < 2 {
			continue
		}
		for _, domain := range domains {
			for _, id := range domain.Nodes {
				if len(domain.Nodes) > 1 {
					byNode[id] = domain
				}
			}
		}
		break
	}
	return byNode
}

// build returns the new map. It shares the domains of its predecessor unless a label has changed, because folding the
// labels of 3,000 nodes for each change of health would delay the gateways' requests.
func (b *mapBuilder) build() *Map {
	if b.hasCopiedNodes && b.GetReplicaCount() == b.base.GetReplicaCount() &&
		slices.EqualFunc(b.nodes, b.base.nodes, hasSameDomains) {
		b.domains = b.base.domains
	}
	return b.Map
}

// hasSameDomains compares every field of two records of one node on which a domainCache depends.
func hasSameDomains(a, b *Node) bool {
	return a == b || (a.GetLabels() == b.GetLabels() && a.getRackInEffect(false) == b.getRackInEffect(false) &&
		a.NeedsZone == b.NeedsZone && a.State == b.State && a.BootID == b.BootID && a.Address == b.Address)
}
