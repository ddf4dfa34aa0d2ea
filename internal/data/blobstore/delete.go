package blobstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"photostore/internal/cluster/model"
)

const (
	// deletionSize is the size of an element of a deletion file: a record's offset and a checksum.
	deletionSize = 8
	// minHoleBytes is the record size from which a deletion deallocates the record in place. Smaller
	// records are left to compaction. journal/space-reclamation.md has the measurements.
	minHoleBytes = 256 << 10
)

// Delete removes blobs from the index and ignores the missing ones. It performs no I/O, so it works
// on a full disk. A deleted blob can reappear after a crash until Sync has succeeded.
func (s *Store) Delete(ids ...model.BlobID) error {
	// The lock is released between IDs, so that a long list does not delay reads.
	for _, id := range ids {
		s.mutex.Lock()
		failure := s.failure
		if failure == nil {
			s.catalog.deleteEntry(id)
		}
		s.mutex.Unlock()
		if failure != nil {
			return failure
		}
	}
	return nil
}

// Sync makes the earlier deletions durable. Without ManualCommit it does not wait for the queued
// writes: every blob that the store lists is already durable.
func (s *Store) Sync() error {
	if s.options.ManualCommit {
		s.CommitQueuedWrites()
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.runWithReserve(s.syncDeletions)
}

// syncDeletions appends the unsynced deletions of every segment to its deletion file. The caller
// holds maintenanceMutex.
func (s *Store) syncDeletions() error {
	s.mutex.RLock()
	segments := s.catalog.listChangedSegments()
	s.mutex.RUnlock()
	for _, seg := range segments {
		s.mutex.RLock()
		deletions := seg.unsyncedDeletions
		s.mutex.RUnlock()
		if len(deletions) == 0 {
			continue
		}
		if err := s.directory.appendDeletions(seg.number, deletions); err != nil {
			return err
		}
		s.mutex.Lock()
		seg.unsyncedDeletions = append([]entry(nil), seg.unsyncedDeletions[len(deletions):]...)
		for _, e := range deletions {
			if e.getRecordSize() >= minHoleBytes {
				seg.pendingHoles = append(seg.pendingHoles, extent{int64(e.offset), e.getEndOffset()})
			}
		}
		s.mutex.Unlock()
	}
	return nil
}

// computeDeletionCRC binds a deletion to one record, so that a torn element deletes nothing.
func computeDeletionCRC(e *entry) uint32 { return updateCRC(e.offset, e.id[:]) }

func (d *directory) appendDeletions(number segmentNumber, deletions []entry) (err error) {
	content := make([]byte, 0, len(deletions)*deletionSize)
	for index := range deletions {
		content = binary.LittleEndian.AppendUint32(content, deletions[index].offset)
		content = binary.LittleEndian.AppendUint32(content, computeDeletionCRC(&deletions[index]))
	}
	file, err := d.openForWriting(number.formatFileName(deletionSuffix))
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
	if _, err := file.WriteAt(content, roundUp(size, deletionSize)); err != nil {
		return err
	}
	return syncFile(file)
}

// applyDeletions removes the records that a deletion file names from entries, which are in
// ascending order of offset.
func applyDeletions(entries []entry, content []byte) []entry {
	deleted := make([]bool, len(entries))
	for ; len(content) >= deletionSize; content = content[deletionSize:] {
		index, found := slices.BinarySearchFunc(entries, binary.LittleEndian.Uint32(content),
			func(e entry, offset uint32) int { return cmp.Compare(e.offset, offset) })
		if found && computeDeletionCRC(&entries[index]) == binary.LittleEndian.Uint32(content[4:]) {
			deleted[index] = true
		}
	}
	remaining := entries[:0]
	for index, e := range entries {
		if !deleted[index] {
			remaining = append(remaining, e)
		}
	}
	return remaining
}
