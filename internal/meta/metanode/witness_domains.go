package metanode

import (
	"slices"

	"photostore/internal/cluster/ring"
)

// witnessDomains separates the copies of a witness, so that a group can restart while one failure domain is silent.
// A domain is a rack if the nodes that take writes are in several, else a host if they are on several, else a node.
type witnessDomains struct {
	// upNodes holds the nodes that can store a witness, by address.
	upNodes      map[string]*ring.Node
	isSameDomain func(a, b *ring.Node) bool
}

func newWitnessDomains(placementMap *ring.Map) witnessDomains {
	domains := witnessDomains{upNodes: map[string]*ring.Node{}}
	var writableNodes []*ring.Node
	for node := range placementMap.Nodes() {
		if canStoreWitness(node.State) && !node.Health.IsDown {
			domains.upNodes[node.Address] = node
		}
		if node.IsMember() && node.CanStore() && !node.Health.IsSlow {
			writableNodes = append(writableNodes, node)
		}
	}
	for _, isSameDomain := range []func(a, b *ring.Node) bool{
		func(a, b *ring.Node) bool { return a.GetRackKey() == b.GetRackKey() },
		func(a, b *ring.Node) bool { return a.GetHostKey() == b.GetHostKey() },
		func(a, b *ring.Node) bool { return a.ID == b.ID },
	} {
		domains.isSameDomain = isSameDomain
		isElsewhere := func(node *ring.Node) bool { return !isSameDomain(node, writableNodes[0]) }
		if slices.ContainsFunc(writableNodes, isElsewhere) {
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

// countDomains returns the number of domains in which a node at one of addresses is up, at most witnessCopyCount.
func (d witnessDomains) countDomains(addresses []string) int {
	var distinct []string
	for _, address := range addresses {
		if len(distinct) < witnessCopyCount && d.addsDomain(address, distinct) {
			distinct = append(distinct, address)
		}
	}
	return len(distinct)
}
