package blobstore

import (
	"errors"

	"photostore/internal/cluster/model"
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
	}
	s.reportDeletedBytes(recordBytes)
	return nil
}

// Sync makes the earlier deletions durable, and stores the corrupt flags. Without ManualCommit it
// does not wait for the queued writes: every blob that the store lists is already durable.
func (s *Store) Sync() error {
	if s.options.ManualCommit {
		s.CommitQueuedWrites()
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.saveCorruptFlags()
	return s.runWithReserve(s.syncDeletions)
}

// syncDeletions appends the unsynced deletions of every segment to its deletion file. The caller
// holds maintenanceMutex.
func (s *Store) syncDeletions() error {
	s.mutex.RLock()
	segments := s.catalog.ListChangedSegments()
	s.mutex.RUnlock()
	for _, seg := range segments {
		s.mutex.RLock()
		deletions := seg.UnsyncedDeletions
		s.mutex.RUnlock()
		if len(deletions) == 0 {
			continue
		}
		err := s.directory.appendDeletions(seg.Number, deletions)
		if seg.HasPartialAppend = err != nil; err != nil {
			return err
		}
		s.mutex.Lock()
		seg.UnsyncedDeletions = append([]segment.Entry(nil), seg.UnsyncedDeletions[len(deletions):]...)
		for _, e := range deletions {
			seg.ScheduleErasure(e.GetExtent())
		}
		s.mutex.Unlock()
	}
	return nil
}

func (d *directory) appendDeletions(number segment.Number, deletions []segment.Entry) error {
	content := segment.EncodeDeletions(deletions)
	return d.appendElements(number, content, true)
}

// appendMarker does not sync the deletion file: the loss of ErasedMarker only repeats an erasure.
func (d *directory) appendMarker(number segment.Number, marker string) error {
	return d.appendElements(number, []byte(marker), marker != segment.ErasedMarker)
}

func (d *directory) appendElements(number segment.Number, content []byte, durable bool) (err error) {
	file, err := d.openForWriting(number.FormatFileName(segment.DeletionSuffix))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	if size == 0 {
		if err := d.sync(); err != nil {
			return err
		}
	}
	if _, err := file.WriteAt(content, segment.RoundUp(size, segment.DeletionSize)); err != nil || !durable {
		return err
	}
	return syncFile(file)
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
