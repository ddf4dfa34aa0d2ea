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
	// The groups change after slotsPerRound slots. A disk may then get two slots in a row.
	slotsPerRound = 32
	// drawsPerNode finds two disjoint partitions among six nodes with a probability of 0.9999.
	drawsPerNode = 32
	// A gateway's writes beyond maxSlotBytes for each open group are limited by the transfer, and so need all disks.
	maxSlotBytes = 8 << 20
	// maxSlotSurplus is the excess over a node's weight from which the ordinary choice corrects it.
	maxSlotSurplus = maxWriteDeficit / 4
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
// those of the next 100 ms go to DEF. Gateways whose clocks differ only lose the gain.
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
	isUnfit := func(owner ring.Owner) bool {
		health := s.writes.getHealth(owner.Node)
		return health.deficit.byteCount.Load() < -maxSlotSurplus || s.computePenalty(now, health) >= slowOwnerPenalty ||
			s.domains.isSuspect(placementMap, owner.Node)
	}
	if placementMap.GetWritability(partition) != ring.Writable || slices.ContainsFunc(partition.Owners, isUnfit) {
		return nil, 0
	}
	return partition, time.Duration(slot+1)*slotDuration - unixTime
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

// drawGroups returns writable partitions without a common owner. The result depends only on its parameters.
func drawGroups(placementMap *ring.Map, round int64) (groups []model.PartitionID) {
	random := rand.New(rand.NewPCG(uint64(round), 0))
	isTaken := make([]bool, placementMap.GetMaxNodeID()+1)
	for range drawsPerNode * len(isTaken) {
		partition := placementMap.GetPartition(model.PartitionID(random.IntN(placementMap.GetPartitionCount())))
		if slices.ContainsFunc(partition.Owners, func(owner ring.Owner) bool { return isTaken[owner.Node] }) ||
			placementMap.GetWritability(partition) != ring.Writable {
			continue
		}
		groups = append(groups, partition.ID)
		for _, owner := range partition.Owners {
			isTaken[owner.Node] = true
		}
	}
	return groups
}
