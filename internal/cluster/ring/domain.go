package ring

import "photostore/internal/cluster/model"

// The results of CountSharedDomains other than zero.
const (
	sharedRack        = 1
	sharedRackAndHost = 2
)

// DomainKey identifies a rack or a host.
type DomainKey struct {
	rack, host string
	node       model.NodeID
}

// GetHostKey returns the node's host. A node without a host label is a host of its own.
func (n *Node) GetHostKey() DomainKey {
	if n.Host == "" {
		return DomainKey{rack: n.Rack, node: n.ID}
	}
	return DomainKey{rack: n.Rack, host: n.Host}
}

// GetRackKey returns the node's rack. A host without a rack label is a rack of its own.
func (n *Node) GetRackKey() DomainKey {
	if n.Rack == "" {
		return n.GetHostKey()
	}
	return DomainKey{rack: n.Rack}
}

// CountSharedDomains returns 2 for nodes on one host, 1 for other nodes in one rack, and else 0.
func CountSharedDomains(a, b *Node) int {
	switch {
	case a.Rack != b.Rack:
		return 0
	case a.GetHostKey() == b.GetHostKey():
		return sharedRackAndHost
	case a.Rack != "":
		return sharedRack
	}
	return 0
}
