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
// merges adjacent extents, turns the whole blocks of the large ones into holes, overwrites the rest
// with zeros and syncs the segment. The step that empties PendingErasures appends the marker.
//
// Example, with blocks of 4,096 bytes: a record at [1,000, 31,000) is overwritten, and compaction
// reclaims its space later. One at [1,000, 2,001,000) becomes a hole at [4,096, 1,998,848) and
// zeros on both sides. The records in the same blocks are rewritten with their own bytes.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/data/catalog"
	"photostore/internal/data/segment"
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
	for _, seg := range s.catalog.ChangedSegments {
		totalBytes += seg.UnerasedBytes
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
	return err
}

func (s *Store) runErasureStep() (hadWork bool, err error) {
	// Removal needs no free space, so it precedes the deletion files, which do.
	if seg := s.findChangedSegment((*catalog.Segment).IsRemovable); seg != nil {
		return true, s.removeSegment(seg)
	}
	// New deletions wait for the pending erasures, so that a steady stream of them starves no segment.
	seg := s.findChangedSegment((*catalog.Segment).NeedsErasure)
	if seg == nil {
		if err := s.syncDeletions(); err != nil {
			return true, err
		}
		seg = s.findChangedSegment((*catalog.Segment).NeedsErasure)
	}
	if seg == nil {
		return false, nil
	}
	return true, s.eraseNextExtents(seg)
}

// eraseNextExtents erases the first of a segment's PendingErasures. The caller holds maintenanceMutex.
func (s *Store) eraseNextExtents(seg *catalog.Segment) error {
	s.mutex.RLock()
	count, totalBytes := 0, int64(0)
	for count < min(len(seg.PendingErasures), maxErasuresPerStep) && totalBytes < maxErasedBytesPerStep {
		totalBytes += seg.PendingErasures[count].GetSize()
		count++
	}
	extents := slices.Clone(seg.PendingErasures[:count])
	s.mutex.RUnlock()

	if seg.HasRecoveredErasures {
		if err := s.directory.rewriteDeletions(seg.Number); err != nil {
			return err
		}
	}
	err := s.editSegment(seg, func(file vfs.File) error {
		for _, erased := range segment.MergeExtents(extents) {
			if seg.HasRecoveredErasures {
				// The cache may hold zeros that a failed write-back never stored.
				uncached.EvictPages(file, erased.Start, erased.End)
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
	seg.PendingErasures = seg.PendingErasures[count:]
	seg.UnerasedBytes -= totalBytes
	isComplete := len(seg.PendingErasures) == 0
	if isComplete {
		seg.PendingErasures, seg.HasRecoveredErasures = nil, false
	}
	s.mutex.Unlock()
	if !isComplete || seg.HasPartialAppend {
		return nil
	}
	return s.directory.appendMarker(seg.Number, segment.ErasedMarker)
}

// editSegment calls edit with the segment's file, unless another program has removed it.
func (s *Store) editSegment(seg *catalog.Segment, edit func(vfs.File) error) error {
	if _, err := s.directory.statSegment(seg.Number); isNotExist(err) {
		return nil
	}
	file, err := s.directory.openForWriting(seg.Number.FormatFileName(segment.RecordSuffix))
	if err != nil {
		return err
	}
	return errors.Join(edit(file), file.Close())
}

func (s *Store) eraseExtent(seg *catalog.Segment, file vfs.File, erased segment.Extent) error {
	if erased.GetSize() < minHoleBytes {
		return overwriteWithZeros(file, erased)
	}
	hole, err := s.deallocateBlocks(seg, file, erased)
	if err != nil {
		return err
	}
	if err := overwriteWithZeros(file, segment.Extent{Start: erased.Start, End: hole.Start}); err != nil {
		return err
	}
	return overwriteWithZeros(file, segment.Extent{Start: hole.End, End: erased.End})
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
	// Only the extents of the previous process can be holes already.
	freedBytes := hole.GetSize()
	if seg.HasRecoveredErasures {
		freedBytes = measureBlockBytes(file)
	}
	if err := punchHole(file, hole); errors.Is(err, errors.ErrUnsupported) {
		return noHole, nil
	} else if err != nil {
		return noHole, err
	}
	if seg.HasRecoveredErasures {
		freedBytes = max(0, freedBytes-measureBlockBytes(file))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog.AddAllocatedBytes(seg, -min(freedBytes, seg.GetGarbageBytes()))
	return hole, nil
}

// overwriteWithZeros writes only where a page is readable and not zero. It therefore fills no hole,
// extends no file, and does not fail on the bad sector for which a record was replaced.
func overwriteWithZeros(file vfs.File, erased segment.Extent) error {
	content := buffer.Get(int(min(erased.GetSize(), stepBytes)))
	defer content.Release()
	for start := erased.Start; start < erased.End; start += stepBytes {
		chunk := content.Bytes[:min(erased.End-start, stepBytes)]
		length, err := (&zeroFillingReader{file: file}).ReadAt(chunk, start)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for _, run := range findNonzeroPages(chunk[:length], start) {
			zeros := chunk[run.Start-start : run.End-start]
			clear(zeros)
			if _, err := file.WriteAt(zeros, run.Start); err != nil {
				return err
			}
		}
	}
	return nil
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
