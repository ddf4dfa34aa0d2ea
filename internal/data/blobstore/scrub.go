package blobstore

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

const (
	// maxScrubStepBlobs bounds the reads of one scrub step.
	maxScrubStepBlobs = 128
	// scrubSaveIntervalBytes is the amount of verified data after which the position is stored.
	scrubSaveIntervalBytes = 256 << 20
)

// scrubCursor is the position of the scrub: the first blob that this pass has not verified.
type scrubCursor struct {
	Partition model.PartitionID `cbor:"1,keyasint"`
	From      model.BlobID      `cbor:"2,keyasint"`

	unsavedBytes int64
}

// ScrubStep verifies the next blobs, about 1 MiB, and flags the corrupt ones. Done ends a pass over
// all blobs, and the next call begins another. A restart resumes near the last position.
func (s *Store) ScrubStep() (Progress, error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	cursor := &s.scrubCursor
	page := s.listEntries(cursor.Partition, cursor.From, maxScrubStepBlobs+1)
	var progress Progress
	auditor, count := s.NewAuditor(), 0
	for ; count < min(len(page), maxScrubStepBlobs) && progress.Bytes < stepBytes; count++ {
		if err := auditor.CheckBlob(page[count].GetRef(), true); model.CodeOf(err) == model.CodeUnavailable {
			return progress, err
		}
		progress.Bytes += int64(page[count].GetRecordSize())
	}
	cursor.unsavedBytes += progress.Bytes
	if count < len(page) {
		cursor.From = page[count].ID
	} else {
		cursor.From = model.BlobID{}
		cursor.Partition, progress.Done = s.findNextPartition(cursor.Partition)
	}
	if cursor.unsavedBytes >= scrubSaveIntervalBytes && s.getFailure() == nil {
		cursor.unsavedBytes = 0
		if err := s.directory.writeChecksummedFile(scrubFileName, codec.Marshal(cursor), false); err != nil {
			s.options.Logger.Warn("cannot store the scrub position", "error", err)
		}
	}
	return progress, nil
}

// findNextPartition returns the first partition with blobs after previous, or wraps around to zero.
func (s *Store) findNextPartition(previous model.PartitionID) (next model.PartitionID, wrapped bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for next = previous + 1; int(next) < s.catalog.PartitionCount; next++ {
		if len(s.catalog.GetEntries(next)) > 0 {
			return next, false
		}
	}
	return 0, true
}

// loadScrubCursor restores the position. Without a valid file, the scrub starts from the beginning.
func (s *Store) loadScrubCursor() {
	content, err := s.directory.readChecksummedFile(scrubFileName, nil)
	if err != nil || codec.Unmarshal(content, &s.scrubCursor) != nil {
		s.scrubCursor = scrubCursor{}
	}
}
