package metanode

import (
	"slices"

	"photostore/internal/cluster/ring"
)

// witnessDomains relates sets of data nodes to the failures that the store must tolerate (promise P6).
// A domain is a rack if the nodes that are up are in several, else a host if they are on several, else a node.
type witnessDomains struct {
	// upNodes holds the nodes that can store a witness, by address. The methods ignore all other addresses.
	upNodes      map[string]*ring.Node
	isSameDomain func(a, b *ring.Node) bool
	replicaCount int
}

func isNodeUp(node *ring.Node) bool { return !node.Health.IsDown }

func newWitnessDomains(placementMap *ring.Map, isUp func(*ring.Node) bool) witnessDomains {
	domains := witnessDomains{upNodes: map[string]*ring.Node{}, replicaCount: placementMap.GetReplicaCount()}
	var nodes []*ring.Node
	for node := range placementMap.Nodes() {
		if canStoreWitness(node.State) && isUp(node) {
			domains.upNodes[node.Address], nodes = node, append(nodes, node)
		}
	}
	for level := range ring.LevelCount {
		domains.isSameDomain = func(a, b *ring.Node) bool {
			return placementMap.GetDomainPath(a.ID)[level] == placementMap.GetDomainPath(b.ID)[level]
		}
		if domains.spansDomains(nodes) {
			break
		}
	}
	return domains
}

// addsDomain reports whether the node at address is up, and in none of the domains of the nodes at others.
func (d witnessDomains) addsDomain(address string, others []string) bool {
	node := d.upNodes[address]
	return node != nil && !slices.ContainsFunc(others, func(other string) bool {
		return d.upNodes[other] != nil && d.isSameDomain(node, d.upNodes[other])
	})
}

// findNodes returns the nodes at addresses that are up.
func (d witnessDomains) findNodes(addresses []string) (nodes []*ring.Node) {
	for _, address := range addresses {
		if node := d.upNodes[address]; node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// spansDomains reports whether nodes are in more than one domain.
func (d witnessDomains) spansDomains(nodes []*ring.Node) bool {
	return slices.ContainsFunc(nodes, func(node *ring.Node) bool { return !d.isSameDomain(nodes[0], node) })
}

func (d witnessDomains) countNodes(addresses []string) int { return len(d.findNodes(addresses)) }

// exceedsFaultTolerance is false if the store must serve without nodes: they are fewer than replicaCount,
// or in one domain.
func (d witnessDomains) exceedsFaultTolerance(nodes []*ring.Node) bool {
	return len(nodes) >= d.replicaCount && d.spansDomains(nodes)
}
