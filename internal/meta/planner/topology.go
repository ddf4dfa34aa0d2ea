package planner

import (
	"math"
	"slices"

	"photostore/internal/cluster/ring"
)

// member is a node that takes part in a plan. rack and host are indexes of failure domains.
type member struct {
	node       *ring.Node
	rack, host int
	// target is the member's ideal vnode count.
	target float64
}

// domain is a rack, a host or a single member in the tree of failure domains.
type domain struct {
	children []*domain
	// memberIndex is set in a leaf, which has no children.
	memberIndex int
	weight      float64
	// ownerLimit is the largest number of one partition's owners that the domain may contain.
	ownerLimit int
}

// topology arranges the members into racks and hosts. A host without a rack label is a rack of its
// own. rackLimit and hostLimit are 1 where N such domains exist, and otherwise the smallest number
// of owners per domain with which a partition still has N owners.
type topology struct {
	root                 *domain
	members              []member
	rackLimit, hostLimit int
	rackCount, hostCount int
	// isSingleHost means that all members are on one host. Its copies cannot be separated by host.
	isSingleHost bool
}

// assignRacks gives each host the first rack label among its nodes, so that a host is one domain even if
// its nodes differ in that label.
func assignRacks(nodes []*ring.Node) map[ring.DomainKey]ring.DomainKey {
	racksByHost := map[ring.DomainKey]ring.DomainKey{}
	for _, node := range slices.Backward(nodes) {
		if _, exists := racksByHost[node.GetHostKey()]; !exists || node.Rack != "" {
			racksByHost[node.GetHostKey()] = node.GetRackKey()
		}
	}
	return racksByHost
}

// areHostNamesLocalToRacks reports whether equal host names with different rack labels are separate machines for
// the plan. They are if most names have several labels, or if racksByHost would spread the owners over fewer racks.
func areHostNamesLocalToRacks(
	nodes []*ring.Node, racksByHost map[ring.DomainKey]ring.DomainKey, replicaCount int,
) bool {
	conflictingHosts, racks := map[ring.DomainKey]bool{}, map[ring.DomainKey]bool{}
	for _, rack := range racksByHost {
		racks[rack] = true
	}
	mergedRackCount := len(racks)
	for _, node := range nodes {
		if node.Rack != "" && node.GetRackKey() != racksByHost[node.GetHostKey()] {
			conflictingHosts[node.GetHostKey()], racks[node.GetRackKey()] = true, true
		}
	}
	return 2*len(conflictingHosts) > len(racksByHost) || mergedRackCount < min(len(racks), replicaCount)
}

// newTopology needs at least replicaCount nodes.
func newTopology(nodes []*ring.Node, partitionCount, replicaCount int) *topology {
	root := &domain{ownerLimit: replicaCount}
	result := &topology{root: root, members: make([]member, len(nodes))}
	var hosts []*domain
	racksByHost := assignRacks(nodes)
	result.isSingleHost = len(racksByHost) == 1
	followsRackLabels := areHostNamesLocalToRacks(nodes, racksByHost, replicaCount)
	rackIndexes, hostIndexes := map[ring.DomainKey]int{}, map[[2]ring.DomainKey]int{}
	for index, node := range nodes {
		rackKey := racksByHost[node.GetHostKey()]
		if followsRackLabels && node.Rack != "" {
			rackKey = node.GetRackKey()
		}
		rack, exists := rackIndexes[rackKey]
		if !exists {
			rack = len(root.children)
			rackIndexes[rackKey] = rack
			root.children = append(root.children, &domain{})
		}
		hostKey := [2]ring.DomainKey{rackKey, node.GetHostKey()}
		host, exists := hostIndexes[hostKey]
		if !exists {
			host = len(hosts)
			hostIndexes[hostKey] = host
			hosts = append(hosts, &domain{})
			root.children[rack].children = append(root.children[rack].children, hosts[host])
		}
		result.members[index] = member{node: node, rack: rack, host: host}
		hosts[host].children = append(hosts[host].children,
			&domain{memberIndex: index, weight: float64(node.Weight), ownerLimit: 1})
	}
	result.hostLimit, result.hostCount = limitDomains(hosts, replicaCount), len(hosts)
	result.rackLimit, result.rackCount = limitDomains(root.children, replicaCount), len(root.children)
	targets, limits := make([]float64, len(nodes)), slices.Repeat([]float64{math.Inf(1)}, len(nodes))
	root.distribute(float64(partitionCount*replicaCount), float64(partitionCount), limits, targets)
	for index, target := range targets {
		result.members[index].target = target
	}
	return result
}

// limitDomains sets the weights and owner limits of one level of the tree from the level below,
// and returns the smallest uniform limit that leaves room for replicaCount owners.
func limitDomains(level []*domain, replicaCount int) int {
	for _, parent := range level {
		for _, child := range parent.children {
			parent.weight += child.weight
			parent.ownerLimit += child.ownerLimit
		}
	}
	limit := 0
	for ownerCount := 0; ownerCount < replicaCount; {
		limit++
		ownerCount = 0
		for _, parent := range level {
			ownerCount += min(limit, parent.ownerLimit)
		}
	}
	for _, parent := range level {
		parent.ownerLimit = min(limit, parent.ownerLimit)
	}
	return limit
}

// computeCapacity returns the most that the domain can hold. replicaSize is the size of one replica of
// everything, in vnodes or in bytes, and limits has the most that each member can hold.
func (d *domain) computeCapacity(replicaSize float64, limits []float64) (capacity float64) {
	if d.children == nil {
		capacity = limits[d.memberIndex]
	}
	for _, child := range d.children {
		capacity += child.computeCapacity(replicaSize, limits)
	}
	return min(capacity, float64(d.ownerLimit)*replicaSize)
}

// distribute divides amount among the children by weight, and stores the members' parts in shares.
// A child whose part exceeds its capacity is capped, and the others divide the excess.
func (d *domain) distribute(amount, replicaSize float64, limits, shares []float64) {
	if d.children == nil {
		shares[d.memberIndex] = amount
	}
	for remaining := d.children; len(remaining) > 0; {
		totalWeight := 0.0
		for _, child := range remaining {
			totalWeight += child.weight
		}
		amountPerWeight := amount / totalWeight
		var uncapped []*domain
		for _, child := range remaining {
			if capacity := child.computeCapacity(replicaSize, limits); child.weight*amountPerWeight > capacity {
				child.distribute(capacity, replicaSize, limits, shares)
				amount -= capacity
			} else {
				uncapped = append(uncapped, child)
			}
		}
		if len(uncapped) == len(remaining) {
			for _, child := range uncapped {
				child.distribute(child.weight*amountPerWeight, replicaSize, limits, shares)
			}
			return
		}
		remaining = uncapped
	}
}

// roundingTolerance keeps a target that is an integer but for rounding errors from being widened.
const roundingTolerance = 1e-6
