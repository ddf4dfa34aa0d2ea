package blobstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"photostore/internal/base/uncached"
	"photostore/internal/data/catalog"
	"photostore/internal/data/segment"
)

// recoverState loads the identity and builds the catalog. Nothing else uses the store yet.
func (s *Store) recoverState() error {
	names, err := s.directory.fs.List(s.directory.path)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var numbers []segment.Number
	for _, name := range names {
		if number, ok := segment.ParseFileName(name, segment.RecordSuffix); ok {
			numbers = append(numbers, number)
			s.writer.lastNumber, s.lastRecoveredNumber = number, number
		}
	}
	stored, err := s.directory.readIdentity()
	if isNotExist(err) && len(numbers) == 0 {
		stored, err = s.directory.createIdentity(s.options.Random)
	}
	if err != nil {
		return fmt.Errorf("load identity (an empty directory joins as a new node): %w", err)
	}
	s.identity, s.identityRecord, s.directoryVersion = stored.identity, stored.Record, stored.Version
	s.diskID = s.identity.DiskID
	if err := s.directory.loadGeometry(); err != nil {
		return err
	}
	s.catalog = catalog.New(s.identity.PartitionCount)
	if s.directory.isReadOnly {
		_ = s.FailDisk(syscall.EROFS) // The store still serves reads, and so is a source for repair.
	} else if err := s.removeStrayFiles(names, numbers); err != nil {
		return err
	} else if err := s.replayDoubleWriteFile(); err != nil {
		return fmt.Errorf("replay %s: %w", doubleWriteFileName, err)
	}
	if len(numbers) > 0 {
		if err := s.loadCatalog(numbers); err != nil {
			return err
		}
	}
	s.loadScrubCursor()
	s.loadProgress()
	s.reserveFileBytes = unknownReserveBytes
	if err := s.CheckDisk(); !s.directory.isReadOnly {
		return err
	}
	return nil
}

// removeStrayFiles removes the index and deletion files of removed segments, whose numbers may be used again.
func (s *Store) removeStrayFiles(names []string, numbers []segment.Number) error {
	for _, name := range names {
		for _, suffix := range []string{segment.IndexSuffix, segment.DeletionSuffix} {
			number, ok := segment.ParseFileName(name, suffix)
			if _, exists := slices.BinarySearch(numbers, number); ok && !exists {
				if err := s.directory.removeFile(name); err != nil {
					return err
				}
			}
		}
	}
	// A killed process can also leave directory entries that are visible but not durable.
	return s.directory.sync()
}

// loadCatalog reads the segments' entries twice, first to size each partition and then to fill it.
// Growing the partitions in one pass would double the peak memory.
func (s *Store) loadCatalog(numbers []segment.Number) error {
	c := &s.catalog
	if c.PartitionCount == 0 {
		return errors.New("the directory has segments, but its identity has no partition count")
	}
	loader := segmentLoader{store: s}
	entryCounts := make([]int, c.PartitionCount)
	for _, number := range numbers {
		_, entries, err := loader.loadSegment(number)
		if err != nil {
			return err
		}
		for index := range entries {
			partition := int(entries[index].ID.Partition(c.PartitionCount))
			if partition >= len(entryCounts) { // It is a slot of a stripe group.
				entryCounts = append(entryCounts, make([]int, partition+1-len(entryCounts))...)
			}
			entryCounts[partition]++
		}
	}
	builder := c.NewBuilder(entryCounts)
	for _, number := range numbers {
		seg, entries, err := loader.loadSegment(number)
		if err != nil {
			return err
		}
		c.Segments[number], c.ChangedSegments[number] = seg, seg
		c.AllocatedBytes += seg.AllocatedBytes
		builder.AddEntries(entries)
	}
	return builder.Finish(s.resolveCopies)
}

// resolveCopies returns the newest copy of a blob that the medium holds intact, or else the newest
// one flagged as corrupt, and discards the others. An index file is no evidence for deleting a copy.
func (s *Store) resolveCopies(copies []segment.Entry) (segment.Entry, error) {
	kept := copies[0].WithCorruptFlag(true)
	for _, e := range copies {
		err := s.readSegment(e.Segment, fromMedium, func(file io.ReaderAt) error { return s.verifyRecord(file, e) })
		if err == nil {
			kept = e.WithCorruptFlag(false)
			break
		}
		if !isCorruption(err) {
			return segment.Entry{}, fmt.Errorf("verify blob %s in %s: %w", e.ID,
				e.Segment.FormatFileName(segment.RecordSuffix), err)
		}
	}
	if kept.IsCorrupt() {
		s.catalog.Segments[kept.Segment].HasUnsavedFlags = true
	}
	for _, e := range copies {
		if !e.IsSameRecord(kept) {
			s.catalog.DiscardRecord(e)
		}
	}
	return kept, nil
}

// segmentLoader reuses its buffers from one segment to the next.
type segmentLoader struct {
	store   *Store
	content []byte
	entries []segment.Entry
}

// loadSegment returns a segment and its records that are not deleted. The entries are valid until
// the next call.
func (l *segmentLoader) loadSegment(number segment.Number) (*catalog.Segment, []segment.Entry, error) {
	d := l.store.directory
	info, err := d.statSegment(number)
	if err != nil {
		return nil, nil, err
	}
	seg := &catalog.Segment{Number: number, Inode: getInode(info), MinFileSize: info.Size()}
	deletions, err := d.readFile(number.FormatFileName(segment.DeletionSuffix), nil)
	areDeletionsLost := uncached.IsUnreadable(err)
	if areDeletionsLost {
		l.store.options.Logger.Error("deletion file is unreadable; scanning its segment",
			"segment", number, "error", err)
		deletions, err = nil, d.discardDeletionFile(number)
	}
	if err != nil && !isNotExist(err) {
		return nil, nil, err
	}
	// An index file of zeros has a valid checksum only when empty, and an empty one saves no scan.
	content, err := d.readChecksummedFile(number.FormatFileName(segment.IndexSuffix), l.content)
	if err == nil && len(content) > 0 && !areDeletionsLost {
		l.content, l.entries = content, segment.DecodeIndexFile(l.entries[:0], number, content)
	} else {
		l.entries, err = l.store.rebuildIndexFile(seg, info.Size())
		if err != nil {
			return nil, nil, fmt.Errorf("scan %s: %w", number.FormatFileName(segment.RecordSuffix), err)
		}
		// The scan may have appended this marker to the file.
		deletions = append(deletions[:len(deletions)-len(deletions)%segment.DeletionSize], segment.StrayBytesMarker...)
	}
	entries := l.entries
	if !seg.HasUnreadablePages {
		seg.RecordAlignment = d.geometry.AlignUp(1)
		seg.AddPackedExtents(entries)
	}
	for len(entries) > 0 && entries[len(entries)-1].GetEndOffset() > info.Size() {
		entries = entries[:len(entries)-1]
	}
	if len(entries) > 0 {
		seg.AllocatedBytes = seg.GetPaddedExtent(entries[len(entries)-1]).End
	}
	if !d.holesKeepSpace {
		seg.AllocatedBytes = min(seg.AllocatedBytes, getAllocatedBytes(info))
	}
	if len(deletions) == 0 {
		return seg, entries, nil
	}
	entries, pending := segment.ApplyDeletions(entries, deletions)
	seg.DeletedCount = len(l.entries) - len(entries)
	// A gap in a segment with unreadable pages may hold a record that the scan could not see.
	if pending.HasStrayBytes && !seg.HasUnreadablePages {
		seg.ScheduleErasure(segment.ListGaps(entries, info.Size())...)
	} else {
		for _, record := range pending.Records {
			seg.ScheduleErasure(seg.PadExtent(record))
		}
	}
	seg.HasRecoveredErasures, seg.HasRecoveredDeletions = seg.NeedsErasure(), seg.NeedsErasure() && !areDeletionsLost
	return seg, entries, nil
}

// discardDeletionFile removes the index file first, because that lists the erased records too. A scan
// finds only the deleted records that are not erased yet, and the comparison with the index deletes them again.
func (d *directory) discardDeletionFile(number segment.Number) error {
	if d.isReadOnly {
		return nil
	}
	if err := d.removeFile(number.FormatFileName(segment.IndexSuffix)); err != nil {
		return err
	}
	if err := d.sync(); err != nil {
		return err
	}
	return d.removeFile(number.FormatFileName(segment.DeletionSuffix))
}

// rebuildIndexFile scans a segment on the medium. It syncs the segment first, because a killed
// process can leave records that are readable but not durable. That sync succeeds even if an
// earlier one failed, so only the medium tells which records exist.
func (s *Store) rebuildIndexFile(seg *catalog.Segment, size int64) ([]segment.Entry, error) {
	number := seg.Number
	if !s.directory.isReadOnly {
		if err := s.directory.syncAndEvictSegment(number, size); err != nil {
			return nil, err
		}
	}
	var reader zeroFillingReader
	var entries []segment.Entry
	address := segment.Address{Disk: s.diskID, Segment: number}
	err := s.directory.readMedium(number, func(medium *uncached.Reader) (err error) {
		reader.file = medium
		entries, err = segment.Scan(io.NewSectionReader(&reader, 0, size), size, address)
		return err
	})
	if err != nil {
		return nil, err
	}
	seg.HasUnreadablePages = mayHideRecords(reader.unreadablePages, entries)
	if seg.UnerasedPageCount = len(reader.unreadablePages); seg.UnerasedPageCount > 0 {
		s.options.Logger.Error("segment has unreadable pages; their blobs will be copied from other nodes",
			"segment", number, "pages", seg.UnerasedPageCount, "records", len(entries))
		return entries, nil
	}
	s.options.Logger.Info("scanned segment without a valid index file", "segment", number, "records", len(entries))
	if s.directory.isReadOnly {
		return entries, nil
	}
	// The marker outlives this process, whose successor finds an index file and scans nothing.
	if err := s.directory.markStrayBytes(number); err != nil {
		s.options.Logger.Warn("cannot schedule the erasure of torn writes; the next start scans the segment",
			"segment", number, "error", err)
		return entries, nil
	}
	s.writeIndexFile(number, entries)
	return entries, nil
}

func (d *directory) syncAndEvictSegment(number segment.Number, size int64) error {
	file, err := d.openForWriting(number.FormatFileName(segment.RecordSuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := syncFile(file); err != nil {
		return err
	}
	uncached.EvictPages(file, 0, size)
	return nil
}
