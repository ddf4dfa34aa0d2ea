package blobstore

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"photostore/internal/cluster/model"
	"photostore/internal/data/catalog"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

const (
	// minStepBytes is the step of copying on a file system without free space, and fits the smallest reserve.
	minStepBytes = reserveUnit / 4
	// While space is low, lowSpaceRunCount runs share the wait for one commit.
	lowSpaceRunCount = 4
	// A segment is copied when garbage is at least this percentage of it and at least minGarbageBytes.
	garbagePercent         = 30
	lowSpaceGarbagePercent = 5
	minGarbageBytes        = 64 << 10
	// deletedEntryBytes remain in the index and deletion files when a record has become a hole.
	deletedEntryBytes = 36
)

// Progress is the result of one step of background work.
type Progress struct {
	// Bytes is the amount of blob data that the step read, by which the caller paces the work.
	Bytes int64
	// Done is set when compaction has no more work, or when a scrub pass is complete.
	Done bool
}

// compaction is the copying of one segment's live records to the active segment.
type compaction struct {
	segment *catalog.Segment
	// remaining holds the records to copy, in ascending order of offset.
	remaining []segment.Entry
	// freedOffset is the end of the prefix that has been deallocated, or scheduled for that.
	freedOffset int64
	// skippedRecord is set once a corrupt record was left in the copied prefix.
	skippedRecord bool
}

// CompactStep does one small step of returning the space that EraseStep leaves allocated. It removes a segment
// without live records, or copies live records out of a segment with much garbage. Call it until Done, and
// again every few seconds: it performs no I/O when there is no work.
func (s *Store) CompactStep() (Progress, error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var progress Progress
	err := s.runWithReserveAbove(s.getErasureReserveBytes(), func() (err error) {
		progress, err = s.runCompactionStep()
		return err
	})
	return progress, err
}

func (s *Store) runCompactionStep() (Progress, error) {
	if seg := s.findChangedSegment((*catalog.Segment).IsRemovable); seg != nil {
		return Progress{}, s.removeSegment(seg)
	}
	if s.compaction != nil {
		return s.copyRecords()
	}
	if seg := s.selectSegmentToCopy(); seg != nil {
		s.sealSegment(seg)
		s.compaction = &compaction{segment: seg, remaining: s.collectEntries(seg.Number)}
		return Progress{}, nil
	}
	return Progress{Done: true}, s.updateReserveFile()
}

// findChangedSegment returns the oldest changed segment that satisfies the predicate, or nil.
func (s *Store) findChangedSegment(predicate func(*catalog.Segment) bool) *catalog.Segment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var oldest *catalog.Segment
	for _, seg := range s.catalog.ChangedSegments {
		if predicate(seg) && (oldest == nil || seg.Number < oldest.Number) {
			oldest = seg
		}
	}
	return oldest
}

// selectSegmentToCopy returns the segment with the highest share of garbage if copying it is worth
// the I/O, and takes the segments without work out of ChangedSegments. A segment with a corrupt
// record stays as it is until that record is replaced or deleted.
func (s *Store) selectSegmentToCopy() *catalog.Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	minPercent := int64(garbagePercent)
	if s.space.isLow {
		minPercent = lowSpaceGarbagePercent
	}
	var best *catalog.Segment
	var bestGarbageBytes int64
	for _, seg := range s.catalog.ListChangedSegments() {
		garbageBytes := seg.GetGarbageBytes() - s.countFutureHoleBytes(seg) + int64(seg.DeletedCount)*deletedEntryBytes
		isCopyable := seg.CorruptCount == 0 && !seg.HasUnreadablePages
		hasEnoughGarbage := garbageBytes >= minGarbageBytes && garbageBytes*100 >= seg.AllocatedBytes*minPercent
		if isCopyable && (hasEnoughGarbage || seg.UnerasedPageCount > 0) {
			if best == nil || garbageBytes*best.AllocatedBytes > bestGarbageBytes*seg.AllocatedBytes {
				best, bestGarbageBytes = seg, garbageBytes
			}
		} else if len(seg.UnsyncedDeletions)+seg.UnerasedPageCount == 0 && !seg.NeedsErasure() && !seg.HasUnsavedFlags {
			delete(s.catalog.ChangedSegments, seg.Number)
		}
	}
	return best
}

// countFutureHoleBytes returns the garbage that the erasure will free without a copy.
func (s *Store) countFutureHoleBytes(seg *catalog.Segment) (totalBytes int64) {
	addExtent := func(extent segment.Extent) {
		if extent.GetSize() >= minHoleBytes && !s.directory.holesKeepSpace {
			totalBytes += extent.GetSize()
		}
	}
	for _, e := range seg.UnsyncedDeletions {
		addExtent(e.GetExtent())
	}
	for _, extent := range seg.PendingErasures {
		addExtent(extent)
	}
	return totalBytes
}

func (s *Store) sealSegment(seg *catalog.Segment) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.writer.segment == seg {
		s.sealActiveSegment()
	}
}

// collectEntries returns the live records of a sealed segment in ascending order of offset. It
// reads the catalog, so the result does not depend on the segment's files being intact.
func (s *Store) collectEntries(number segment.Number) []segment.Entry {
	var entries []segment.Entry
	for _, id := range s.ListPartitions() {
		s.mutex.RLock()
		for _, e := range s.catalog.GetEntries(id) {
			if e.Segment == number {
				entries = append(entries, e)
			}
		}
		s.mutex.RUnlock()
	}
	slices.SortFunc(entries, func(a, b segment.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	return entries
}

// removeSegment removes a segment, unless it is active and receives a record before it is sealed.
func (s *Store) removeSegment(seg *catalog.Segment) error {
	s.sealSegment(seg)
	s.mutex.RLock()
	liveCount := seg.LiveCount
	s.mutex.RUnlock()
	if liveCount > 0 {
		return nil
	}
	err := s.options.Queue.RunOperation(s.getReclaimClass(diskqueue.Repair), diskqueue.Sync, 0, func() error {
		if err := s.directory.removeFile(seg.Number.FormatFileName(segment.RecordSuffix)); err != nil {
			return err
		}
		s.readers.evict(seg.Number)
		return s.directory.sync()
	})
	if err != nil {
		return err
	}
	if s.compaction != nil && s.compaction.segment == seg {
		s.compaction = nil
	}
	s.mutex.Lock()
	s.catalog.AddAllocatedBytes(seg, -seg.AllocatedBytes)
	delete(s.catalog.Segments, seg.Number)
	delete(s.catalog.ChangedSegments, seg.Number)
	s.mutex.Unlock()
	return errors.Join(
		s.directory.removeFile(seg.Number.FormatFileName(segment.IndexSuffix)),
		s.directory.removeFile(seg.Number.FormatFileName(segment.DeletionSuffix)),
	)
}

// copyRecords copies the next records of the current compaction through the commit queue.
func (s *Store) copyRecords() (Progress, error) {
	c := s.compaction
	if usage := s.GetUsage(); usage.Full || usage.AvailableBytes < 2*diskqueue.MaxRunBytes {
		if err := s.freeCopiedPrefix(c); err != nil {
			return Progress{}, err
		}
	}
	var requests []writeRequest
	var progress Progress
	remaining, runBytes := c.remaining, s.options.Queue.GetRunBytes()
	for limitBytes := s.getCompactionStepBytes(runBytes); len(remaining) > 0; {
		if progress.Bytes > 0 && int64(remaining[0].GetRecordSize()) > limitBytes {
			break
		}
		run, blobs := selectRun(remaining, min(runBytes, limitBytes)), map[int]Blob{}
		content := s.readRun(s.getReclaimClass(diskqueue.Routine), run, func(index int, blob Blob, isValid bool) {
			if isValid {
				blobs[index] = blob
			}
		})
		defer content.Release()
		copies, copiedBytes, err := s.planCopies(run, blobs)
		if err != nil {
			return Progress{}, err
		}
		requests, remaining = append(requests, copies...), remaining[len(run):]
		progress.Bytes += int64(copiedBytes)
		limitBytes -= run[len(run)-1].GetEndOffset() - int64(run[0].Offset)
	}
	if err := s.commitCopies(requests); err != nil {
		return Progress{}, err
	}
	if c.remaining = remaining; len(remaining) == 0 {
		s.compaction = nil
	}
	return progress, nil
}

// getCompactionStepBytes returns the part of a segment that one step copies. It may use the headroom.
// It takes half of what Options.CapacityBytes leaves, or minPackedBytes, without which a full disk would stay full.
func (s *Store) getCompactionStepBytes(runBytes int64) int64 {
	const freeSpaceDivisor = 16
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stepBytes := runBytes
	if s.space.isLow {
		freeBytes := s.space.freeBytes + s.space.headroomBytes
		stepBytes = max(min(lowSpaceRunCount*runBytes, diskqueue.MaxRunBytes, freeBytes/freeSpaceDivisor), minStepBytes)
	}
	if s.options.CapacityBytes > 0 {
		stepBytes = min(stepBytes, max((s.options.CapacityBytes-s.catalog.AllocatedBytes)/2, minPackedBytes))
	}
	return stepBytes
}

// mergeCopiedErasures replaces the pending erasures in the copied part of a segment by one, which costs one
// hole instead of several seeks for each record. The deletions in that part must be durable.
func (s *Store) mergeCopiedErasures() {
	c := s.compaction
	if c == nil || len(c.remaining) == 0 || c.skippedRecord {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	prefix := segment.Extent{Start: c.freedOffset, End: int64(c.remaining[0].Offset)}
	seg, pending := c.segment, c.segment.PendingErasures
	others := slices.DeleteFunc(pending, func(extent segment.Extent) bool {
		return extent.Start >= prefix.Start && extent.End <= prefix.End
	})
	if len(others) < len(pending) {
		seg.PendingErasures, seg.UnerasedBytes, c.freedOffset = nil, 0, s.directory.geometry.AlignDown(prefix.End)
		seg.ScheduleErasure(append(others, prefix)...)
	}
}

// freeCopiedPrefix deallocates the copied part of the segment, so that compaction of a full disk
// needs free space for one step and not for a whole segment.
func (s *Store) freeCopiedPrefix(c *compaction) error {
	if len(c.remaining) == 0 || c.skippedRecord {
		return nil
	}
	if err := s.syncDeletions(); err != nil {
		return err
	}
	prefix := segment.Extent{Start: c.freedOffset, End: s.directory.geometry.AlignDown(int64(c.remaining[0].Offset))}
	c.freedOffset = prefix.End
	files := s.directory.newFileBatch(diskqueue.Urgent)
	defer files.close()
	file, err := files.openSegment(c.segment.Number)
	if file != nil {
		_, err = s.deallocateBlocks(c.segment, file, prefix)
	}
	return err
}

// planCopies returns the writes of the sources that the catalog still refers to and that verify, and the
// size of all sources. blobs holds those that a run has verified already, by their index.
func (s *Store) planCopies(
	sources []segment.Entry, blobs map[int]Blob,
) (requests []writeRequest, totalBytes int, _ error) {
	for index := range sources {
		source := &sources[index]
		totalBytes += source.GetRecordSize()
		err := s.readBlob(source.ID, fromCache, func(file io.ReaderAt, current segment.Entry) (err error) {
			if !current.IsSameRecord(*source) {
				return nil
			}
			blob, isVerified := blobs[index]
			if !isVerified {
				job := s.options.Queue.NewJob(diskqueue.Routine)
				defer job.Finish()
				beginCachedRead(job, file, current.GetExtent())
				blob, err = s.readRecord(file, current, make([]byte, current.GetRecordSize()))
			}
			if err == nil {
				options := WriteOptions{IsBackground: true, IsDeferred: true}
				requests = append(requests, writeRequest{WriteOptions: options, blob: blob, source: source})
			}
			return err
		})
		switch model.CodeOf(err) {
		case "", model.CodeBlobMissing:
		case model.CodeBlobCorrupt:
			s.compaction.skippedRecord = true
		default:
			return nil, 0, err
		}
	}
	return requests, totalBytes, nil
}

// commitCopies queues the requests, waits for all of them and returns the first error.
func (s *Store) commitCopies(requests []writeRequest) error {
	results := make([]error, len(requests))
	var pending sync.WaitGroup
	pending.Add(len(requests))
	for index, request := range requests {
		request.done = func(err error) {
			results[index] = err
			pending.Done()
		}
		if err := s.queueWrite(request); err != nil {
			request.done(err)
		}
	}
	s.EnsureCommit()
	pending.Wait()
	return cmp.Or(results...)
}
