package ring

import "photostore/internal/cluster/model"

// DomainKey identifies a rack or a host.
type DomainKey struct {
	rack, host string
	node       model.NodeID
}

// GetHostKey returns the node's host, whatever its rack. A node without a host label is a host of its own.
func (n *Node) GetHostKey() DomainKey {
	if n.Host == "" {
		return DomainKey{node: n.ID}
	}
	return DomainKey{host: n.Host}
}

// GetRackKey returns the node's rack. A host without a rack label is a rack of its own.
func (n *Node) GetRackKey() DomainKey {
	if n.Rack == "" {
		return n.GetHostKey()
	}
	return DomainKey{rack: n.Rack}
}

func isSameHost(a, b *Node) bool { return a.GetHostKey() == b.GetHostKey() }

// isSameRack takes a node without a rack label to be in the rack of the other nodes on its host.
func isSameRack(a, b *Node) bool {
	if a.Rack == "" || b.Rack == "" {
		return isSameHost(a, b)
	}
	return a.Rack == b.Rack
}

// CountSharedDomains counts one for a common host and one for a common rack.
func CountSharedDomains(a, b *Node) (count int) {
	if isSameHost(a, b) {
		count++
	}
	if isSameRack(a, b) {
		count++
	}
	return count
}
