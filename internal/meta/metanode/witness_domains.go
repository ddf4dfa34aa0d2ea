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
	var addresses []string
	for node := range placementMap.Nodes() {
		if canStoreWitness(node.State) && isUp(node) {
			domains.upNodes[node.Address], addresses = node, append(addresses, node.Address)
		}
	}
	for _, isSameDomain := range []func(a, b *ring.Node) bool{
		func(a, b *ring.Node) bool { return a.GetRackKey() == b.GetRackKey() },
		func(a, b *ring.Node) bool { return a.GetHostKey() == b.GetHostKey() },
		func(a, b *ring.Node) bool { return a.ID == b.ID },
	} {
		if domains.isSameDomain = isSameDomain; domains.spansDomains(addresses) {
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

// spansDomains reports whether the nodes at addresses are in more than one domain.
func (d witnessDomains) spansDomains(addresses []string) bool {
	var first *ring.Node
	for _, address := range addresses {
		if node := d.upNodes[address]; first == nil {
			first = node
		} else if node != nil && !d.isSameDomain(first, node) {
			return true
		}
	}
	return false
}

func (d witnessDomains) countNodes(addresses []string) (count int) {
	for _, address := range addresses {
		if d.upNodes[address] != nil {
			count++
		}
	}
	return count
}

// exceedsFaultTolerance is false if the store must serve without the nodes at addresses: they are fewer than
// replicaCount, or in one domain.
func (d witnessDomains) exceedsFaultTolerance(addresses []string) bool {
	return d.countNodes(addresses) >= d.replicaCount && d.spansDomains(addresses)
}
