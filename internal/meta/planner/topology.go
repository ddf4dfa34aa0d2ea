package planner

import (
	"cmp"
	"math"
	"slices"

	"photostore/internal/cluster/ring"
)

// member is a node that takes part in a plan.
type member struct {
	node *ring.Node
	// domains holds the index of the member's domain among those of each level. Unlike a ring.DomainPath it is a
	// path in a tree: members that share a domain share all wider ones.
	domains [ring.LevelCount]int32
	// target is the member's ideal vnode count.
	target float64
}

// domain is a zone, a rack, a host or a single member in the tree of failure domains.
type domain struct {
	children []*domain
	// memberIndex is set in a leaf, which has no children.
	memberIndex int
	weight      float64
	// ownerLimit is the largest number of one partition's owners that the domain may contain.
	ownerLimit int
	// needsOwner means that the domain contains at least one owner of every partition.
	needsOwner bool
}

// topology arranges the members into a tree of failure domains.
type topology struct {
	root    *domain
	members []member
	// levels has the domains of each level.
	levels [ring.LevelCount][]*domain
	// replicaCount is the number of owners that each partition gets.
	replicaCount int
	// ownerLimits holds for each level the most owners of a partition in one domain. That is 1 where N domains
	// exist, and otherwise the smallest number with which a partition still has N owners. newSlotTopology may
	// raise it.
	ownerLimits  [ring.LevelCount]int
	domainCounts ring.DomainCounts
	// coveredLevel is the level whose domains have needsOwner set, or ring.LevelCount.
	coveredLevel ring.Level
	// isSingleHost means that all members are on one host. Its copies cannot be separated by host.
	isSingleHost bool
}

// resolveHostConflicts moves the nodes of each host into the zone and rack that most of them state, so that a host is
// one domain even if its nodes differ in those labels. It returns paths instead if equal host names are probably
// separate machines: if most names have such a conflict, or if the owners would be in fewer zones or racks. A single
// node that differs from two or more on its host is mislabelled, and its own zone and rack do not count for that.
func resolveHostConflicts(paths []ring.DomainPath, replicaCount int) []ring.DomainPath {
	indexesByHost := map[ring.DomainID][]int{}
	for index, path := range paths {
		indexesByHost[path[ring.LevelHost]] = append(indexesByHost[path[ring.LevelHost]], index)
	}
	resolved, labelled, conflictCount := slices.Clone(paths), slices.Clone(paths), 0
	for _, indexes := range indexesByHost {
		hostPath, agreeingCount := ring.FindMostCommonRack(paths, indexes)
		if agreeingCount == len(indexes) {
			continue
		}
		conflictCount++
		for _, index := range indexes {
			copy(resolved[index][:ring.LevelHost], hostPath[:])
			if agreeingCount > 1 && agreeingCount == len(indexes)-1 {
				labelled[index] = resolved[index]
			}
		}
	}
	if conflictCount == 0 || 2*conflictCount > len(indexesByHost) {
		return paths
	}
	labelledCounts, resolvedCounts := ring.CountDomains(labelled), ring.CountDomains(resolved)
	for level := range ring.LevelHost {
		if resolvedCounts[level] < min(labelledCounts[level], replicaCount) {
			return paths
		}
	}
	return resolved
}

// newReplicaTopology is newTopology for replicas. Since any one copy suffices, each of the widest domains gets one if
// there are enough. The limits alone would allow four copies in two of three zones.
func newReplicaTopology(placementMap *ring.Map, nodes []*ring.Node, replicaCount int) *topology {
	result := newTopology(placementMap, nodes, replicaCount)
	level, widest := ring.LevelZone, result.root.children
	for len(widest) == 1 {
		level, widest = level+1, widest[0].children
	}
	if len(widest) > 0 && len(widest) < replicaCount {
		result.coveredLevel = level
		for _, covered := range widest {
			covered.needsOwner = true
		}
	}
	return result
}

// newTopology arranges nodes of placementMap. A node gets several owners of one partition only if there are fewer nodes
// than replicaCount, which only the slots of a stripe group allow.
func newTopology(placementMap *ring.Map, nodes []*ring.Node, replicaCount int) *topology {
	result := &topology{root: &domain{ownerLimit: replicaCount}, members: make([]member, len(nodes))}
	result.replicaCount, result.coveredLevel, result.isSingleHost = replicaCount, ring.LevelCount, true
	paths := make([]ring.DomainPath, len(nodes))
	for index, node := range nodes {
		paths[index] = placementMap.GetDomainPath(node.ID)
		result.isSingleHost = result.isSingleHost && paths[index][ring.LevelHost] == paths[0][ring.LevelHost]
	}
	type childKey struct {
		parent *domain
		id     ring.DomainID
	}
	levels := &result.levels
	indexes := map[childKey]int32{}
	for index, path := range resolveHostConflicts(paths, replicaCount) {
		current := result.root
		for level, id := range path {
			key := childKey{current, id}
			if _, exists := indexes[key]; !exists {
				child := &domain{}
				indexes[key] = int32(len(levels[level]))
				levels[level], current.children = append(levels[level], child), append(current.children, child)
			}
			result.members[index].domains[level], current = indexes[key], levels[level][indexes[key]]
		}
		result.members[index].node = nodes[index]
		*current = domain{memberIndex: index, weight: float64(nodes[index].Weight)}
	}
	for level, domains := range slices.Backward(levels[:]) {
		result.domainCounts[level] = len(domains)
		for _, parent := range domains {
			for _, child := range parent.children {
				parent.weight += child.weight
			}
		}
	}
	result.setOwnerLimits(ring.DomainCounts{})
	return result
}

// setOwnerLimits gives each level, from the narrowest on, the smallest limit that is at least its entry in minLimits.
func (t *topology) setOwnerLimits(minLimits ring.DomainCounts) {
	for level, domains := range slices.Backward(t.levels[:]) {
		t.ownerLimits[level] = limitDomains(domains, t.replicaCount, minLimits[level])
	}
}

// setTargets divides partitionCount partitions among the members.
func (t *topology) setTargets(partitionCount int) {
	targets, limits := make([]float64, len(t.members)), slices.Repeat([]float64{math.Inf(1)}, len(t.members))
	t.root.distribute(float64(partitionCount*t.replicaCount), float64(partitionCount), limits, targets)
	for index, target := range targets {
		t.members[index].target = target
	}
}

// countMinDomains returns the fewest domains that a partition's owners occupy.
func (t *topology) countMinDomains() (counts ring.DomainCounts) {
	for level, limit := range t.ownerLimits {
		counts[level] = (t.replicaCount + limit - 1) / limit
	}
	for level := t.coveredLevel; level < ring.LevelCount; level++ {
		counts[level] = max(counts[level], t.domainCounts[t.coveredLevel])
	}
	if t.isSingleHost {
		counts[ring.LevelHost] = 1
	}
	return counts
}

// getDomain returns equal values for members that may take the same slots of a donor: the member's domain at the
// widest level at which no two owners of a partition share one, or else the member itself.
func (t *topology) getDomain(index int32) int {
	if level := slices.Index(t.ownerLimits[:], 1); level >= 0 {
		return int(t.members[index].domains[level])
	}
	return int(index)
}

// limitDomains sets the owner limits of one level of the tree from the level below, and returns the smallest uniform
// limit from minLimit on that leaves room for replicaCount owners.
func limitDomains(level []*domain, replicaCount, minLimit int) int {
	for _, parent := range level {
		if parent.ownerLimit = 0; parent.children == nil {
			parent.ownerLimit = replicaCount
		}
		for _, child := range parent.children {
			parent.ownerLimit += child.ownerLimit
		}
	}
	limit := max(minLimit, 1) - 1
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
// A child whose part is outside its bounds gets the bound, and the others divide the rest.
func (d *domain) distribute(amount, replicaSize float64, limits, shares []float64) {
	if d.children == nil {
		shares[d.memberIndex] = amount
	}
	for remaining := d.children; len(remaining) > 0; {
		totalWeight := 0.0
		for _, child := range remaining {
			totalWeight += child.weight
		}
		amountPerWeight, totalExcess := amount/totalWeight, 0.0
		parts, excesses := make([]float64, len(remaining)), make([]float64, len(remaining))
		for index, child := range remaining {
			if parts[index] = child.weight * amountPerWeight; child.needsOwner {
				parts[index] = max(parts[index], replicaSize)
			}
			parts[index] = min(parts[index], child.computeCapacity(replicaSize, limits))
			// The conversion prevents a fused operation, whose result would not be zero for a part within its bounds.
			excesses[index] = float64(child.weight*amountPerWeight) - parts[index]
			totalExcess += excesses[index]
		}
		// Only the bounds on the side of totalExcess are final: the other children's parts still move towards it.
		var undecided []*domain
		for index, child := range remaining {
			if totalExcess == 0 || cmp.Compare(excesses[index], 0) == cmp.Compare(totalExcess, 0) {
				child.distribute(parts[index], replicaSize, limits, shares)
				amount -= parts[index]
			} else {
				undecided = append(undecided, child)
			}
		}
		remaining = undecided
	}
}

// roundingTolerance keeps a target that is an integer but for rounding errors from being widened.
const roundingTolerance = 1e-6
