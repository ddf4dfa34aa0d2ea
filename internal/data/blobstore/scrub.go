package blobstore

import (
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

const (
	// scrubSaveIntervalBytes is the amount of verified data after which the position is stored. A small
	// store saves it sooner, and Close always does.
	scrubSaveIntervalBytes = 256 << 20
)

// scrubCursor is the position of the scrub: the first record that this pass has not verified.
type scrubCursor struct {
	Segment segment.Number `cbor:"3,keyasint"`
	Offset  uint32         `cbor:"4,keyasint"`
	// StartedAt dates this pass, and VerifiedSince is the StartedAt of the last complete one. Both are in seconds
	// since the Unix epoch, or zero if unknown.
	StartedAt     int64 `cbor:"700,keyasint,omitempty"`
	VerifiedSince int64 `cbor:"701,keyasint,omitempty"`
	// LastSegment ends the pass. It was the newest segment when the pass began, so every record in a later one has
	// been written since, or verified by the compaction that moved it. Zero means that it is not set yet.
	LastSegment segment.Number `cbor:"1452,keyasint,omitempty"`

	// remaining holds the live records of Segment from Offset on, or none before the segment's first step.
	remaining    []segment.Entry
	unsavedBytes int64
}

// DateScrubPass records now as the start of the pass, if the next ScrubStep begins one.
func (s *Store) DateScrubPass(now time.Time) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.scrubCursor.Segment == 0 {
		s.scrubCursor.StartedAt = now.Unix()
	}
}

// GetVerifiedSince returns a time since which every stored blob has been written or verified, in seconds since the
// Unix epoch. It is zero until a dated pass is complete.
func (s *Store) GetVerifiedSince() int64 { return s.verifiedSince.Load() }

// ScrubStep verifies the next run of records in the order of the disk, and flags the corrupt ones. Done
// ends a pass over all blobs, and the next call begins another. A restart resumes near the last position.
func (s *Store) ScrubStep() (Progress, error) {
	// Even a small store takes minStepCount steps, so that its pass too is spread over the interval.
	const minStepCount = 16
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	cursor := &s.scrubCursor
	if len(cursor.remaining) == 0 {
		cursor.remaining = slices.DeleteFunc(s.collectEntries(cursor.Segment), func(e segment.Entry) bool {
			return e.Offset < cursor.Offset
		})
	}
	for len(cursor.remaining) > 0 && !s.containsRecord(cursor.remaining[0]) {
		cursor.remaining = cursor.remaining[1:]
	}
	limitBytes := min(s.options.Queue.GetRunBytes(), s.GetUsage().FileBytes/minStepCount)
	run := selectRun(cursor.remaining, limitBytes)
	var progress Progress
	var err error
	auditor := s.NewAuditor()
	s.readRun(diskqueue.Routine, run, func(index int, _ Blob, isValid bool) {
		// The auditor flags a copy or clears its flag, and follows a record that was moved or deleted.
		if current, _ := s.findEntry(run[index].ID); err == nil && (!isValid || current.IsCorrupt()) {
			if checkErr := auditor.checkRecord(run[index].GetRef(),
				true); model.CodeOf(checkErr) == model.CodeUnavailable {
				err = checkErr
			}
		}
		// The caller paces a pass by the live bytes, so a deleted record must not count.
		if s.containsRecord(run[index]) {
			progress.Bytes += int64(run[index].GetRecordSize())
		}
	}).Release()
	if err != nil {
		return Progress{}, err
	}
	cursor.unsavedBytes += progress.Bytes
	if cursor.remaining = cursor.remaining[len(run):]; len(cursor.remaining) > 0 {
		cursor.Offset = cursor.remaining[0].Offset
	} else {
		progress.Done = s.advanceScrubSegment()
	}
	if progress.Done {
		cursor.VerifiedSince = cursor.StartedAt
		s.verifiedSince.Store(cursor.VerifiedSince)
	}
	if cursor.unsavedBytes >= min(scrubSaveIntervalBytes, s.GetUsage().FileBytes/minStepCount) {
		s.saveScrubCursor()
	}
	return progress, nil
}

// saveScrubCursor stores the position if it has advanced. The caller holds maintenanceMutex.
func (s *Store) saveScrubCursor() {
	if s.scrubCursor.unsavedBytes == 0 || s.getFailure() != nil {
		return
	}
	s.scrubCursor.unsavedBytes = 0
	if err := s.directory.writeChecksummedFile(scrubFileName, codec.Marshal(&s.scrubCursor), false); err != nil {
		s.options.Logger.Warn("cannot store the scrub position", "error", err)
	}
}

func (s *Store) containsRecord(e segment.Entry) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.catalog.ContainsRecord(e)
}

// advanceScrubSegment moves the cursor to the next segment of the pass, or wraps around to zero. The caller holds
// maintenanceMutex.
func (s *Store) advanceScrubSegment() (wrapped bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	cursor := &s.scrubCursor
	var next, newest segment.Number
	for number := range s.catalog.Segments {
		if newest = max(newest, number); number > cursor.Segment && (next == 0 || number < next) {
			next = number
		}
	}
	if cursor.Segment == 0 || cursor.LastSegment == 0 {
		cursor.LastSegment = newest
	}
	if next > cursor.LastSegment {
		next = 0
	}
	cursor.Segment, cursor.Offset, cursor.remaining = next, 0, nil
	return next == 0
}

// loadScrubCursor restores the position. Without a valid file, the scrub starts from the beginning.
func (s *Store) loadScrubCursor() {
	content, err := s.directory.readChecksummedFile(scrubFileName, nil)
	if err != nil || codec.Unmarshal(content, &s.scrubCursor) != nil {
		s.scrubCursor = scrubCursor{}
	}
	s.verifiedSince.Store(s.scrubCursor.VerifiedSince)
}
