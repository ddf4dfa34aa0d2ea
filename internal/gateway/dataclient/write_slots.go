package dataclient

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/average"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// slotDuration is the longest wait of a write for its commit.
	slotDuration = 100 * time.Millisecond
	// slotLeadTime lets a write reach its owners within the slot.
	slotLeadTime = 5 * time.Millisecond
	// The groups change after slotsPerRound slots, so that the newest photos, which get most reads, do not have all
	// their replicas on the disks of one commit. A disk may then get two slots in a row.
	slotsPerRound = 2
	// minDrawCount finds two disjoint partitions among six nodes with a probability of 0.9999. With drawsPerNode
	// further draws, the groups of a large cluster have most of its nodes.
	minDrawCount = 192
	drawsPerNode = 4
	// A gateway's writes beyond maxSlotBytes for each open group are limited by the transfer, and so need all disks.
	maxSlotBytes = 16 << 20
	// A write of minCorrectingSize avoids a node that exceeds its weight by maxSlotSurplus. A smaller write corrects
	// little for the further commit that it costs, so it waits for maxSmallWriteSurplus.
	minCorrectingSize    = 1 << 20
	maxSlotSurplus       = maxWriteDeficit / 4
	maxSmallWriteSurplus = maxWriteDeficit * 7 / 8
	// replacementDrawCount finds a partition with the two other owners among six nodes with a probability of 0.94.
	replacementDrawCount = 8
	// requestSmoothing is the reciprocal of an acknowledgement's weight in writeSlots.requestedShare.
	requestSmoothing = 32
)

// writeSlots halves the commits of hard disks that are busy with reads, without a longer wait for the writes.
//
// A commit costs two seeks and two flushes, whatever its size. If each write draws its own partition, every disk
// commits in every interval. So all gateways derive the same groups, which are partitions without a common owner, from
// the wall clock and the map. In each slot they write to half of the groups, whose owners commit at the slot's end.
// Reads go to the other disks meanwhile, and the acknowledged writes share one frame of the recovery log.
//
// For example, six nodes form the groups ABC and DEF. The writes of the first 100 ms go to ABC, and are committed while
// those of the next 100 ms go to DEF. Five nodes form ABC and ADE. Gateways whose clocks differ only lose the gain.
// journal/write-slots.md has the measurements.
type writeSlots struct {
	mutex sync.Mutex
	// requestedShare is the share of the recent acknowledgements that asked for slots.
	requestedShare float64
	// groups belongs to round and epoch.
	groups      []model.PartitionID
	round       int64
	epoch       model.Epoch
	currentSlot int64
	slotBytes   int64
}

// RecordSlotRequest takes wire.PutBlobResponse.NeedsWriteSlots.
func (s *NodeSelector) RecordSlotRequest(needsWriteSlots bool) {
	sample := 0.0
	if needsWriteSlots {
		sample = 1
	}
	s.slots.mutex.Lock()
	defer s.slots.mutex.Unlock()
	s.slots.requestedShare = average.Move(s.slots.requestedShare, sample, 1.0/requestSmoothing)
}

// chooseSlotPartition returns a partition of the current slot and the time until that ends, or nil.
// unixTime is the wall clock at now.
func (s *NodeSelector) chooseSlotPartition(
	now, unixTime time.Duration, placementMap *ring.Map, size uint32,
) (_ *ring.Partition, commitDelay time.Duration) {
	slot := int64((unixTime + slotLeadTime) / slotDuration)
	groups := s.slots.reserveBytes(slot, placementMap, int64(size))
	if len(groups) < 2 {
		return nil, 0
	}
	openCount := int64(len(groups) / 2)
	getOpenGroup := func(index int64) model.PartitionID { return groups[(slot*openCount+index)%int64(len(groups))] }
	partition := placementMap.GetPartition(getOpenGroup(int64(s.random.DrawIndex(int(openCount)))))
	if run := s.run.getPartition(placementMap); run != nil {
		for index := range openCount {
			if getOpenGroup(index) == run.ID {
				partition = run
			}
		}
	}
	if unfit := s.listUnfitOwners(now, placementMap, partition, size); len(unfit) > 0 {
		partition = s.chooseReplacement(now, placementMap, partition, unfit)
	}
	if partition == nil || placementMap.GetWritability(partition) != ring.Writable {
		return nil, 0
	}
	return partition, time.Duration(slot+1)*slotDuration - unixTime
}

// listUnfitOwners returns the owners that are slow, suspect or above their weights.
func (s *NodeSelector) listUnfitOwners(
	now time.Duration, placementMap *ring.Map, partition *ring.Partition, size uint32,
) (unfit []model.NodeID) {
	maxSurplus := int64(maxSlotSurplus)
	if size < minCorrectingSize {
		maxSurplus = maxSmallWriteSurplus
	}
	for _, owner := range partition.Owners {
		health := s.writes.getHealth(owner.Node)
		if health.deficit.byteCount.Load() < -maxSurplus || s.computePenalty(now, health) >= slowOwnerPenalty ||
			s.domains.isSuspect(placementMap, owner.Node) {
			unfit = append(unfit, owner.Node)
		}
	}
	return unfit
}

// chooseReplacement returns a partition with no unfit owner and many other owners of group, or nil. Its write stays in
// the slot, so it shares those owners' commit and the slot's frame.
func (s *NodeSelector) chooseReplacement(
	now time.Duration, placementMap *ring.Map, group *ring.Partition, unfit []model.NodeID,
) (chosen *ring.Partition) {
	mostCommonCount := -1
	for range replacementDrawCount {
		candidate, penalty := s.drawPartition(now, placementMap, unfit)
		if candidate == nil || penalty >= slowOwnerPenalty {
			break
		}
		commonCount := 0
		for _, owner := range candidate.Owners {
			if slices.ContainsFunc(group.Owners, func(other ring.Owner) bool { return other.Node == owner.Node }) {
				commonCount++
			}
		}
		if commonCount > mostCommonCount {
			chosen, mostCommonCount = candidate, commonCount
		}
	}
	return chosen
}

// reserveBytes returns the groups, or nil if the write must not use slot.
func (w *writeSlots) reserveBytes(slot int64, placementMap *ring.Map, size int64) []model.PartitionID {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.requestedShare < 0.5 {
		return nil
	}
	if slot != w.currentSlot {
		w.currentSlot, w.slotBytes = slot, 0
	}
	if round, epoch := slot/slotsPerRound, placementMap.GetEpoch(); round != w.round || epoch != w.epoch {
		w.round, w.epoch, w.groups = round, epoch, drawGroups(placementMap, round)
	}
	if w.slotBytes+size > maxSlotBytes*int64(len(w.groups)/2) {
		return nil
	}
	w.slotBytes += size
	return w.groups
}

// drawGroups returns writable partitions without a common owner. If the cluster is too small for two, the second has
// as few common owners with the first as possible, and not only those. The result depends only on the parameters.
func drawGroups(placementMap *ring.Map, round int64) (groups []model.PartitionID) {
	random := rand.New(rand.NewPCG(uint64(round), 0))
	isTaken := make([]bool, placementMap.GetMaxNodeID()+1)
	var overlapping *ring.Partition
	leastCommonCount := placementMap.GetReplicaCount()
	for range minDrawCount + drawsPerNode*len(isTaken) {
		partition := placementMap.GetPartition(model.PartitionID(random.IntN(placementMap.GetPartitionCount())))
		commonCount := 0
		for _, owner := range partition.Owners {
			if isTaken[owner.Node] {
				commonCount++
			}
		}
		if commonCount >= leastCommonCount || placementMap.GetWritability(partition) != ring.Writable {
			continue
		}
		if commonCount > 0 {
			overlapping, leastCommonCount = partition, commonCount
			continue
		}
		groups = append(groups, partition.ID)
		for _, owner := range partition.Owners {
			isTaken[owner.Node] = true
		}
	}
	if len(groups) == 1 && overlapping != nil {
		return append(groups, overlapping.ID)
	}
	return groups
}
