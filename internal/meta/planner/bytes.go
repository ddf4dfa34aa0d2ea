package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// maxPartnerCount bounds the members that are tried in vain for one move.
	maxPartnerCount = 32
	// unavailablePenalty is added to the deviation of a member that is down or full, so that it gets a
	// vacancy only if the domains allow no other.
	unavailablePenalty = 1e6
)

// moveCost orders a donor's slots by what is lost if they move.
type moveCost uint8

const (
	costUncopied moveCost = iota
	costCopied
	// costRepair belongs to a slot that restores a lost copy. Moving it would delay that.
	costRepair
)

// byteBalancer assigns the slots of the partitions that hold blobs, so that the members' bytes are even.
//
// Only a member beyond MaxDeviation starts moves, which end when it is within targetDeviation. Its partner
// is the member that deviates most in the other direction. Every move lowers the larger deviation of the two,
// so the search ends. Where the domains forbid a direct move, the surplus passes through other members.
//
// Slots are drawn regardless of their size. A receiver therefore gets the fleet's mix of small and large,
// old and new blobs, and with it an average load.
type byteBalancer struct {
	*layout
	// isRepair is indexed by slot.
	isRepair []bool
	// balances and slotsByCost are indexed by member.
	balances    []NodeBalance
	slotsByCost [][costRepair + 1][]int
	// ranking has the members in ascending order of deviation.
	ranking []int32
	// blockedDomains holds for each donor the members that can take none of its slots, one for each getDomain.
	blockedDomains []map[int]int32
	// zoneSurpluses holds the bytes by which each zone exceeds the sum of its members' shares.
	zoneSurpluses []float64
}

// balanceBytes returns the deviation that remains for each member.
func (l *layout) balanceBytes(totalBytes int64) (residuals []float64) {
	b := &byteBalancer{
		layout:         l,
		isRepair:       make([]bool, len(l.slots)),
		balances:       make([]NodeBalance, len(l.members)),
		slotsByCost:    make([][costRepair + 1][]int, len(l.members)),
		blockedDomains: make([]map[int]int32, len(l.members)),
		zoneSurpluses:  make([]float64, l.domainCounts[ring.LevelZone]),
	}
	for _, partition := range l.partitions {
		b.markRepairs(partition)
	}
	for slot, owner := range l.slots {
		if owner != vacant {
			b.balances[owner].Bytes += l.getBytes(slot)
		}
	}
	l.assignShares(l.placementMap, totalBytes, b.balances)
	lacksSlot := func(slot int, index int32) bool {
		return b.balances[index].getDeviation(l.getBytes(slot)) < -targetDeviation
	}
	for _, partition := range l.partitions {
		l.returnToFormerOwners(partition, lacksSlot, b.assignSlot)
	}
	var vacancies []int
	for _, slot := range l.random.Perm(len(l.slots)) {
		switch {
		case l.getBytes(slot) == 0:
		case l.slots[slot] == vacant:
			vacancies = append(vacancies, slot)
		default:
			b.recordSlot(slot)
		}
	}
	b.fillVacancies(vacancies)
	l.assignShares(l.placementMap, totalBytes, b.balances)
	b.correctDeviations()
	for _, balance := range b.balances {
		residuals = append(residuals, math.Abs(balance.getDeviation(0)))
	}
	return residuals
}

// markRepairs marks the slots whose owner has failed, or is still copying in place of a failed one.
func (b *byteBalancer) markRepairs(partition *ring.Partition) {
	needsRepair := func(id model.NodeID) bool { return id != 0 && b.placementMap.GetNode(id).NeedsRepair() }
	for position, owner := range b.listKeptOwners(partition) {
		slot := b.getFirstSlot(partition.ID) + position
		b.isRepair[slot] = needsRepair(owner.Node) ||
			(owner.Confirmed == 0 && slices.ContainsFunc(b.getRecord(slot).FormerOwners, needsRepair))
	}
}

func (b *byteBalancer) assignSlot(slot int, index int32) {
	if previous := b.slots[slot]; previous != vacant {
		b.balances[previous].Bytes -= b.getBytes(slot)
	}
	b.balances[index].Bytes += b.getBytes(slot)
	b.setOwner(slot, index)
}

// recordSlot adds the slot to its owner's slotsByCost.
func (b *byteBalancer) recordSlot(slot int) {
	owner, cost := b.slots[slot], costUncopied
	if b.isRepair[slot] {
		cost = costRepair
	} else if b.isCopied[slot] {
		cost = costCopied
	}
	b.slotsByCost[owner][cost] = append(b.slotsByCost[owner][cost], slot)
}

// fillVacancies gives each slot to the emptiest member. A repair goes instead to the member with the least
// to repair among those that have room. Otherwise a new disk would take all of it, and need days, not an hour.
func (b *byteBalancer) fillVacancies(vacancies []int) {
	repairBytes := make([]int64, len(b.members))
	for index := range repairBytes {
		for _, slot := range b.slotsByCost[index][costRepair] {
			repairBytes[index] += b.getBytes(slot)
		}
	}
	for _, slot := range vacancies {
		size := b.getBytes(slot)
		best, bestLoad, bestDeviation := int32(vacant), int64(0), 0.0
		for index := range int32(len(b.members)) {
			load, deviation := int64(math.MaxInt64), b.balances[index].getDeviation(size)
			// While new disks fill, all others are above their share. Only the repair's part of that counts.
			repairSurplus := min(deviation, float64(repairBytes[index]+size)/b.balances[index].ShareBytes)
			if !b.members[index].node.CanStore() {
				deviation += unavailablePenalty
			} else if b.isRepair[slot] && repairSurplus <= MaxDeviation-targetDeviation {
				load = repairBytes[index]
			}
			isBetter := best == vacant || load < bestLoad || (load == bestLoad && deviation < bestDeviation)
			if isBetter && b.isAllowed(slot, index) {
				best, bestLoad, bestDeviation = index, load, deviation
			}
		}
		b.assignSlot(slot, best)
		b.recordSlot(slot)
		if b.isRepair[slot] {
			repairBytes[best] += size
		}
	}
}

func (b *byteBalancer) getDeviation(index int32) float64 { return b.balances[index].getDeviation(0) }

func (b *byteBalancer) compareMembers(left, right int32) int {
	return cmp.Or(cmp.Compare(b.getDeviation(left), b.getDeviation(right)), cmp.Compare(left, right))
}

// correctDeviations returns when no member beyond MaxDeviation has a move, so a further plan moves nothing.
func (b *byteBalancer) correctDeviations() {
	for index := range int32(len(b.members)) {
		b.ranking, b.blockedDomains[index] = append(b.ranking, index), map[int]int32{}
		b.zoneSurpluses[b.getZone(index)] += float64(b.balances[index].Bytes) - b.balances[index].ShareBytes
	}
	slices.SortFunc(b.ranking, b.compareMembers)
	for hasMoved := true; hasMoved; {
		hasMoved = false
		deviating := slices.DeleteFunc(slices.Clone(b.ranking),
			func(index int32) bool { return math.Abs(b.getDeviation(index)) <= MaxDeviation })
		for len(deviating) > 0 {
			position, worst := 0, 0.0
			for candidate, index := range deviating {
				if deviation := math.Abs(b.getDeviation(index)); deviation > worst {
					position, worst = candidate, deviation
				}
			}
			if worst <= targetDeviation {
				break
			}
			index := deviating[position]
			if b.moveOneSlot(index, b.keepsZonesEven) || b.moveOneSlot(index, b.crossesZones) {
				hasMoved = true
			} else {
				deviating = slices.Delete(deviating, position, position+1)
			}
		}
	}
}

func (b *byteBalancer) getZone(index int32) int32 { return b.members[index].domains[ring.LevelZone] }

// keepsZonesEven selects the moves that are tried first. One within a zone sends no byte between zones. And a zone
// that needs an owner in nearly every partition could hardly regain a slot that it had given to another.
func (b *byteBalancer) keepsZonesEven(donor, receiver int32) bool {
	from, to := b.getZone(donor), b.getZone(receiver)
	return from == to || (b.zoneSurpluses[from] > 0 && b.zoneSurpluses[to] < 0)
}

func (b *byteBalancer) crossesZones(donor, receiver int32) bool {
	return b.getZone(donor) != b.getZone(receiver)
}

// moveOneSlot reports whether it has brought the member closer to its share, by a move that satisfies isEligible.
func (b *byteBalancer) moveOneSlot(index int32, isEligible func(donor, receiver int32) bool) bool {
	isDonor := b.getDeviation(index) > 0
	for rank, partnerCount := 0, 0; partnerCount < maxPartnerCount; rank++ {
		donor, receiver := b.ranking[len(b.ranking)-1-rank], index
		if isDonor {
			donor, receiver = index, b.ranking[rank]
		}
		if donor == receiver {
			break
		}
		if !isEligible(donor, receiver) || b.isBlocked(donor, receiver) {
			continue
		}
		partnerCount++
		if cost, position := b.findSlot(donor, receiver); position != vacant {
			b.moveSlot(donor, cost, position, receiver)
			return true
		}
	}
	return false
}

// isBlocked reports whether the receiver can take none of the donor's slots.
func (b *byteBalancer) isBlocked(donor, receiver int32) bool {
	_, isKnown := b.blockedDomains[donor][b.getDomain(receiver)]
	if isKnown || !b.members[receiver].node.CanStore() {
		return true
	}
	for _, slots := range b.slotsByCost[donor] {
		if slices.ContainsFunc(slots, func(slot int) bool { return b.isAllowed(slot, receiver) }) {
			return false
		}
	}
	b.blockedDomains[donor][b.getDomain(receiver)] = receiver
	return true
}

// findSlot returns the position in slotsByCost of a slot whose move lowers the larger deviation of the
// two members, or vacant. It takes the first that makes neither overshoot, or else the best of a sample.
func (b *byteBalancer) findSlot(donor, receiver int32) (bestCost moveCost, bestPosition int) {
	limit := max(b.getDeviation(donor), -b.getDeviation(receiver)) - roundingTolerance
	bestPosition, bestOvershoot, candidateCount := vacant, limit, 0
	for cost, slots := range b.slotsByCost[donor] {
		start := b.random.IntN(len(slots) + 1)
		for offset := range slots {
			position := (start + offset) % len(slots)
			size := b.getBytes(slots[position])
			overshoot := max(-b.balances[donor].getDeviation(-size), b.balances[receiver].getDeviation(size))
			if overshoot >= limit || !b.isAllowed(slots[position], receiver) {
				continue
			}
			if overshoot < bestOvershoot {
				bestCost, bestPosition, bestOvershoot = moveCost(cost), position, overshoot
			}
			if candidateCount++; overshoot <= MaxDeviation-targetDeviation || candidateCount == sampleCount {
				return bestCost, bestPosition
			}
		}
	}
	return bestCost, bestPosition
}

func (b *byteBalancer) moveSlot(donor int32, cost moveCost, position int, receiver int32) {
	for _, index := range []int32{donor, receiver} {
		rank, _ := slices.BinarySearchFunc(b.ranking, index, b.compareMembers)
		b.ranking = slices.Delete(b.ranking, rank, rank+1)
	}
	slots := b.slotsByCost[donor][cost]
	slot := slots[position]
	slots[position], b.slotsByCost[donor][cost] = slots[len(slots)-1], slots[:len(slots)-1]
	b.zoneSurpluses[b.getZone(donor)] -= float64(b.getBytes(slot))
	b.zoneSurpluses[b.getZone(receiver)] += float64(b.getBytes(slot))
	b.assignSlot(slot, receiver)
	b.recordSlot(slot)
	for _, index := range []int32{donor, receiver} {
		rank, _ := slices.BinarySearchFunc(b.ranking, index, b.compareMembers)
		b.ranking = slices.Insert(b.ranking, rank, index)
	}
	for position := range b.replicaCount {
		sibling := slot - slot%b.replicaCount + position
		maps.DeleteFunc(b.blockedDomains[b.slots[sibling]],
			func(_ int, index int32) bool { return b.isAllowed(sibling, index) })
	}
}
