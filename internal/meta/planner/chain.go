package planner

import "slices"

// maxChainsPerMember bounds the searches of one plan, so that planning terminates on any input.
const maxChainsPerMember = 16

// moveAlongChains moves vnodes from members above their limit to members below it, through
// intermediate members that each give up as many vnodes as they take. It is the augmenting-path
// step of a flow algorithm, and ends when one of the two sets is empty.
func (l *layout) moveAlongChains(limits []int) {
	for range maxChainsPerMember * len(l.members) {
		chain, slotsByMember := l.findChain(limits)
		if chain == nil {
			return
		}
		first, last := chain[0], chain[len(chain)-1]
		amount := min(l.vnodeCounts[first]-limits[first], limits[last]-l.vnodeCounts[last])
		for hop := range len(chain) - 1 {
			amount = len(l.listMovableSlots(slotsByMember[chain[hop]], chain[hop+1], amount))
		}
		for hop := range len(chain) - 1 {
			slots := l.listMovableSlots(slotsByMember[chain[hop]], chain[hop+1], amount)
			for _, slot := range slots {
				l.setOwner(slot, chain[hop+1])
			}
			amount = len(slots)
		}
	}
}

func (l *layout) listMovableSlots(slots []int, receiver int32, limit int) []int {
	var movable []int
	for _, slot := range slots {
		if len(movable) == limit {
			break
		}
		if l.isAllowed(slot, receiver) {
			movable = append(movable, slot)
		}
	}
	return movable
}

// groupSlotsByMember lists each member's slots without bytes, first those that have not been copied yet.
func (l *layout) groupSlotsByMember() [][]int {
	groups := make([][]int, len(l.members))
	for _, isCopied := range []bool{false, true} {
		for slot, index := range l.slots {
			if l.isCopied[slot] == isCopied && l.getBytes(slot) == 0 {
				groups[index] = append(groups[index], slot)
			}
		}
	}
	return groups
}

// findChain returns a shortest sequence of members from one above its limit to one below it in
// which each can pass a vnode to the next, or nil.
func (l *layout) findChain(limits []int) (chain []int32, slotsByMember [][]int) {
	var queue, receivers, unvisited []int32
	for index := range int32(len(l.members)) {
		switch excess := l.vnodeCounts[index] - limits[index]; {
		case excess > 0:
			queue = append(queue, index)
		case excess < 0:
			receivers = append(receivers, index)
		case !l.isFull(index):
			unvisited = append(unvisited, index)
		}
	}
	if len(queue) == 0 || len(receivers) == 0 {
		return nil, nil
	}
	slotsByMember = l.groupSlotsByMember()
	predecessors := slices.Repeat([]int32{vacant}, len(l.members))
	// blockedDonors holds for each getDomain the last donor that had no slot for it.
	blockedDonors := slices.Clone(predecessors)
	for position := 0; position < len(queue); position++ {
		donor := queue[position]
		canReceive := func(index int32) bool {
			domain := l.getDomain(index)
			if blockedDonors[domain] != donor && len(l.listMovableSlots(slotsByMember[donor], index, 1)) == 0 {
				blockedDonors[domain] = donor
			}
			return blockedDonors[domain] != donor
		}
		if found := slices.IndexFunc(receivers, canReceive); found >= 0 {
			for chain = []int32{receivers[found]}; donor != vacant; donor = predecessors[donor] {
				chain = append(chain, donor)
			}
			slices.Reverse(chain)
			return chain, slotsByMember
		}
		unvisited = slices.DeleteFunc(unvisited, func(index int32) bool {
			if !canReceive(index) {
				return false
			}
			predecessors[index], queue = donor, append(queue, index)
			return true
		})
	}
	return nil, nil
}
