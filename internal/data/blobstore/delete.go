package blobstore

import (
	"errors"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/data/catalog"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// Delete removes blobs from the catalog and ignores the missing ones. It performs no I/O, so it works
// on a full disk. A deleted blob can reappear after a crash until Sync has succeeded.
func (s *Store) Delete(ids ...model.BlobID) error {
	var recordBytes int64
	// The lock is released between IDs, so that a long list does not delay reads.
	for _, id := range ids {
		s.mutex.Lock()
		failure := s.failure
		if failure == nil {
			recordBytes += s.catalog.DeleteEntry(id)
		}
		s.mutex.Unlock()
		if failure != nil {
			return failure
		}
		if s.options.OnDelete != nil {
			s.options.OnDelete(id)
		}
	}
	s.reportDeletedBytes(recordBytes)
	return nil
}

// Sync makes the earlier deletions durable, and stores the corrupt flags. Without ManualCommit it
// does not wait for the queued writes: every blob that the store lists is already durable.
func (s *Store) Sync() error {
	s.EnsureCommit()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.saveCorruptFlags()
	return s.runWithReserve(s.syncDeletions)
}

// syncDeletions appends the unsynced deletions of every segment to its deletion file, and makes those of an
// earlier process durable. The caller holds maintenanceMutex.
func (s *Store) syncDeletions() error {
	s.mutex.RLock()
	segments := slices.DeleteFunc(s.catalog.ListChangedSegments(), func(seg *catalog.Segment) bool {
		return len(seg.UnsyncedDeletions) == 0 && !seg.HasRecoveredDeletions
	})
	s.mutex.RUnlock()
	for batch := range slices.Chunk(segments, maxFilesPerBatch) {
		if err := s.syncDeletionBatch(batch); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) syncDeletionBatch(segments []*catalog.Segment) error {
	files := s.directory.newFileBatch(s.getErasureClass())
	defer files.close()
	deletions := make([][]segment.Entry, len(segments))
	for index, seg := range segments {
		if err := files.syncRecoveredDeletions(seg); err != nil {
			return err
		}
		s.mutex.RLock()
		deletions[index] = seg.UnsyncedDeletions
		s.mutex.RUnlock()
		if len(deletions[index]) == 0 {
			continue
		}
		seg.HasPartialAppend = true
		if err := files.appendElements(seg.Number, segment.EncodeDeletions(deletions[index])); err != nil {
			return err
		}
	}
	if err := files.syncFiles(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, seg := range segments {
		seg.UnsyncedDeletions = append([]segment.Entry(nil), seg.UnsyncedDeletions[len(deletions[index]):]...)
		seg.HasPartialAppend = false
		for _, e := range deletions[index] {
			seg.ScheduleErasure(seg.GetPaddedExtent(e))
		}
	}
	return nil
}

// markStrayBytes durably requests the erasure of all bytes of a segment outside its live records.
func (d *directory) markStrayBytes(number segment.Number) error {
	files := d.newFileBatch(diskqueue.Repair)
	defer files.close()
	if err := files.appendElements(number, []byte(segment.StrayBytesMarker)); err != nil {
		return err
	}
	return files.syncFiles()
}

// appendElements appends content to a segment's deletion file, which it creates if it is missing.
func (b *fileBatch) appendElements(number segment.Number, content []byte) error {
	b.job.BeginOperation(diskqueue.Write, int64(len(content)))
	file, err := b.openFile(number.FormatFileName(segment.DeletionSuffix))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	offset := segment.RoundUp(info.Size(), segment.DeletionSize)
	if _, err := file.WriteAt(content, offset); err != nil {
		return err
	}
	return writeBack(file, segment.Extent{Start: offset, End: offset + int64(len(content))})
}

// syncRecoveredDeletions calls rewriteDeletions once for a segment that needs it. The caller holds maintenanceMutex.
func (b *fileBatch) syncRecoveredDeletions(seg *catalog.Segment) error {
	if !seg.HasRecoveredDeletions {
		return nil
	}
	b.job.BeginOperation(diskqueue.Other, 0)
	err := b.directory.rewriteDeletions(seg.Number)
	seg.HasRecoveredDeletions = err != nil
	return err
}

// rewriteDeletions makes the deletions of an earlier process durable. An fsync alone would not do,
// because the pages of a failed write-back count as clean.
func (d *directory) rewriteDeletions(number segment.Number) error {
	name := number.FormatFileName(segment.DeletionSuffix)
	content, err := d.readFile(name, nil)
	if isNotExist(err) {
		return nil
	} else if err != nil {
		return err
	}
	file, err := d.openForWriting(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err == nil {
		err = syncFile(file)
	}
	return errors.Join(err, file.Close())
}
