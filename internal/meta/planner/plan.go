// Package planner computes which nodes should own each partition. It performs no I/O, and equal
// inputs give equal plans.
//
// A plan starts from the current owners and changes as few as it can, so that every partition
// respects the failure domains and every member is near its share:
//
//  1. Owners that left, or that exceed a domain's limit or the replica count, are removed. So are full receivers.
//  2. If there are enough blobs, a byteBalancer assigns the partitions that hold any. The further steps
//     then apply only to the empty partitions. They bring each member within one vnode of its target.
//  3. Each vacancy goes to a random member below its target. Randomness gives every node many
//     different peers, so that all of them share in its repair.
//  4. Vnodes move directly from members above their target to members below it.
//  5. Where the domains forbid every direct move, vnodes move along a chain of members.
package planner

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// Plan is the intended owners of every partition. It is immutable.
type Plan struct {
	replicaCount int
	// owners has replicaCount entries for each partition.
	owners []model.NodeID
	// targets is indexed by node ID.
	targets  []float64
	topology *topology
	// residuals has each member's planned deviation from its share of totalBytes. Both are zero if
	// there were too few blobs.
	residuals  []float64
	totalBytes int64
	// FailureDomain is the widest level at which a partition's owners occupy more than one domain, or the node.
	// FailureDomainCount is the number of the members' domains at that level.
	FailureDomain      ring.Level
	FailureDomainCount int
	// MinDomainCounts are the fewest domains that a partition's owners occupy, before and after an increase of N.
	MinDomainCounts ring.DomainCounts
}

// GetOwners returns the intended owners of a partition.
func (p *Plan) GetOwners(partition model.PartitionID) []model.NodeID {
	return p.owners[int(partition)*p.replicaCount:][:p.replicaCount]
}

// GetTarget returns the node's ideal vnode count, which is zero unless it is a member.
func (p *Plan) GetTarget(node model.NodeID) float64 {
	if int(node) >= len(p.targets) {
		return 0
	}
	return p.targets[node]
}

// ListMembers returns the nodes among which a plan divides the ring. Retiring nodes are included
// only if failures have left fewer than N others.
func ListMembers(placementMap *ring.Map) []*ring.Node {
	var members, retiring []*ring.Node
	for node := range placementMap.Nodes() {
		if node.IsMember() {
			members = append(members, node)
		} else if node.State == ring.NodeRetiring && !node.Health.IsDead {
			retiring = append(retiring, node)
		}
	}
	shortage := max(0, placementMap.GetReplicaCount()-len(members))
	return append(members, retiring[:min(shortage, len(retiring))]...)
}

// countPlannedOwners returns the target of the replica count, or less if failures have left too few nodes for an
// increase. Repairs and writes must then go on with N.
func countPlannedOwners(placementMap *ring.Map, nodes []*ring.Node) int {
	return min(placementMap.GetTargetReplicaCount(), len(nodes))
}

// ComputePlan returns the plan for the map, or nil if it has fewer than N members.
func ComputePlan(placementMap *ring.Map, usage Usage) *Plan {
	nodes := ListMembers(placementMap)
	if len(nodes) < placementMap.GetReplicaCount() {
		return nil
	}
	input := layoutInput{placementMap: placementMap, usage: usage}
	input.partitions = make([]*ring.Partition, 0, placementMap.GetPartitionCount())
	input.partitions = slices.AppendSeq(input.partitions, placementMap.Partitions())
	plan := computeLayout(input, newReplicaTopology(placementMap, nodes, countPlannedOwners(placementMap, nodes)))
	plan.describeDomains(placementMap, nodes)
	return plan
}

// computeLayout gives each partition of input its owners among the members of domains.
func computeLayout(input layoutInput, domains *topology) *Plan {
	totalBytes, hasEnoughBlobs := input.usage.measure(domains.replicaCount, len(domains.members))
	if !hasEnoughBlobs {
		input.usage = nil
	}
	domains.setTargets(len(input.partitions))
	builder := newLayout(input, domains)
	plan := &Plan{
		replicaCount: domains.replicaCount,
		owners:       make([]model.NodeID, len(builder.slots)),
		targets:      make([]float64, input.placementMap.GetMaxNodeID()+1),
		topology:     builder.topology,
	}
	if hasEnoughBlobs {
		plan.residuals, plan.totalBytes = builder.balanceBytes(totalBytes), totalBytes
	}
	builder.balanceVnodes()
	for slot, index := range builder.slots {
		plan.owners[slot] = domains.members[index].node.ID
	}
	for _, planned := range builder.members {
		plan.targets[planned.node.ID] = planned.target
	}
	return plan
}

// describeDomains sets FailureDomain, FailureDomainCount and MinDomainCounts.
func (p *Plan) describeDomains(placementMap *ring.Map, nodes []*ring.Node) {
	p.MinDomainCounts = p.topology.countMinDomains()
	if replicaCount := placementMap.GetReplicaCount(); replicaCount < p.replicaCount {
		for level, count := range newReplicaTopology(placementMap, nodes, replicaCount).countMinDomains() {
			p.MinDomainCounts[level] = min(p.MinDomainCounts[level], count)
		}
	}
	// Without labels each host is a rack of its own, and the operator knows it as a host.
	hasRacks := slices.ContainsFunc(nodes, func(node *ring.Node) bool { return node.Rack != "" })
	for level := range ring.LevelCount {
		p.FailureDomain, p.FailureDomainCount = level, p.topology.domainCounts[level]
		if p.FailureDomainCount > 1 && (level != ring.LevelRack || hasRacks) {
			return
		}
	}
}
