package policy

import (
	"math"

	"photostore/internal/cluster/model"
)

const (
	// The statistics are halved after lookupsPerBlob lookups for each cached blob, and at least minDecayLookups.
	lookupsPerBlob  = 2
	minDecayLookups = 2048
	// maxHitCount bounds the space that one viral photo earns for its class.
	maxHitCount = 15
	// priorHitCount is assumed for each blob, so that small blobs are preferred before any has been read.
	priorHitCount = 0.01
)

// LookUpBlob returns the record of a blob that a client reads, and counts the hit.
func (x *Index) LookUpBlob(id model.BlobID) (Record, bool) {
	if x.lookupCount++; x.lookupCount >= max(lookupsPerBlob*x.slotCount, minDecayLookups) {
		x.decayStatistics()
	}
	r, slotIndex, found := x.findSlot(id)
	if !found {
		return Record{}, false
	}
	record, s, c := r.getRecord(slotIndex), &r.slots[slotIndex], r.class
	if r.position+int64(record.Offset) < c.startPosition+c.countBytes()/2 && s.hitCount < maxHitCount {
		s.hitCount++
		c.hitCount++
		c.savedTime += x.config.EstimateReadTime(int(record.Length))
	}
	return record, true
}

func (x *Index) decayStatistics() {
	x.lookupCount = 0
	for index := range x.classes {
		c := &x.classes[index]
		c.savedTime, c.hitCount = c.savedTime/2, 0
		for _, r := range c.regions {
			for slotIndex := range r.slots {
				r.slots[slotIndex].hitCount /= 2
				c.hitCount += int(r.slots[slotIndex].hitCount)
			}
		}
	}
}

// HasRoom reports whether a record fits without an eviction.
func (x *Index) HasRoom(length uint32) bool {
	return x.usedBytes+int64(length) <= x.config.CapacityBytes && x.slotCount < x.config.MaxBlobCount
}

// computeUtility returns the disk time that c saves for each unit of the scarcer resource: bytes of flash or
// slots in memory. c must have a region.
func (x *Index) computeUtility(c *class) float64 {
	readTime := x.config.EstimateReadTime(int(c.countBytes()) / c.slotCount)
	savedTime := float64(c.savedTime) + priorHitCount*float64(c.slotCount)*float64(max(readTime, 1))
	if float64(x.slotCount)/float64(x.config.MaxBlobCount) > float64(x.usedBytes)/float64(x.config.CapacityBytes) {
		return savedTime / float64(c.slotCount)
	}
	return savedTime / float64(c.countBytes())
}

// findLeastUsefulClass returns nil if no class has a region, or with needsClosedRegion a closed one.
func (x *Index) findLeastUsefulClass(needsClosedRegion bool) (least *class, leastUtility float64) {
	leastUtility = math.Inf(1)
	for index := range x.classes {
		c := &x.classes[index]
		if len(c.regions) > 1 || (len(c.regions) == 1 && (c.regions[0].isClosed || !needsClosedRegion)) {
			if utility := x.computeUtility(c); utility < leastUtility {
				least, leastUtility = c, utility
			}
		}
	}
	return least, leastUtility
}

// EvictRegion removes a region, and returns those of its records that are worth another write.
// It fails if the index is empty.
func (x *Index) EvictRegion() (id RegionID, popular []Record, found bool) {
	// A class keeps its open region if possible, because an empty class could not earn any hits. A closed one may be a
	// single blob of a rare size, which would otherwise stay for good.
	c, _ := x.findLeastUsefulClass(true)
	if c == nil {
		if c, _ = x.findLeastUsefulClass(false); c == nil {
			return 0, nil, false
		}
	}
	// Equally popular blobs have Poisson counts, which rarely exceed their mean by two standard deviations.
	meanHitCount := 2 * float64(c.hitCount) / float64(c.slotCount)
	threshold := min(max(meanHitCount+2*math.Sqrt(meanHitCount), 1), maxHitCount/2)
	r := c.regions[0]
	for slotIndex := range r.slots {
		if float64(r.slots[slotIndex].hitCount) > threshold {
			popular = append(popular, r.getRecord(slotIndex))
		}
		x.removeSlot(r, slotIndex)
	}
	regionBytes := int64(r.getOffset(len(r.slots)))
	c.regions[0] = nil
	c.regions, c.startPosition, c.slotCount = c.regions[1:], c.startPosition+regionBytes, c.slotCount-len(r.slots)
	x.usedBytes, x.slotCount = x.usedBytes-regionBytes, x.slotCount-len(r.slots)
	delete(x.regions, r.id)
	return r.id, popular, true
}
