package dataclient

import (
	"sync/atomic"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

// Slabs hide small blobs from the garbage collector, whose marking delays every request for a time
// proportional to the number of live objects (journal/cache-marking.md).
//
// A slab is a cacheEntry whose buffer holds many blobs. Neither its slots nor the index contain a
// pointer. A slab's bytes are accessed only under blobCache.mutex: a hit copies its blob out, so
// no reader observes a blob being moved or overwritten.
//
// SIEVE leaves visited blobs behind its hand and evicts the others. When the hand reaches a slab,
// its visited blobs move to the survivor slab, which is the last slab that the hand retained. Those
// that do not fit move to the start of their own slab, which then becomes the survivor slab. An
// empty slab is removed. With four blobs to a slab, and visited blobs in upper case:
//
//	before: [a B c d] [E f G h] [I J k l]
//	after:  [b e g i] [j]
const (
	maxSlabSize = 1 << 20
	// minSlabCount keeps the unit of eviction small in a small cache.
	minSlabCount = 32
	// minSlotCount bounds the size of a blob in a slab, and thus a hit's copy and the unused end.
	minSlotCount = 16
	// slotOverhead approximates the memory of a slot and its index entry.
	slotOverhead = 96
	// A slab that is visited to denseSlabPercent is retained whole, which bounds the bytes that
	// eviction moves for each byte that it frees.
	denseSlabPercent = 75
)

type slabSlot struct {
	id           model.BlobID
	offset, size int32
	// visitedFlag is accessed atomically under the read lock. Unlike an atomic.Bool it may be copied.
	visitedFlag uint32
}

type slotLocation struct {
	slabNumber uint64
	slotIndex  int
}

// copyFromSlab returns a copy of a blob, or nil if no slab holds it.
func (c *blobCache) copyFromSlab(id model.BlobID) *buffer.Buffer {
	location, isPresent := c.slotLocations[id]
	if !isPresent {
		return nil
	}
	slab := c.slabs[location.slabNumber]
	slot := &slab.slots[location.slotIndex]
	if atomic.LoadUint32(&slot.visitedFlag) == 0 {
		atomic.StoreUint32(&slot.visitedFlag, 1)
	}
	copied := buffer.Get(int(slot.size))
	copy(copied.Bytes, slab.data.Bytes[slot.offset:])
	return copied
}

// insertIntoSlab copies content into the open slab, or into a new one if that is full.
func (c *blobCache) insertIntoSlab(id model.BlobID, content []byte) {
	c.evictUntilFree(slotOverhead)
	if !c.openSlab.canAppend(len(content)) {
		data := buffer.Get(c.slabSize)
		data.Bytes = data.Bytes[:0]
		c.evictUntilFree(computeEntrySize(data) + slotOverhead)
		c.lastSlabNumber++
		c.openSlab = &cacheEntry{data: data, slabNumber: c.lastSlabNumber}
		c.slabs[c.lastSlabNumber] = c.openSlab
		c.linkEntry(c.openSlab)
	}
	c.appendSlot(c.openSlab, id, content)
	c.size += slotOverhead
}

// canAppend reports whether the slab, which may be nil, has size unused bytes.
func (e *cacheEntry) canAppend(size int) bool {
	return e != nil && len(e.data.Bytes)+size <= cap(e.data.Bytes)
}

// appendSlot adds an unvisited blob. content may overlap the unused bytes of slab.
func (c *blobCache) appendSlot(slab *cacheEntry, id model.BlobID, content []byte) {
	c.slotLocations[id] = slotLocation{slab.slabNumber, len(slab.slots)}
	slab.slots = append(slab.slots, slabSlot{id: id, offset: int32(len(slab.data.Bytes)), size: int32(len(content))})
	slab.data.Bytes = append(slab.data.Bytes, content...)
}

// sweepSlab evicts the unvisited blobs of the slab at the hand, and removes the slab if it is empty.
func (c *blobCache) sweepSlab(slab *cacheEntry) {
	if slab == c.openSlab {
		c.openSlab = nil
	}
	if 100*slab.sumVisitedBytes() >= denseSlabPercent*cap(slab.data.Bytes) {
		for index := range slab.slots {
			slab.slots[index].visitedFlag = 0
		}
		return
	}
	slots, content := slab.slots, slab.data.Bytes
	slab.slots, slab.data.Bytes = slots[:0], content[:0]
	for _, slot := range slots {
		if slot.visitedFlag == 0 {
			delete(c.slotLocations, slot.id)
			c.size -= slotOverhead
			continue
		}
		if !c.survivorSlab.canAppend(int(slot.size)) {
			c.survivorSlab = slab
		}
		c.appendSlot(c.survivorSlab, slot.id, content[slot.offset:slot.offset+slot.size])
	}
	if len(slab.slots) == 0 {
		delete(c.slabs, slab.slabNumber)
		c.unlinkEntry(slab)
	}
}

func (e *cacheEntry) sumVisitedBytes() (total int) {
	for _, slot := range e.slots {
		total += int(slot.visitedFlag) * int(slot.size)
	}
	return total
}
