package blobstore

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"photostore/internal/cluster/model"
)

// entry locates one blob. It takes 32 bytes and holds no pointer, so 20 million entries take 640 MB
// and cost the garbage collector no scanning.
type entry struct {
	id      model.BlobID
	segment segmentNumber
	offset  uint32
	crc     uint32
	// packed holds the blob's size in bits 0 to 23, the size class of its label in bits 24 to 30,
	// and corruptFlag.
	packed uint32
}

const (
	labelClassShift = 24
	corruptFlag     = 1 << 31
)

func newEntry(ref model.BlobRef, labelSize int, address recordAddress) entry {
	packed := uint32(computeLabelClass(labelSize))<<labelClassShift | ref.Size
	return entry{id: ref.ID, segment: address.segment, offset: address.offset, crc: ref.CRC, packed: packed}
}

func (e entry) getSize() int    { return int(e.packed & (1<<labelClassShift - 1)) }
func (e entry) isCorrupt() bool { return e.packed&corruptFlag != 0 }

func (e entry) withCorruptFlag(isCorrupt bool) entry {
	e.packed &^= corruptFlag
	if isCorrupt {
		e.packed |= corruptFlag
	}
	return e
}

func (e entry) getRef() model.BlobRef {
	return model.BlobRef{ID: e.id, Size: uint32(e.getSize()), CRC: e.crc}
}

func (e entry) getRecordSize() int {
	return computeRecordSize(e.getSize(), computePaddedLabelSize(int(e.packed>>labelClassShift&maxLabelClass)))
}

func (e entry) getEndOffset() int64 { return int64(e.offset) + int64(e.getRecordSize()) }

func (e entry) getExtent() extent { return extent{start: int64(e.offset), end: e.getEndOffset()} }

func (e entry) isSameRecord(other entry) bool {
	return e.segment == other.segment && e.offset == other.offset
}

// updateDigest adds the entry to digest (sign 1) or removes it (sign -1). A corrupt copy counts
// with another hash, so its partition matches the index neither with the blob nor without it. The
// two hashes differ by a random value, so the differences of several corrupt copies do not cancel.
func (e entry) updateDigest(digest *model.Digest, sign int) {
	id := e.id
	if e.isCorrupt() {
		binary.BigEndian.PutUint64(id[8:], bits.RotateLeft64(binary.BigEndian.Uint64(id[8:]), 1)^1)
	}
	if sign > 0 {
		digest.Add(id, uint32(e.getSize()))
	} else {
		digest.Remove(id, uint32(e.getSize()))
	}
}

// compareIDs orders like BlobID.Compare, with integer comparisons that inline.
func compareIDs(a, b *model.BlobID) int {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return cmp.Compare(x, y)
	}
	return cmp.Compare(binary.BigEndian.Uint64(a[8:]), binary.BigEndian.Uint64(b[8:]))
}

// segment accounts for one segment file.
type segment struct {
	number segmentNumber
	// allocatedBytes is the length of the file's records, less the holes.
	allocatedBytes int64
	// liveBytes, liveCount and corruptCount describe the records that the catalog refers to.
	liveBytes               int64
	liveCount, corruptCount int
	// unsyncedDeletions are the records that left the catalog and are not yet in the deletion file.
	unsyncedDeletions []entry
	// pendingErasures are the extents that belong to no live record and may still hold bytes.
	pendingErasures []extent
	// unerasedBytes is the size of pendingErasures.
	unerasedBytes int64
	// hasRecoveredErasures means that pendingErasures has extents from before this start. Their
	// deletions may be in the page cache only, and their erasure may be partly done.
	hasRecoveredErasures bool
	// hasUnsavedFlags means that a record's corrupt flag has changed since the index file was written.
	hasUnsavedFlags bool
	// hasUnreadablePages means that the scan at this start may have missed records. One of them may be
	// a blob's only copy, so the segment gets no index file and is neither copied nor removed.
	hasUnreadablePages bool
}

type extent struct{ start, end int64 }

func (e extent) getSize() int64 { return e.end - e.start }

func (s *segment) scheduleErasure(extents ...extent) {
	s.pendingErasures = append(s.pendingErasures, extents...)
	for _, scheduled := range extents {
		s.unerasedBytes += scheduled.getSize()
	}
}

func (s *segment) isRemovable() bool  { return s.liveCount == 0 && !s.hasUnreadablePages }
func (s *segment) needsErasure() bool { return len(s.pendingErasures) > 0 }

func (s *segment) getGarbageBytes() int64 { return max(0, s.allocatedBytes-s.liveBytes) }

// catalog is the in-memory table of blobs and the space accounting. It performs no I/O and no locking.
type catalog struct {
	partitionCount int
	// partitions holds only the partitions that have entries.
	partitions map[model.PartitionID]*partition
	segments   map[segmentNumber]*segment
	// activeSegment takes the new records, and may be nil. All others are sealed.
	activeSegment *segment
	// total covers all entries, and the byte counts all segments.
	total                     model.Digest
	corruptCount              int
	allocatedBytes, liveBytes int64
	// changedSegments holds the segments that lost a record since CompactStep last found no work
	// in them, so an idle store examines none.
	changedSegments map[segmentNumber]*segment
}

func newCatalog(partitionCount int) catalog {
	return catalog{
		partitionCount:  partitionCount,
		partitions:      map[model.PartitionID]*partition{},
		segments:        map[segmentNumber]*segment{},
		changedSegments: map[segmentNumber]*segment{},
	}
}

// getEntries returns the entries of a partition. They are valid until the next change.
func (c *catalog) getEntries(id model.PartitionID) []entry {
	if p := c.partitions[id]; p != nil {
		return p.entries
	}
	return nil
}

func (c *catalog) findEntry(id model.BlobID) (entry, bool) {
	entries := c.getEntries(id.Partition(c.partitionCount))
	if index, found := searchEntries(entries, id); found {
		return entries[index], true
	}
	return entry{}, false
}

// containsRecord reports whether the catalog still refers to the record of e.
func (c *catalog) containsRecord(e entry) bool {
	current, found := c.findEntry(e.id)
	return found && current.isSameRecord(e)
}

// updateCounters accounts for an entry that enters (sign 1) or leaves (sign -1) partition p.
func (c *catalog) updateCounters(p *partition, e entry, sign int) {
	e.updateDigest(&p.digest, sign)
	e.updateDigest(&c.total, sign)
	recordBytes := int64(sign * e.getRecordSize())
	c.liveBytes += recordBytes
	s := c.segments[e.segment]
	s.liveBytes += recordBytes
	s.liveCount += sign
	if e.isCorrupt() {
		s.corruptCount += sign
		c.corruptCount += sign
	}
}

// putEntry inserts e. It replaces an entry with the same ID, and discards that entry's record if it
// is another one.
func (c *catalog) putEntry(e entry) {
	partitionID := e.id.Partition(c.partitionCount)
	p := c.partitions[partitionID]
	if p == nil {
		p = &partition{}
		c.partitions[partitionID] = p
	}
	c.updateCounters(p, e, 1)
	index, found := searchEntries(p.entries, e.id)
	if !found {
		p.insertEntry(index, e)
		return
	}
	previous := p.entries[index]
	p.entries[index] = e
	c.updateCounters(p, previous, -1)
	if !previous.isSameRecord(e) {
		c.discardRecord(previous)
	}
}

// deleteEntry returns the size of the blob's record, or zero if the blob is missing.
func (c *catalog) deleteEntry(id model.BlobID) (recordBytes int64) {
	partitionID := id.Partition(c.partitionCount)
	index, found := searchEntries(c.getEntries(partitionID), id)
	if !found {
		return 0
	}
	p := c.partitions[partitionID]
	recordBytes = int64(p.entries[index].getRecordSize())
	c.updateCounters(p, p.entries[index], -1)
	c.discardRecord(p.entries[index])
	if p.removeEntry(index); len(p.entries) == 0 {
		delete(c.partitions, partitionID)
	}
	return recordBytes
}

// discardRecord schedules the deletion of a record that the catalog does not refer to.
func (c *catalog) discardRecord(e entry) {
	s := c.segments[e.segment]
	s.unsyncedDeletions = append(s.unsyncedDeletions, e)
	c.changedSegments[s.number] = s
}

func (c *catalog) addAllocatedBytes(s *segment, delta int64) {
	s.allocatedBytes += delta
	c.allocatedBytes += delta
}

// listPartitions returns the partitions that have entries, in ascending order.
func (c *catalog) listPartitions() []model.PartitionID { return slices.Sorted(maps.Keys(c.partitions)) }

// listChangedSegments returns changedSegments in ascending order of number.
func (c *catalog) listChangedSegments() []*segment {
	return slices.SortedFunc(maps.Values(c.changedSegments), func(a, b *segment) int {
		return cmp.Compare(a.number, b.number)
	})
}
