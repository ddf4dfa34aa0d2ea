package blobstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"photostore/internal/cluster/model"
)

const (
	// deletionSize is the size of an element of a deletion file: a record's offset and a checksum.
	deletionSize = 8
	// erasedMarker is the element that follows the deletions whose records are erased. Like
	// strayBytesMarker, it has an offset that no segment reaches.
	erasedMarker = "\xff\xff\xff\xffDONE"
	// strayBytesMarker says that the segment may hold bytes outside its records, such as a torn write.
	strayBytesMarker = "\xff\xff\xff\xffGAPS"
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
			recordBytes += s.catalog.deleteEntry(id)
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
			seg.scheduleErasure(e.getExtent())
		}
		s.mutex.Unlock()
	}
	return nil
}

// computeDeletionCRC binds a deletion to one record, so that a torn element deletes nothing.
func computeDeletionCRC(e *entry) uint32 { return updateCRC(e.offset, e.id[:]) }

func (d *directory) appendDeletions(number segmentNumber, deletions []entry) error {
	content := make([]byte, 0, len(deletions)*deletionSize)
	for index := range deletions {
		content = binary.LittleEndian.AppendUint32(content, deletions[index].offset)
		content = binary.LittleEndian.AppendUint32(content, computeDeletionCRC(&deletions[index]))
	}
	return d.appendElements(number, content, true)
}

// appendMarker does not sync the deletion file: the loss of erasedMarker only repeats an erasure.
func (d *directory) appendMarker(number segmentNumber, marker string) error {
	return d.appendElements(number, []byte(marker), marker != erasedMarker)
}

func (d *directory) appendElements(number segmentNumber, content []byte, durable bool) (err error) {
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
	if _, err := file.WriteAt(content, roundUp(size, deletionSize)); err != nil || !durable {
		return err
	}
	return syncFile(file)
}

// rewriteDeletions makes the deletions of an earlier process durable. An fsync alone would not do,
// because the pages of a failed write-back count as clean.
func (d *directory) rewriteDeletions(number segmentNumber) error {
	name := number.formatFileName(deletionSuffix)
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

// unerased describes the deletions that follow the last erasedMarker of a deletion file.
type unerased struct {
	records []extent
	// hasStrayBytes is set if an element matches no record, so that its extent is unknown.
	hasStrayBytes bool
}

// applyDeletions removes the records that a deletion file names from entries, which are in
// ascending order of offset.
func applyDeletions(entries []entry, content []byte) (remaining []entry, pending unerased) {
	deleted := make([]bool, len(entries))
	for ; len(content) >= deletionSize; content = content[deletionSize:] {
		index, found := slices.BinarySearchFunc(entries, binary.LittleEndian.Uint32(content),
			func(e entry, offset uint32) int { return cmp.Compare(e.offset, offset) })
		switch {
		case bytes.HasPrefix(content, []byte(erasedMarker)):
			pending = unerased{}
		case found && computeDeletionCRC(&entries[index]) == binary.LittleEndian.Uint32(content[4:]):
			deleted[index] = true
			pending.records = append(pending.records, entries[index].getExtent())
		default:
			pending.hasStrayBytes = true
		}
	}
	remaining = entries[:0]
	for index, e := range entries {
		if !deleted[index] {
			remaining = append(remaining, e)
		}
	}
	return remaining, pending
}
