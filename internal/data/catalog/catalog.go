// Package catalog is the in-memory table of the blobs on one disk, and the accounting of their segments.
package catalog

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// compareIDs orders the IDs of one partition and their bounds like BlobID.Compare, with
// integer comparisons that inline.
func compareIDs(a, b *model.BlobID) int {
	if x, y := binary.BigEndian.Uint64(a[:])<<1, binary.BigEndian.Uint64(b[:])<<1; x != y {
		return cmp.Compare(x, y)
	}
	return cmp.Compare(binary.BigEndian.Uint64(a[8:]), binary.BigEndian.Uint64(b[8:]))
}

// Segment accounts for one segment file.
type Segment struct {
	Number segment.Number
	// Inode and MinFileSize describe the file in which the live records are known to be.
	Inode       uint64
	MinFileSize int64
	// AllocatedBytes is the length of the file's records, less the holes.
	AllocatedBytes int64
	// LiveBytes, LiveCount and CorruptCount describe the records that the catalog refers to.
	LiveBytes               int64
	LiveCount, CorruptCount int
	// DeletedCount is the number of records that the catalog no longer refers to.
	DeletedCount int
	// UnsyncedDeletions are the records that left the catalog and are not yet in the deletion file.
	UnsyncedDeletions []segment.Entry
	// PendingErasures are the extents that belong to no live record and may still hold bytes.
	PendingErasures []segment.Extent
	// UnerasedBytes is the size of PendingErasures.
	UnerasedBytes int64
	// UnerasedPageCount is the number of pages that the erasure could not read, and so has not overwritten.
	// Their bytes leave the disk with the segment, which compaction copies for that purpose.
	UnerasedPageCount int
	// HasRecoveredErasures means that PendingErasures has extents from before this start or of a failed step,
	// which may be partly erased.
	HasRecoveredErasures bool
	// HasRecoveredDeletions means that the deletions of those extents may be in the page cache only.
	HasRecoveredDeletions bool
	// HasPartialAppend means that the deletion file may already hold some of UnsyncedDeletions.
	HasPartialAppend bool
	// HasUnsavedFlags means that a record's corrupt flag has changed since the index file was written.
	HasUnsavedFlags bool
	// HasUnreadablePages means that the scan at this start may have missed records. One of them may be
	// a blob's only copy, so the segment is neither copied nor removed while this is set.
	HasUnreadablePages bool
	// RecordAlignment is the block size, or zero if the segment may have unknown records.
	RecordAlignment int64
	// packedExtents are the maximal sequences of records that share blocks, in ascending order. Each reaches from
	// the start of its first record to the end of its last.
	packedExtents []segment.Extent
	// PaddingBytes is the size of the live records' padded extents, less LiveBytes. It counts as no garbage.
	PaddingBytes int64
}

// AddPackedExtents records which of entries share blocks. entries are in ascending order of offset, follow the
// blocks of all earlier records, and are not in the catalog yet.
func (s *Segment) AddPackedExtents(entries []segment.Entry) {
	for len(entries) > 0 {
		extent, count := entries[0].GetExtent(), 1
		for count < len(entries) && int64(entries[count].Offset) < segment.RoundUp(extent.End, s.RecordAlignment) {
			extent.End = max(extent.End, entries[count].GetEndOffset()) // A corrupt record may overlap later ones.
			count++
		}
		if entries = entries[count:]; count > 1 {
			s.packedExtents = append(s.packedExtents, extent)
		}
	}
}

// GetPaddedExtent returns the extent of the record of e with its padding.
func (s *Segment) GetPaddedExtent(e segment.Entry) segment.Extent { return s.PadExtent(e.GetExtent()) }

// PadExtent rounds the extent of a record outwards to RecordAlignment, on each side without a neighbor in its block.
func (s *Segment) PadExtent(record segment.Extent) segment.Extent {
	packed, alignment := record, max(1, s.RecordAlignment)
	index := sort.Search(len(s.packedExtents), func(i int) bool { return s.packedExtents[i].End > record.Start })
	if index < len(s.packedExtents) && s.packedExtents[index].Start <= record.Start {
		packed = s.packedExtents[index]
	}
	if record.Start == packed.Start {
		record.Start -= record.Start % alignment
	}
	if record.End == packed.End {
		record.End = segment.RoundUp(record.End, alignment)
	}
	return record
}

// ScheduleErasure adds extents to PendingErasures.
func (s *Segment) ScheduleErasure(extents ...segment.Extent) {
	s.PendingErasures = append(s.PendingErasures, extents...)
	for _, scheduled := range extents {
		s.UnerasedBytes += scheduled.GetSize()
	}
}

// IsRemovable reports whether the segment is known to hold no live record.
func (s *Segment) IsRemovable() bool { return s.LiveCount == 0 && !s.HasUnreadablePages }

// NeedsErasure reports whether PendingErasures has extents.
func (s *Segment) NeedsErasure() bool { return len(s.PendingErasures) > 0 }

// GetGarbageBytes returns the allocated bytes that belong to no live record.
func (s *Segment) GetGarbageBytes() int64 { return max(0, s.AllocatedBytes-s.LiveBytes-s.PaddingBytes) }

// Catalog is the in-memory table of blobs and the space accounting. It performs no I/O and no locking.
type Catalog struct {
	PartitionCount int
	// partitions holds only the partitions that have entries.
	partitions map[model.PartitionID]*partition
	Segments   map[segment.Number]*Segment
	// ActiveSegment takes the new records, and may be nil. All others are sealed.
	ActiveSegment *Segment
	// total covers all entries, and the byte counts all segments.
	Total                     model.Digest
	CorruptCount              int
	AllocatedBytes, LiveBytes int64
	PaddingBytes              int64
	// RecoveryLog is the part of Total that belongs to the recovery log.
	RecoveryLog model.Digest
	// Logged is the part of Total that is in the upload log, whose files are not in Segments.
	Logged model.Digest
	// ChangedSegments holds the segments that lost a record since CompactStep last found no work
	// in them, so an idle store examines none.
	ChangedSegments map[segment.Number]*Segment
}

// New returns an empty catalog.
func New(PartitionCount int) Catalog {
	return Catalog{
		PartitionCount:  PartitionCount,
		partitions:      map[model.PartitionID]*partition{},
		Segments:        map[segment.Number]*Segment{},
		ChangedSegments: map[segment.Number]*Segment{},
	}
}

// GetGarbageBytes returns the allocated bytes of all segments that belong to no live record.
func (c *Catalog) GetGarbageBytes() int64 { return max(0, c.AllocatedBytes-c.LiveBytes-c.PaddingBytes) }

// GetEntries returns the entries of a partition. They are valid until the next change.
func (c *Catalog) GetEntries(id model.PartitionID) []segment.Entry {
	if p := c.partitions[id]; p != nil {
		return p.entries
	}
	return nil
}

// FindEntry returns the entry of a blob, and whether there is one.
func (c *Catalog) FindEntry(id model.BlobID) (segment.Entry, bool) {
	entries := c.GetEntries(id.Partition(c.PartitionCount))
	if index, found := searchEntries(entries, id); found {
		return entries[index], true
	}
	return segment.Entry{}, false
}

// ContainsRecord reports whether the catalog still refers to the record of e.
func (c *Catalog) ContainsRecord(e segment.Entry) bool {
	current, found := c.FindEntry(e.ID)
	return found && current.IsSameRecord(e)
}

// updateCounters accounts for an entry that enters (sign 1) or leaves (sign -1) partition p.
func (c *Catalog) updateCounters(p *partition, e segment.Entry, sign int) {
	e.UpdateDigest(&p.digest, sign)
	e.UpdateDigest(&c.Total, sign)
	if e.ID.IsOfRecoveryLog() {
		e.UpdateDigest(&c.RecoveryLog, sign)
	}
	if e.IsCorrupt() {
		c.CorruptCount += sign
	}
	if e.Segment.IsInUploadLog() {
		e.UpdateDigest(&c.Logged, sign)
		return
	}
	recordBytes := int64(sign * e.GetRecordSize())
	c.LiveBytes += recordBytes
	s := c.Segments[e.Segment]
	s.LiveBytes += recordBytes
	paddingBytes := int64(sign)*s.GetPaddedExtent(e).GetSize() - recordBytes
	c.PaddingBytes += paddingBytes
	s.PaddingBytes += paddingBytes
	s.LiveCount += sign
	if e.IsCorrupt() {
		s.CorruptCount += sign
	}
}

// PutEntry inserts e. It replaces an entry with the same ID, and discards that entry's record if it
// is another one.
func (c *Catalog) PutEntry(e segment.Entry) {
	partitionID := e.ID.Partition(c.PartitionCount)
	p := c.partitions[partitionID]
	if p == nil {
		p = &partition{}
		c.partitions[partitionID] = p
	}
	c.updateCounters(p, e, 1)
	index, found := searchEntries(p.entries, e.ID)
	if !found {
		p.insertEntry(index, e)
		return
	}
	previous := p.entries[index]
	p.entries[index] = e
	c.updateCounters(p, previous, -1)
	if !previous.IsSameRecord(e) {
		c.DiscardRecord(previous)
	}
}

// DeleteEntry returns the padded size of the blob's record, or zero if no segment has the blob.
func (c *Catalog) DeleteEntry(id model.BlobID) (recordBytes int64) {
	partitionID := id.Partition(c.PartitionCount)
	index, found := searchEntries(c.GetEntries(partitionID), id)
	if !found {
		return 0
	}
	p := c.partitions[partitionID]
	if e := p.entries[index]; !e.Segment.IsInUploadLog() {
		recordBytes = c.Segments[e.Segment].GetPaddedExtent(e).GetSize()
	}
	c.updateCounters(p, p.entries[index], -1)
	c.DiscardRecord(p.entries[index])
	if p.removeEntry(index); len(p.entries) == 0 {
		delete(c.partitions, partitionID)
	}
	return recordBytes
}

// DiscardRecord schedules the deletion of a record that the catalog does not refer to.
func (c *Catalog) DiscardRecord(e segment.Entry) {
	if e.Segment.IsInUploadLog() {
		return // Its file is removed as a whole.
	}
	s := c.Segments[e.Segment]
	s.UnsyncedDeletions = append(s.UnsyncedDeletions, e)
	s.DeletedCount++
	c.ChangedSegments[s.Number] = s
}

// AddAllocatedBytes accounts for a change in the size of s.
func (c *Catalog) AddAllocatedBytes(s *Segment, delta int64) {
	s.AllocatedBytes += delta
	c.AllocatedBytes += delta
}

// ListPartitions returns the partitions that have entries, in ascending order.
func (c *Catalog) ListPartitions() []model.PartitionID { return slices.Sorted(maps.Keys(c.partitions)) }

// ListChangedSegments returns ChangedSegments in ascending order of number.
func (c *Catalog) ListChangedSegments() []*Segment {
	return slices.SortedFunc(maps.Values(c.ChangedSegments), func(a, b *Segment) int {
		return cmp.Compare(a.Number, b.Number)
	})
}

// ComputeDigestBelow returns the digest of a partition's generations below bound.
func (c *Catalog) ComputeDigestBelow(id model.PartitionID, bound model.Generation) model.Digest {
	p := c.partitions[id]
	if p == nil {
		return model.Digest{}
	}
	digest := p.digest
	start, _ := searchEntries(p.entries, model.FirstBlobID(bound))
	for _, e := range p.entries[start:] {
		e.UpdateDigest(&digest, -1)
	}
	return digest
}

// GetEntriesFrom is GetEntries for the IDs that are at least from.
func (c *Catalog) GetEntriesFrom(id model.PartitionID, from model.BlobID) []segment.Entry {
	entries := c.GetEntries(id)
	first, _ := searchEntries(entries, from)
	return entries[first:]
}
