package blobstore

// Erasure removes the bytes of deleted records from the segment files.
//
// Goal: soon after Delete, no file holds a byte of the blob's data, name or descriptor, whatever
// the blob's size and however little garbage its segment has.
//
// Invariants:
//   - A record is erased only after its deletion is durable. Otherwise a crash would leave an
//     entry for a record of zeros, which would count as a copy.
//   - The deletion file gets erasedMarker only after every earlier deletion in it is durably
//     erased. A start repeats the erasure of the deletions that follow the last marker.
//
// Steps: syncDeletions appends the deletions to the deletion file and to pendingErasures. A step
// merges adjacent extents, turns the whole blocks of the large ones into holes, overwrites the rest
// with zeros and syncs the segment. The step that empties pendingErasures appends the marker.
//
// Example, with blocks of 4,096 bytes: a record at [1,000, 31,000) is overwritten, and compaction
// reclaims its space later. One at [1,000, 2,001,000) becomes a hole at [4,096, 1,998,848) and
// zeros on both sides. The records in the same blocks are rewritten with their own bytes.

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
)

const (
	// minHoleBytes is the size from which an extent is deallocated in place. The space of a smaller
	// one is left to compaction. journal/space-reclamation.md has the measurements.
	minHoleBytes = 256 << 10
	// One step, and so one fsync, covers at most maxErasuresPerStep extents and maxErasedBytesPerStep.
	maxErasuresPerStep    = 256
	maxErasedBytesPerStep = 32 << 20
)

// EraseStep does one small step of erasing deleted blobs. It copies nothing, so it needs no budget.
// Call it until Done. CompactStep does the same work, but only between two segments that it copies.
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
	for _, seg := range s.catalog.changedSegments {
		totalBytes += seg.unerasedBytes
	}
	return totalBytes
}

func (s *Store) runErasureStep() (hadWork bool, err error) {
	// Removal needs no free space, so it precedes the deletion files, which do.
	if seg := s.findChangedSegment((*segment).isRemovable); seg != nil {
		return true, s.removeSegment(seg)
	}
	// New deletions wait for the pending erasures, so that a steady stream of them starves no segment.
	seg := s.findChangedSegment((*segment).needsErasure)
	if seg == nil {
		if err := s.syncDeletions(); err != nil {
			return true, err
		}
		seg = s.findChangedSegment((*segment).needsErasure)
	}
	if seg == nil {
		return false, nil
	}
	return true, s.eraseNextExtents(seg)
}

// eraseNextExtents erases the first of a segment's pendingErasures. The caller holds maintenanceMutex.
func (s *Store) eraseNextExtents(seg *segment) error {
	s.mutex.RLock()
	count, totalBytes := 0, int64(0)
	for count < min(len(seg.pendingErasures), maxErasuresPerStep) && totalBytes < maxErasedBytesPerStep {
		totalBytes += seg.pendingErasures[count].getSize()
		count++
	}
	extents := slices.Clone(seg.pendingErasures[:count])
	s.mutex.RUnlock()

	if seg.hasRecoveredErasures {
		if err := s.directory.rewriteDeletions(seg.number); err != nil {
			return err
		}
	}
	err := s.editSegment(seg, func(file vfs.File) error {
		for _, erased := range mergeExtents(extents) {
			if seg.hasRecoveredErasures {
				// The cache may hold zeros that a failed write-back never stored.
				uncached.EvictPages(file, erased.start, erased.end)
			}
			if err := s.eraseExtent(seg, file, erased); err != nil {
				return err
			}
		}
		return syncFile(file)
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	seg.pendingErasures = seg.pendingErasures[count:]
	seg.unerasedBytes -= totalBytes
	isComplete := len(seg.pendingErasures) == 0
	if isComplete {
		seg.pendingErasures, seg.hasRecoveredErasures = nil, false
	}
	s.mutex.Unlock()
	if !isComplete {
		return nil
	}
	return s.directory.appendMarker(seg.number, erasedMarker)
}

// editSegment calls edit with the segment's file, unless another program has removed it.
func (s *Store) editSegment(seg *segment, edit func(vfs.File) error) error {
	if _, err := s.directory.statSegment(seg.number); isNotExist(err) {
		return nil
	}
	file, err := s.directory.openForWriting(seg.number.formatFileName(segmentSuffix))
	if err != nil {
		return err
	}
	return errors.Join(edit(file), file.Close())
}

// mergeExtents sorts extents in place and joins those that touch.
func mergeExtents(extents []extent) []extent {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	merged := extents[:0]
	for _, next := range extents {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (s *Store) eraseExtent(seg *segment, file vfs.File, erased extent) error {
	if erased.getSize() < minHoleBytes {
		return overwriteWithZeros(file, erased)
	}
	hole, err := s.deallocateBlocks(seg, file, erased)
	if err != nil {
		return err
	}
	if err := overwriteWithZeros(file, extent{start: erased.start, end: hole.start}); err != nil {
		return err
	}
	return overwriteWithZeros(file, extent{start: hole.end, end: erased.end})
}

// deallocateBlocks turns the whole blocks of an extent into a hole, and returns the hole. It is
// empty on a file system without holes, where copying reclaims the space.
func (s *Store) deallocateBlocks(seg *segment, file vfs.File, garbage extent) (extent, error) {
	hole := extent{start: s.directory.geometry.AlignUp(garbage.start), end: s.directory.geometry.AlignDown(garbage.end)}
	noHole := extent{start: garbage.start, end: garbage.start}
	if hole.getSize() <= 0 {
		return noHole, nil
	}
	// Only the extents of the previous process can be holes already.
	freedBytes := hole.getSize()
	if seg.hasRecoveredErasures {
		freedBytes = measureBlockBytes(file)
	}
	if err := punchHole(file, hole); errors.Is(err, errors.ErrUnsupported) {
		return noHole, nil
	} else if err != nil {
		return noHole, err
	}
	if seg.hasRecoveredErasures {
		freedBytes = max(0, freedBytes-measureBlockBytes(file))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog.addAllocatedBytes(seg, -min(freedBytes, seg.getGarbageBytes()))
	return hole, nil
}

// overwriteWithZeros writes only where a page is readable and not zero. It therefore fills no hole,
// extends no file, and does not fail on the bad sector for which a record was replaced.
func overwriteWithZeros(file vfs.File, erased extent) error {
	content := buffer.Get(int(min(erased.getSize(), stepBytes)))
	defer content.Release()
	for start := erased.start; start < erased.end; start += stepBytes {
		chunk := content.Bytes[:min(erased.end-start, stepBytes)]
		length, err := (&zeroFillingReader{file: file}).ReadAt(chunk, start)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for _, run := range findNonzeroPages(chunk[:length], start) {
			zeros := chunk[run.start-start : run.end-start]
			clear(zeros)
			if _, err := file.WriteAt(zeros, run.start); err != nil {
				return err
			}
		}
	}
	return nil
}

// findNonzeroPages returns the runs of pages that hold a byte other than zero, in content that was
// read at offset.
func findNonzeroPages(content []byte, offset int64) []extent {
	var pages []extent
	for len(content) > 0 {
		page := content[:min(len(content), int(pageSize-offset%pageSize))]
		if bytes.Count(page, []byte{0}) < len(page) {
			pages = append(pages, extent{start: offset, end: offset + int64(len(page))})
		}
		content, offset = content[len(page):], offset+int64(len(page))
	}
	return mergeExtents(pages)
}

// listGaps returns the parts of a file of the given size that belong to none of entries, which are
// in ascending order of offset.
func listGaps(entries []entry, size int64) []extent {
	var gaps []extent
	var position int64
	for _, e := range entries {
		if position < int64(e.offset) {
			gaps = append(gaps, extent{start: position, end: int64(e.offset)})
		}
		position = max(position, e.getEndOffset())
	}
	if position < size {
		gaps = append(gaps, extent{start: position, end: size})
	}
	return gaps
}
