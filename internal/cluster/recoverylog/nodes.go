package recoverylog

import (
	"slices"

	"photostore/internal/cluster/model"
)

// TailID is drawn at random when a tail file is created. A node whose file is lost or damaged gets another one, and
// is then no longer the log node that a NodeSet names.
type TailID uint64

// Node is one member of a NodeSet.
type Node struct {
	Tail TailID       `cbor:"1,keyasint"`
	Disk model.DiskID `cbor:"2,keyasint"`
	// Name and Address are those at the time of the set's creation. They only help to find the node.
	Name    string `cbor:"3,keyasint"`
	Address string `cbor:"4,keyasint"`
	// Domain numbers the node's failure domain within its set. The set's creator chooses the widest level, of zone,
	// rack, host and node, at which the set has three domains.
	Domain int `cbor:"5,keyasint"`
}

// NodeSet names the log nodes. Its quorums depend on the stored set alone, never on which nodes are up.
// The zero value has no nodes, as in a cluster that no data node has joined.
type NodeSet struct {
	Nodes []Node `cbor:"1,keyasint,omitempty"`
	// QuorumSize is the replica count, so that a frame survives the same losses as a blob. In a set that has no
	// further node it is lower by one, unless that is no majority.
	QuorumSize int `cbor:"2,keyasint,omitempty"`
	// IsWide means that a write quorum has two nodes outside any one domain. A cold start then tolerates the loss of
	// a domain and one more node.
	IsWide bool `cbor:"500,keyasint,omitempty"`
	// DomainLevel names the level of Node.Domain for the status.
	DomainLevel string `cbor:"520,keyasint,omitempty"`
}

// NewNodeSet returns the set of nodes. It is wide if it keeps such a write quorum without any domain and any
// other node, as three domains of three nodes do.
func NewNodeSet(nodes []Node, replicaCount int) NodeSet {
	set := NodeSet{Nodes: nodes, QuorumSize: min(replicaCount, max(len(nodes)-1, len(nodes)/2+1))}
	set.IsWide = set.QuorumSize >= 3
	for _, failed := range nodes {
		for _, other := range nodes {
			if !set.IsWriteQuorum(func(node Node) bool { return node.Domain != failed.Domain && node != other }) {
				set.IsWide = false
			}
		}
	}
	return set
}

// Equal compares the quorums too, which a change of the replica count can alter for the same nodes.
func (s NodeSet) Equal(other NodeSet) bool {
	return slices.Equal(s.Nodes, other.Nodes) && s.QuorumSize == other.QuorumSize && s.IsWide == other.IsWide &&
		s.DomainLevel == other.DomainLevel
}

// IsWriteQuorum reports whether the nodes that isSelected selects may store a frame by themselves: QuorumSize
// nodes, in at least two domains if that is more than one node. An empty set has no write quorum.
func (s NodeSet) IsWriteQuorum(isSelected func(Node) bool) bool {
	count, largestDomainCount, countsByDomain := 0, 0, map[int]int{}
	for _, node := range s.Nodes {
		if isSelected(node) {
			countsByDomain[node.Domain]++
			count, largestDomainCount = count+1, max(largestDomainCount, countsByDomain[node.Domain])
		}
	}
	minOutsideCount := min(s.QuorumSize-1, 1)
	if s.IsWide {
		minOutsideCount = 2
	}
	return count >= max(s.QuorumSize, 1) && count-largestDomainCount >= minOutsideCount
}

// IsSealQuorum reports whether the nodes that hasAnswered selects intersect every write quorum.
func (s NodeSet) IsSealQuorum(hasAnswered func(Node) bool) bool {
	return !s.IsWriteQuorum(func(node Node) bool { return !hasAnswered(node) })
}
