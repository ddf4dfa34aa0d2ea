package blobstore

// Erasure removes the bytes of deleted records from the segment files.
//
// Goal: soon after Delete, no file holds a byte of the blob's data, name or descriptor, whatever
// the blob's size and however little garbage its segment has.
//
// Invariants:
//   - A record is erased only after its deletion is durable. Otherwise a crash would leave an
//     entry for a record of zeros, which would count as a copy.
//   - The deletion file gets ErasedMarker only after every earlier deletion in it is durably
//     erased. A start repeats the erasure of the deletions that follow the last marker.
//
// Steps: syncDeletions appends the deletions to the deletion file and to PendingErasures. A step
// merges adjacent extents, turns their whole blocks into holes, overwrites the rest with zeros and syncs
// the segments together. The step that empties PendingErasures appends the marker.
//
// An isolated record (batch_layout.go) becomes a hole with its padding, which takes no seek. With blocks of
// 4,096 bytes, a packed record at [1,000, 31,000) becomes a hole at [4,096, 28,672) and zeros on both
// sides. Those two blocks hold other records too, which double_write.go protects.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/catalog"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

const (
	// minHoleBytes is the size from which compaction leaves a deleted record to the erasure. It does not wait
	// for the holes of smaller ones. journal/space-reclamation.md has the measurements.
	minHoleBytes = 256 << 10
	// One step, and so one flush, covers at most maxErasuresPerStep extents and maxErasedBytesPerStep.
	maxErasuresPerStep    = 256
	maxErasedBytesPerStep = 32 << 20
)

// EraseStep does one small step of erasing deleted blobs. It copies nothing, so it needs no budget.
// Call it until Done.
func (s *Store) EraseStep() (Progress, error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.saveCorruptFlags()
	var hadWork bool
	err := s.runWithReserve(func() (err error) {
		hadWork, err = s.runErasureStep()
		return err
	})
	return Progress{Done: !hadWork}, err
}

// CountUnerasedBytes returns the size of the deleted records that may still hold bytes. It performs no I/O.
func (s *Store) CountUnerasedBytes() (totalBytes int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, seg := range s.catalog.ChangedSegments {
		totalBytes += seg.UnerasedBytes + int64(seg.UnerasedPageCount)*pageSize
	}
	return totalBytes
}

// WaitUntilErased durably erases every record that was deleted, replaced or copied before the call.
func (s *Store) WaitUntilErased(ctx context.Context) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	err := s.runWithReserve(s.syncDeletions)
	hasWork := func(seg *catalog.Segment) bool { return seg.NeedsErasure() || seg.IsRemovable() }
	for err == nil && s.findChangedSegment(hasWork) != nil {
		if err = ctx.Err(); err == nil {
			err = s.runWithReserve(func() error {
				_, err := s.runErasureStep()
				return err
			})
		}
	}
	hasUnerasedPages := func(seg *catalog.Segment) bool { return seg.UnerasedPageCount > 0 }
	if seg := s.findChangedSegment(hasUnerasedPages); err == nil && seg != nil {
		return model.Errorf(model.CodeUnavailable,
			"%s has unreadable pages that hold deleted bytes until compaction has removed the file; "+
				"that may wait until every partition has all its verified copies",
			seg.Number.FormatFileName(segment.RecordSuffix))
	}
	return err
}

func (s *Store) runErasureStep() (hadWork bool, err error) {
	// Removal needs no free space, so it precedes the deletion files, which do.
	if seg := s.findChangedSegment((*catalog.Segment).IsRemovable); seg != nil {
		return true, s.removeSegment(seg)
	}
	// New deletions wait for the pending erasures, so that a steady stream of them starves no segment.
	erasures := s.selectErasures()
	if len(erasures) == 0 {
		if err := s.syncDeletions(); err != nil {
			return true, err
		}
		s.mergeCopiedErasures()
		erasures = s.selectErasures()
	}
	if len(erasures) == 0 {
		return false, nil
	}
	if err = s.runErasures(erasures); err != nil {
		// The next attempt must not count the holes of this one again.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, erasure := range erasures {
			erasure.segment.HasRecoveredErasures = erasure.segment.NeedsErasure()
		}
	}
	return true, err
}

// getErasureClass raises the floor once the deleted records no longer fit one step.
func (s *Store) getErasureClass() diskqueue.Class {
	recordCount := 0
	s.mutex.RLock()
	for _, seg := range s.catalog.ChangedSegments {
		recordCount += len(seg.UnsyncedDeletions) + len(seg.PendingErasures)
	}
	s.mutex.RUnlock()
	if recordCount > maxErasuresPerStep {
		return s.getReclaimClass(diskqueue.Repair)
	}
	return s.getReclaimClass(diskqueue.Erasure)
}

// segmentErasure is one step's part of a segment's PendingErasures.
type segmentErasure struct {
	segment    *catalog.Segment
	extents    []segment.Extent
	totalBytes int64
}

// selectErasures returns the work of one step, in the order of the disk.
func (s *Store) selectErasures() (erasures []*segmentErasure) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	extentCount, totalBytes := 0, int64(0)
	for _, seg := range s.catalog.ListChangedSegments() {
		erasure := &segmentErasure{segment: seg}
		for _, pending := range seg.PendingErasures {
			if extentCount == maxErasuresPerStep || totalBytes >= maxErasedBytesPerStep {
				break
			}
			erasure.extents, erasure.totalBytes = append(erasure.extents, pending), erasure.totalBytes+pending.GetSize()
			extentCount, totalBytes = extentCount+1, totalBytes+pending.GetSize()
		}
		if len(erasure.extents) > 0 && len(erasures) < maxFilesPerBatch {
			erasures = append(erasures, erasure)
		}
	}
	return erasures
}

// runErasures erases the extents durably, and records that. The caller holds maintenanceMutex.
func (s *Store) runErasures(erasures []*segmentErasure) error {
	files := s.directory.newFileBatch(s.getErasureClass())
	defer files.close()
	var blocks []partialBlock
	for _, erasure := range erasures {
		segmentBlocks, err := s.eraseExtents(files, erasure)
		if err != nil {
			return err
		}
		blocks = append(blocks, segmentBlocks...)
	}
	if err := files.writeBlocksAndSync(blocks); err != nil {
		return err
	}
	var err error
	for _, erasure := range erasures {
		if seg := erasure.segment; s.recordErasure(erasure) && !seg.HasPartialAppend && err == nil {
			// The marker is not synced: its loss only repeats an erasure.
			err = files.appendElements(seg.Number, []byte(segment.ErasedMarker))
		}
	}
	return err
}

// recordErasure reports whether all durable deletions of the segment are erased.
func (s *Store) recordErasure(erasure *segmentErasure) (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seg := erasure.segment
	seg.PendingErasures = seg.PendingErasures[len(erasure.extents):]
	seg.UnerasedBytes -= erasure.totalBytes
	if !seg.NeedsErasure() {
		seg.PendingErasures, seg.HasRecoveredErasures = nil, false
	}
	return !seg.NeedsErasure() && seg.UnerasedPageCount == 0
}

// eraseExtents erases the whole blocks of the extents, and returns the new content of the blocks that they cover
// in part. It syncs nothing. The pages that it cannot read count as unerased.
func (s *Store) eraseExtents(files *fileBatch, erasure *segmentErasure) ([]partialBlock, error) {
	seg, geometry := erasure.segment, s.directory.geometry
	if err := files.syncRecoveredDeletions(seg); err != nil {
		return nil, err
	}
	file, err := files.openSegment(seg.Number)
	if file == nil {
		return nil, err
	}
	var edges []segment.Extent
	for _, erased := range segment.MergeExtents(slices.Clone(erasure.extents)) {
		if seg.HasRecoveredErasures {
			// The cache may hold zeros that a failed write-back never stored.
			uncached.EvictPages(file, erased.Start, erased.End)
		}
		start := min(geometry.AlignUp(erased.Start), erased.End)
		end := max(geometry.AlignDown(erased.End), start)
		if err := s.eraseWholeBlocks(files.job, seg, file, segment.Extent{Start: start, End: end}); err != nil {
			return nil, err
		}
		edges = append(edges,
			segment.Extent{Start: erased.Start, End: start}, segment.Extent{Start: end, End: erased.End})
	}
	edges = slices.DeleteFunc(edges, func(edge segment.Extent) bool { return edge.GetSize() == 0 })
	blocks, unreadableCount, err := files.readPartialBlocks(seg.Number, file, edges)
	s.addUnerasedPages(seg, unreadableCount)
	return blocks, err
}

// eraseWholeBlocks deallocates an aligned extent, or overwrites it on a file system without holes.
func (s *Store) eraseWholeBlocks(job *diskqueue.Job, seg *catalog.Segment, file vfs.File, erased segment.Extent) error {
	if erased.GetSize() == 0 {
		return nil
	}
	job.BeginOperation(diskqueue.Other, 0)
	if hole, err := s.deallocateBlocks(seg, file, erased); err != nil || hole == erased {
		return err
	}
	unreadablePageCount, err := overwriteWithZeros(job, file, erased)
	s.addUnerasedPages(seg, unreadablePageCount)
	return err
}

func (s *Store) addUnerasedPages(seg *catalog.Segment, pageCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seg.UnerasedPageCount += pageCount
}

// openSegment returns no file and no error if another program has removed the segment.
func (b *fileBatch) openSegment(number segment.Number) (vfs.File, error) {
	b.job.BeginOperation(diskqueue.Other, 0)
	if _, err := b.directory.statSegment(number); isNotExist(err) {
		return nil, nil
	}
	return b.openFile(number.FormatFileName(segment.RecordSuffix))
}

// deallocateBlocks turns the whole blocks of an extent into a hole, and returns the hole. It is
// empty on a file system without holes, where copying reclaims the space.
func (s *Store) deallocateBlocks(seg *catalog.Segment, file vfs.File, garbage segment.Extent) (segment.Extent, error) {
	hole := segment.Extent{Start: s.directory.geometry.AlignUp(garbage.Start),
		End: s.directory.geometry.AlignDown(garbage.End)}
	noHole := segment.Extent{Start: garbage.Start, End: garbage.Start}
	if hole.GetSize() <= 0 {
		return noHole, nil
	}
	// Only the extents of the previous process and those of a segment in compaction can overlap earlier holes.
	mayOverlapHoles := seg.HasRecoveredErasures || (s.compaction != nil && s.compaction.segment == seg)
	freedBytes := hole.GetSize()
	if mayOverlapHoles {
		freedBytes = measureBlockBytes(file)
	}
	if err := punchHole(file, hole); errors.Is(err, errors.ErrUnsupported) {
		return noHole, nil
	} else if err != nil {
		return noHole, err
	}
	if s.directory.holesKeepSpace {
		return hole, nil // It counts as garbage, which compaction reclaims.
	}
	if mayOverlapHoles {
		freedBytes = max(0, freedBytes-measureBlockBytes(file))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog.AddAllocatedBytes(seg, -min(freedBytes, seg.GetGarbageBytes()))
	return hole, nil
}

// overwriteWithZeros writes only where a page is readable and not zero. It therefore fills no hole,
// extends no file, and does not fail on the bad sector for which a record was replaced.
func overwriteWithZeros(job *diskqueue.Job, file vfs.File, erased segment.Extent) (unreadablePageCount int, _ error) {
	const chunkBytes = 1 << 20
	reader := zeroFillingReader{file: file}
	content := buffer.Get(int(min(erased.GetSize(), chunkBytes)))
	defer content.Release()
	for start := erased.Start; start < erased.End; start += chunkBytes {
		chunk := content.Bytes[:min(erased.End-start, chunkBytes)]
		beginCachedRead(job, file, segment.Extent{Start: start, End: start + int64(len(chunk))})
		length, err := reader.ReadAt(chunk, start)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		for _, run := range findNonzeroPages(chunk[:length], start) {
			zeros := chunk[run.Start-start : run.End-start]
			clear(zeros)
			if _, err := file.WriteAt(zeros, run.Start); err != nil {
				return 0, err
			}
			// Dirty pages that accumulated would reach the disk in one burst, with the fsync of a commit.
			job.BeginOperation(diskqueue.Write, run.GetSize())
			if err := writeBack(file, run); err != nil {
				return 0, err
			}
		}
	}
	return len(reader.unreadablePages), nil
}

// findNonzeroPages returns the runs of pages that hold a byte other than zero, in content that was
// read at offset.
func findNonzeroPages(content []byte, offset int64) []segment.Extent {
	var pages []segment.Extent
	for len(content) > 0 {
		page := content[:min(len(content), int(pageSize-offset%pageSize))]
		if bytes.Count(page, []byte{0}) < len(page) {
			pages = append(pages, segment.Extent{Start: offset, End: offset + int64(len(page))})
		}
		content, offset = content[len(page):], offset+int64(len(page))
	}
	return segment.MergeExtents(pages)
}
