package planner

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// vacant marks a slot without an owner, and a search without a result.
	vacant = -1
	// sampleCount is the number of random receivers that are tried before all members are scanned.
	sampleCount = 16
)

// layoutInput is what a layout places: the ring, or the stripe groups of one code.
type layoutInput struct {
	placementMap *ring.Map
	// partitions is indexed by their IDs, as usage is.
	partitions []*ring.Partition
	// slotRecords is nil for the ring. For stripe groups, it has the record in placementMap of each slot of the layout.
	slotRecords []*ring.Partition
	// usage is nil in a layout if there are too few blobs to balance the bytes.
	usage Usage
}

// layout is a plan under construction. A slot is one vnode: partition*replicaCount + position.
type layout struct {
	layoutInput
	*topology
	// keptOwners has replicaCount of the owners of each partition that has more.
	keptOwners map[model.PartitionID][]ring.Owner
	// slots holds member indexes, or vacant.
	slots []int32
	// isCopied marks the slots whose owner already holds the data, so that a change costs a copy.
	isCopied []bool
	// memberIndexes is indexed by node ID, and is vacant for a node that is no member.
	memberIndexes []int32
	// vnodeCounts is indexed by member.
	vnodeCounts []int
	random      *rand.Rand
}

// newLayout keeps the current owners that are members and respect the failure domains.
func newLayout(input layoutInput, domains *topology) *layout {
	placementMap, slotCount := input.placementMap, len(input.partitions)*domains.replicaCount
	l := &layout{
		topology:    domains,
		layoutInput: input,
		slots:       slices.Repeat([]int32{vacant}, slotCount),
		isCopied:    make([]bool, slotCount),
		vnodeCounts: make([]int, len(domains.members)),
		random:      rand.New(rand.NewPCG(uint64(placementMap.GetEpoch()), uint64(len(domains.members)))),
	}
	l.memberIndexes = slices.Repeat([]int32{vacant}, int(placementMap.GetMaxNodeID())+1)
	for index, candidate := range domains.members {
		l.memberIndexes[candidate.node.ID] = int32(index)
	}
	l.removeSurplusOwners()
	for _, partition := range l.partitions {
		for position, owner := range l.listKeptOwners(partition) {
			if slot, index := l.getFirstSlot(partition.ID)+position, l.findMember(partition, owner); index != vacant {
				l.setOwner(slot, index)
				l.isCopied[slot] = owner.Confirmed != 0 || owner.SubstituteFor != 0 ||
					!placementMap.IsMoving(l.getRecord(slot))
			}
		}
	}
	for _, partition := range l.partitions {
		l.removeConflicts(l.getFirstSlot(partition.ID))
		l.returnToFormerOwners(partition, func(slot int, _ int32) bool { return l.slots[slot] == vacant }, l.setOwner)
		l.cancelBlockedCopies(partition)
	}
	return l
}

// findMember returns the member for which the owner counts, or vacant. A substitute stands for the member that it
// replaces until that one is dead.
func (l *layout) findMember(partition *ring.Partition, owner ring.Owner) int32 {
	index := l.memberIndexes[owner.SubstituteFor]
	if index == vacant || partition.FindOwner(owner.SubstituteFor) != nil {
		return l.memberIndexes[owner.Node]
	}
	return index
}

// listKeptOwners returns at most replicaCount of the partition's owners.
func (l *layout) listKeptOwners(partition *ring.Partition) []ring.Owner {
	if len(partition.Owners) > l.replicaCount {
		return l.keptOwners[partition.ID]
	}
	return partition.Owners
}

func (l *layout) getFirstSlot(partition model.PartitionID) int {
	return int(partition) * l.replicaCount
}

// getRecord returns the record that has the slot's holders.
func (l *layout) getRecord(slot int) *ring.Partition {
	if l.slotRecords != nil {
		return l.slotRecords[slot]
	}
	return l.partitions[slot/l.replicaCount]
}

func (l *layout) getBytes(slot int) int64 {
	return l.usage.GetBytes(model.PartitionID(slot / l.replicaCount))
}

func (l *layout) getSurplus(index int32) float64 {
	return float64(l.vnodeCounts[index]) - l.members[index].target
}

func (l *layout) setOwner(slot int, index int32) {
	if previous := l.slots[slot]; previous != vacant {
		l.vnodeCounts[previous]--
	}
	if index != vacant {
		l.vnodeCounts[index]++
	}
	l.slots[slot], l.isCopied[slot] = index, false
}

// isAllowed reports whether the member may take the slot, given the partition's other owners.
func (l *layout) isAllowed(slot int, index int32) bool {
	candidate := &l.members[index].domains
	first := slot - slot%l.replicaCount
	ownerCounts := [ring.LevelCount]int{}
	for position, other := range l.slots[first : first+l.replicaCount] {
		if first+position == slot || other == vacant {
			continue
		}
		domains := &l.members[other].domains
		for level := 0; level < len(domains) && domains[level] == candidate[level]; level++ {
			if ownerCounts[level]++; ownerCounts[level] >= l.ownerLimits[level] {
				return false
			}
		}
	}
	return l.coveredLevel == ring.LevelCount || ownerCounts[l.coveredLevel] == 0 || l.canShareDomain(slot)
}

// canShareDomain reports whether the partition's other slots can give an owner to every domain of coveredLevel.
func (l *layout) canShareDomain(slot int) bool {
	first, vacancyCount, occupied := slot-slot%l.replicaCount, 0, uint(0)
	for position, other := range l.slots[first : first+l.replicaCount] {
		switch {
		case first+position == slot:
		case other == vacant:
			vacancyCount++
		default:
			occupied |= 1 << l.members[other].domains[l.coveredLevel]
		}
	}
	return bits.OnesCount(occupied)+vacancyCount >= l.domainCounts[l.coveredLevel]
}

// removeConflicts vacates slots of one partition until it respects the limits: first those that are not copied yet,
// and then that of the fullest owner.
func (l *layout) removeConflicts(firstSlot int) {
	for {
		worst := vacant
		for slot := firstSlot; slot < firstSlot+l.replicaCount; slot++ {
			index := l.slots[slot]
			if index == vacant || l.isAllowed(slot, index) {
				continue
			}
			if worst == vacant || (l.isCopied[worst] && !l.isCopied[slot]) ||
				(l.isCopied[worst] == l.isCopied[slot] && l.getSurplus(index) > l.getSurplus(l.slots[worst])) {
				worst = slot
			}
		}
		if worst == vacant {
			return
		}
		l.setOwner(worst, vacant)
	}
}

// returnToFormerOwners gives a former owner that is a member again, as when a zone returns during its repair, a slot
// for which shouldReturn holds. That owner still has the blobs. assign is setOwner, or a function that calls it.
func (l *layout) returnToFormerOwners(
	partition *ring.Partition, shouldReturn func(slot int, index int32) bool, assign func(slot int, index int32),
) {
	for _, id := range partition.FormerOwners {
		index := l.memberIndexes[id]
		if index == vacant || !l.members[index].node.CanStore() {
			continue
		}
		for position := range l.replicaCount {
			slot := l.getFirstSlot(partition.ID) + position
			hasBlobs := slices.Contains(l.getRecord(slot).FormerOwners, id)
			if hasBlobs && !l.isCopied[slot] && shouldReturn(slot, index) && l.isAllowed(slot, index) {
				assign(slot, index)
				l.isCopied[slot] = true
			}
		}
	}
}

// cancelBlockedCopies takes a moving partition from each receiver that is full, unless the domains allow no other
// member. The slot returns to a former owner, which has most of the blobs, or else becomes vacant.
func (l *layout) cancelBlockedCopies(partition *ring.Partition) {
	for position := range l.replicaCount {
		slot := l.getFirstSlot(partition.ID) + position
		if l.slots[slot] == vacant || l.isCopied[slot] || !l.isFull(l.slots[slot]) {
			continue
		}
		for index := range int32(len(l.members)) {
			if node := l.members[index].node; node.CanStore() && l.isAllowed(slot, index) {
				l.setOwner(slot, vacant)
				if slices.Contains(l.getRecord(slot).FormerOwners, node.ID) {
					l.setOwner(slot, index)
					l.isCopied[slot] = true
					break
				}
			}
		}
	}
}

func (l *layout) isFull(index int32) bool { return l.members[index].node.Health.IsFull }

// listBounds returns each member's target rounded down and rounded up. A full member gets no more vnodes than
// it has, and the others divide the rest.
func (l *layout) listBounds() (lower, upper []int) {
	targets, limits := make([]float64, len(l.members)), slices.Repeat([]float64{math.Inf(1)}, len(l.members))
	for index, count := range l.vnodeCounts {
		if l.isFull(int32(index)) {
			limits[index] = float64(count)
		}
	}
	l.root.distribute(float64(len(l.slots)), float64(len(l.slots)/l.replicaCount), limits, targets)
	for _, target := range targets {
		lower = append(lower, int(math.Floor(target+roundingTolerance)))
		upper = append(upper, int(math.Ceil(target-roundingTolerance)))
	}
	return lower, upper
}

// balanceVnodes fills the vacancies and brings every member within one vnode of its target, as far as
// the slots without bytes allow.
func (l *layout) balanceVnodes() {
	lower, upper := l.listBounds()
	lacksSlot := func(slot int, index int32) bool {
		return l.getBytes(slot) == 0 && l.vnodeCounts[index] < lower[index]
	}
	for _, partition := range l.partitions {
		l.returnToFormerOwners(partition, lacksSlot, l.setOwner)
	}
	order := slices.DeleteFunc(l.random.Perm(len(l.slots)), func(slot int) bool { return l.getBytes(slot) > 0 })
	vacancies := slices.DeleteFunc(slices.Clone(order), func(slot int) bool { return l.slots[slot] != vacant })
	receivers := l.listReceivers(lower)
	for _, slot := range vacancies {
		index := l.takeReceiver(slot, &receivers, lower)
		if index == vacant {
			index = l.findEmptiest(slot, nil)
		}
		l.setOwner(slot, index)
	}
	for level := range ring.LevelNode {
		l.moveBetweenDomains(vacancies, level, lower)
	}
	// Each pair is a donor's minimum and a receiver's maximum. The first fixes two members per move.
	for _, bounds := range [][2][]int{{upper, lower}, {lower, lower}, {upper, upper}} {
		l.moveDirectly(order, bounds[0], bounds[1])
	}
	l.moveAlongChains(lower)
	l.moveAlongChains(upper)
}

// moveBetweenDomains moves slots to the domains that are below the sum of their members' limits, from those above it.
//
// A domain that needs an owner in nearly every partition gets too few of the randomly filled vacancies. Chains would
// correct that too, but with one search for each vnode, which takes minutes with 3,000 members.
func (l *layout) moveBetweenDomains(slots []int, level ring.Level, limits []int) {
	surpluses := make([]int, l.domainCounts[level])
	getSurplus := func(index int32) *int { return &surpluses[l.members[index].domains[level]] }
	for index, limit := range limits {
		*getSurplus(int32(index)) += l.vnodeCounts[index] - limit
	}
	receivers := slices.DeleteFunc(l.listReceivers(limits), func(index int32) bool { return *getSurplus(index) >= 0 })
	for _, slot := range slots {
		if len(receivers) == 0 {
			return
		}
		position := l.random.IntN(len(receivers))
		donor, receiver := l.slots[slot], receivers[position]
		if *getSurplus(donor) > 0 && l.isAllowed(slot, receiver) {
			l.setOwner(slot, receiver)
			*getSurplus(donor)--
			receivers[position] = receivers[len(receivers)-1]
			receivers = receivers[:len(receivers)-1]
		}
	}
}

// listReceivers returns one entry for each vnode that a member lacks to reach its limit.
func (l *layout) listReceivers(limits []int) []int32 {
	var receivers []int32
	for index, limit := range limits {
		for range limit - l.vnodeCounts[index] {
			receivers = append(receivers, int32(index))
		}
	}
	return receivers
}

// takeReceiver returns a member below its limit that may take the slot, or vacant.
func (l *layout) takeReceiver(slot int, receivers *[]int32, limits []int) int32 {
	for attempt := 0; attempt < sampleCount && len(*receivers) > 0; {
		entries := *receivers
		position := l.random.IntN(len(entries))
		index := entries[position]
		isBelowLimit := l.vnodeCounts[index] < limits[index]
		if isBelowLimit && !l.isAllowed(slot, index) {
			attempt++
			continue
		}
		entries[position] = entries[len(entries)-1]
		*receivers = entries[:len(entries)-1]
		if isBelowLimit {
			return index
		}
	}
	if len(*receivers) == 0 {
		return vacant
	}
	return l.findEmptiest(slot, limits)
}

// findEmptiest returns the member that is furthest below its target among those that may take the
// slot and, unless limits is nil, are below their limit. A full member comes last. It returns vacant if there is none.
func (l *layout) findEmptiest(slot int, limits []int) int32 {
	best, bestSurplus := int32(vacant), math.Inf(1)
	for index := range int32(len(l.members)) {
		if limits != nil && l.vnodeCounts[index] >= limits[index] {
			continue
		}
		surplus := l.getSurplus(index)
		if l.isFull(index) {
			surplus += unavailablePenalty
		}
		if surplus < bestSurplus && l.isAllowed(slot, index) {
			best, bestSurplus = index, surplus
		}
	}
	return best
}

// moveDirectly moves vnodes from members above donorLimits to members below receiverLimits,
// beginning with the vnodes that have not been copied yet.
func (l *layout) moveDirectly(order []int, donorLimits, receiverLimits []int) {
	receivers := l.listReceivers(receiverLimits)
	for _, isCopied := range []bool{false, true} {
		for _, slot := range order {
			if len(receivers) == 0 {
				return
			}
			if donor := l.slots[slot]; l.isCopied[slot] == isCopied && l.vnodeCounts[donor] > donorLimits[donor] {
				if index := l.takeReceiver(slot, &receivers, receiverLimits); index != vacant {
					l.setOwner(slot, index)
				}
			}
		}
	}
}
