package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
)

// recoverState loads the identity and builds the catalog. Nothing else uses the store yet.
func (s *Store) recoverState() error {
	names, err := s.directory.fs.List(s.directory.path)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var numbers []segmentNumber
	for _, name := range names {
		if number, ok := parseFileName(name, segmentSuffix); ok {
			numbers = append(numbers, number)
			s.writer.lastNumber = number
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
	s.catalog = newCatalog(s.identity.PartitionCount)
	if err := s.removeStrayFiles(names, numbers); err != nil {
		return err
	}
	// A killed process can leave directory entries that are visible but not durable.
	if err := s.directory.sync(); err != nil {
		return err
	}
	if len(numbers) > 0 {
		if err := s.loadCatalog(numbers); err != nil {
			return err
		}
	}
	s.loadScrubCursor()
	s.reserveFileBytes = unknownReserveBytes
	return s.CheckDisk()
}

// removeStrayFiles removes the index and deletion files of removed segments, whose numbers may be used again.
func (s *Store) removeStrayFiles(names []string, numbers []segmentNumber) error {
	for _, name := range names {
		for _, suffix := range []string{indexSuffix, deletionSuffix} {
			number, ok := parseFileName(name, suffix)
			if _, exists := slices.BinarySearch(numbers, number); ok && !exists {
				if err := s.directory.removeFile(name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// loadCatalog reads the segments' entries twice, first to size each partition and then to fill it.
// Growing the partitions in one pass would double the peak memory.
func (s *Store) loadCatalog(numbers []segmentNumber) error {
	c := &s.catalog
	if c.partitionCount == 0 {
		return errors.New("the directory has segments, but its identity has no partition count")
	}
	loader := segmentLoader{store: s}
	entryCounts := make([]int, c.partitionCount)
	for _, number := range numbers {
		_, entries, err := loader.loadSegment(number)
		if err != nil {
			return err
		}
		for index := range entries {
			entryCounts[entries[index].id.Partition(c.partitionCount)]++
		}
	}
	partitions := make([]*partition, c.partitionCount)
	for _, number := range numbers {
		seg, entries, err := loader.loadSegment(number)
		if err != nil {
			return err
		}
		c.segments[number], c.changedSegments[number] = seg, seg
		c.allocatedBytes += seg.allocatedBytes
		for _, e := range entries {
			id := e.id.Partition(c.partitionCount)
			if partitions[id] == nil {
				partitions[id] = &partition{}
				partitions[id].reallocate(entryCounts[id])
			}
			partitions[id].entries = append(partitions[id].entries, e)
		}
	}
	var sorters errgroup.Group
	sorters.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range partitions {
		if p != nil {
			sorters.Go(func() error { slices.SortFunc(p.entries, compareRecoveredEntries); return nil })
		}
	}
	if err := sorters.Wait(); err != nil {
		return err
	}
	for id, p := range partitions {
		if p != nil {
			if err := s.addRecoveredPartition(model.PartitionID(id), p); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareRecoveredEntries orders by ID. Among the copies of one blob, which a crash during
// compaction or repair leaves, it puts the newest first.
func compareRecoveredEntries(a, b entry) int {
	if order := compareIDs(&a.id, &b.id); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(b.segment, a.segment), cmp.Compare(b.offset, a.offset))
}

// addRecoveredPartition keeps one copy of each blob in the sorted entries of p.
func (s *Store) addRecoveredPartition(id model.PartitionID, p *partition) error {
	entries := p.entries
	p.entries = entries[:0]
	for len(entries) > 0 {
		copyCount := 1
		for copyCount < len(entries) && entries[copyCount].id == entries[0].id {
			copyCount++
		}
		kept := entries[0]
		if copyCount > 1 {
			var err error
			kept, err = s.resolveCopies(entries[:copyCount])
			if err != nil {
				return err
			}
		}
		p.entries, entries = append(p.entries, kept), entries[copyCount:]
		s.catalog.updateCounters(p, kept, 1)
	}
	s.catalog.partitions[id] = p
	return nil
}

// resolveCopies returns the newest copy of a blob that the medium holds intact, or else the newest
// one flagged as corrupt, and discards the others. An index file is no evidence for deleting a copy.
func (s *Store) resolveCopies(copies []entry) (entry, error) {
	kept := copies[0].withCorruptFlag(true)
	for _, e := range copies {
		err := s.readSegment(e.segment, fromMedium, func(file io.ReaderAt) error { return s.verifyRecord(file, e) })
		if err == nil {
			kept = e.withCorruptFlag(false)
			break
		}
		if !isCorruption(err) {
			return entry{}, fmt.Errorf("verify blob %s in %s: %w", e.id, e.segment.formatFileName(segmentSuffix), err)
		}
	}
	if kept.isCorrupt() {
		s.catalog.segments[kept.segment].hasUnsavedFlags = true
	}
	for _, e := range copies {
		if !e.isSameRecord(kept) {
			s.catalog.discardRecord(e)
		}
	}
	return kept, nil
}

// segmentLoader reuses its buffers from one segment to the next.
type segmentLoader struct {
	store   *Store
	content []byte
	entries []entry
}

// loadSegment returns a segment and its records that are not deleted. The entries are valid until
// the next call.
func (l *segmentLoader) loadSegment(number segmentNumber) (*segment, []entry, error) {
	d := l.store.directory
	info, err := d.statSegment(number)
	if err != nil {
		return nil, nil, err
	}
	seg := &segment{number: number}
	// An index file of zeros has a valid checksum only when empty, and an empty one saves no scan.
	content, err := d.readChecksummedFile(number.formatFileName(indexSuffix), l.content)
	if err == nil && len(content) > 0 {
		l.content, l.entries = content, decodeIndexFile(l.entries[:0], number, content)
	} else {
		l.entries, err = l.store.rebuildIndexFile(seg, info.Size())
		if err != nil {
			return nil, nil, fmt.Errorf("scan %s: %w", number.formatFileName(segmentSuffix), err)
		}
	}
	entries := l.entries
	for len(entries) > 0 && entries[len(entries)-1].getEndOffset() > info.Size() {
		entries = entries[:len(entries)-1]
	}
	if len(entries) > 0 {
		seg.allocatedBytes = min(getAllocatedBytes(info), entries[len(entries)-1].getEndOffset())
	}
	deletions, err := d.readFile(number.formatFileName(deletionSuffix), l.content)
	if isNotExist(err) {
		return seg, entries, nil
	} else if err != nil {
		return nil, nil, err
	}
	entries, pending := applyDeletions(entries, deletions)
	// A gap in a segment with unreadable pages may hold a record that the scan could not see.
	if pending.hasStrayBytes && !seg.hasUnreadablePages {
		seg.scheduleErasure(listGaps(entries, info.Size())...)
	} else {
		seg.scheduleErasure(pending.records...)
	}
	seg.hasRecoveredErasures = seg.needsErasure()
	return seg, entries, nil
}

// rebuildIndexFile scans a segment on the medium. It syncs the segment first, because a killed
// process can leave records that are readable but not durable. That sync succeeds even if an
// earlier one failed, so only the medium tells which records exist.
func (s *Store) rebuildIndexFile(seg *segment, size int64) ([]entry, error) {
	number := seg.number
	file, err := s.directory.openForWriting(number.formatFileName(segmentSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := syncFile(file); err != nil {
		return nil, err
	}
	uncached.EvictPages(file, 0, size)
	var reader zeroFillingReader
	var entries []entry
	address := recordAddress{disk: s.diskID, segment: number}
	err = s.directory.readMedium(number, func(medium io.ReaderAt) (err error) {
		reader.file = medium
		entries, err = scanSegment(io.NewSectionReader(&reader, 0, size), size, address)
		return err
	})
	if err != nil {
		return nil, err
	}
	seg.hasUnreadablePages = reader.unreadablePageCount > 0
	if seg.hasUnreadablePages {
		s.options.Logger.Error("segment has unreadable pages; their blobs will be copied from other nodes",
			"segment", number, "pages", reader.unreadablePageCount, "records", len(entries))
		return entries, nil
	}
	s.options.Logger.Info("scanned segment without a valid index file", "segment", number, "records", len(entries))
	// The marker outlives this process, whose successor finds an index file and scans nothing.
	if err := s.directory.appendMarker(number, strayBytesMarker); err != nil {
		s.options.Logger.Warn("cannot schedule the erasure of torn writes; the next start scans the segment",
			"segment", number, "error", err)
		return entries, nil
	}
	s.writeIndexFile(number, entries)
	return entries, nil
}
