// Package policy decides which blobs a flash cache admits and evicts, and indexes them. It has no clock and
// performs no I/O. journal/flash-cache.md compares it with other policies.
//
// Blobs of similar size form a class, and each class is a FIFO queue of regions. The hits on the older half of a
// queue measure the disk time that the class would lose if it shrank. The class with the least such time for each
// byte gives up its oldest region. Thumbnails thus stay without being rewritten, while originals stay only as
// long as they are new. A blob that is read far more often than its neighbors is written again.
package policy

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"photostore/internal/cluster/model"
)

const (
	// BytesPerBlob bounds the memory for one of Config.MaxBlobCount blobs.
	BytesPerBlob = 96

	// Class 0 holds the blobs below 16 KiB, and each further class those of twice the size.
	minClassSizeBits = 14
	classCount       = 11

	// A region is closed once it has 1/regionsPerCache of the capacity or of the blobs, or maxRegionBytes.
	regionsPerCache = 256
	maxRegionBytes  = 64 << 20
)

// Config configures an Index.
type Config struct {
	CapacityBytes int64
	MaxBlobCount  int
	// EstimateReadTime returns the disk time of a read of byteCount bytes.
	EstimateReadTime func(byteCount int) time.Duration
}

// RegionID increases with each new region.
type RegionID uint32

// Record is a cached blob. Length includes the caller's overhead.
type Record struct {
	ID             model.BlobID
	Region         RegionID
	Offset, Length uint32
	// Slot counts the earlier records of the region.
	Slot uint32
}

type slot struct {
	id        model.BlobID
	endOffset uint32
	// hitCount is the decayed number of hits in the older half of the queue.
	hitCount  uint8
	isRemoved bool
}

type region struct {
	id    RegionID
	class *class
	// position is the class's endPosition at the region's creation.
	position int64
	slots    []slot
	isClosed bool
}

func (r *region) getOffset(slotIndex int) uint32 {
	if slotIndex == 0 {
		return 0
	}
	return r.slots[slotIndex-1].endOffset
}

func (r *region) getRecord(slotIndex int) Record {
	s, offset := r.slots[slotIndex], r.getOffset(slotIndex)
	return Record{ID: s.id, Region: r.id, Offset: offset, Length: s.endOffset - offset, Slot: uint32(slotIndex)}
}

type class struct {
	// regions is ordered from the oldest to the newest.
	regions []*region
	// The queue holds the bytes from startPosition to endPosition of all that were ever appended to it.
	startPosition, endPosition int64
	// slotCount and hitCount are sums over the regions.
	slotCount, hitCount int
	// savedTime is the decayed disk time of the hits in the older half, including those on evicted blobs.
	savedTime time.Duration
}

func (c *class) countBytes() int64 { return c.endPosition - c.startPosition }

type location struct {
	region RegionID
	slot   uint32
}

// Index is not safe for concurrent use.
type Index struct {
	config  Config
	classes [classCount]class
	regions map[RegionID]*region
	// locations is keyed by getKey. Of two blobs with the same key, only one is cached.
	locations  map[uint64]location
	lastRegion RegionID
	// usedBytes and slotCount include removed blobs until their region is evicted.
	usedBytes int64
	slotCount int
	// liveBytes excludes the removed blobs.
	liveBytes int64
	// lookupCount is the number of lookups since the last decay.
	lookupCount int
	misses      []miss
}

// NewIndex returns an empty index.
func NewIndex(config Config) *Index {
	missCount := min(int64(config.MaxBlobCount), config.CapacityBytes>>minClassSizeBits)
	return &Index{
		config: config, regions: map[RegionID]*region{}, locations: map[uint64]location{},
		misses: make([]miss, missCount+1),
	}
}

// getKey returns 8 of the random bytes of id.
func getKey(id model.BlobID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

func getClassIndex(length uint32) int { return min(bits.Len32(length>>minClassSizeBits), classCount-1) }

// CountBlobs returns the number of cached blobs.
func (x *Index) CountBlobs() int { return len(x.locations) }

// CountBytes returns the size of the cached blobs.
func (x *Index) CountBytes() int64 { return x.liveBytes }

func (x *Index) findSlot(id model.BlobID) (r *region, slotIndex int, found bool) {
	at, found := x.locations[getKey(id)]
	r = x.regions[at.region]
	return r, int(at.slot), found && r.slots[at.slot].id == id
}

// AllocateRecord returns where a blob belongs, for a later AppendRecord. It fails for a blob that is cached.
func (x *Index) AllocateRecord(id model.BlobID, length uint32) (Record, bool) {
	record := Record{ID: id, Region: x.lastRegion + 1, Length: length}
	if regions := x.classes[getClassIndex(length)].regions; len(regions) > 0 && !regions[len(regions)-1].isClosed {
		r := regions[len(regions)-1]
		record.Region, record.Slot, record.Offset = r.id, uint32(len(r.slots)), r.getOffset(len(r.slots))
	}
	_, isCached := x.locations[getKey(id)]
	return record, !isCached
}

// AppendRecord adds the next record of a region. If the blob is cached already, it only reserves the
// record's space and returns false.
func (x *Index) AppendRecord(record Record) bool {
	r := x.regions[record.Region]
	if r == nil {
		c := &x.classes[getClassIndex(record.Length)]
		r = &region{id: record.Region, class: c, position: c.endPosition}
		x.regions[r.id], c.regions, x.lastRegion = r, append(c.regions, r), r.id
	}
	_, isCached := x.locations[getKey(record.ID)]
	if !isCached {
		x.locations[getKey(record.ID)] = location{r.id, record.Slot}
		x.liveBytes += int64(record.Length)
	}
	endOffset := record.Offset + record.Length
	r.slots = append(r.slots, slot{id: record.ID, endOffset: endOffset, isRemoved: isCached})
	r.class.endPosition += int64(record.Length)
	r.class.slotCount++
	x.usedBytes += int64(record.Length)
	x.slotCount++
	if int64(endOffset) >= min(x.config.CapacityBytes/regionsPerCache, maxRegionBytes) ||
		len(r.slots) > x.config.MaxBlobCount/regionsPerCache {
		r.isClosed, r.slots = true, trimSlots(r)
	}
	return !isCached
}

// trimSlots frees the spare capacity once. A region that was written under larger limits grows after that.
func trimSlots(r *region) []slot {
	if r.isClosed {
		return r.slots
	}
	return slices.Clone(r.slots)
}

// RemoveBlob returns the record that the blob had. Its space returns with its region.
func (x *Index) RemoveBlob(id model.BlobID) (Record, bool) {
	r, slotIndex, found := x.findSlot(id)
	if !found {
		return Record{}, false
	}
	x.removeSlot(r, slotIndex)
	return r.getRecord(slotIndex), true
}

func (x *Index) removeSlot(r *region, slotIndex int) {
	if s := &r.slots[slotIndex]; !s.isRemoved {
		x.liveBytes -= int64(r.getRecord(slotIndex).Length)
		delete(x.locations, getKey(s.id))
		r.class.hitCount -= int(s.hitCount)
		s.hitCount, s.isRemoved = 0, true
	}
}

// HasRecord reports whether record has been neither removed nor evicted.
func (x *Index) HasRecord(record Record) bool {
	r, slotIndex, found := x.findSlot(record.ID)
	return found && r.getRecord(slotIndex) == record
}
