package blobstore

import (
	"maps"
	"math"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/data/catalog"
	"photostore/internal/data/segment"
)

// segmentsPerFileCheck bounds the lookups of one CheckDisk, each of which can cost a seek.
const segmentsPerFileCheck = 32

// checkSegmentFiles finds the segment files that another program has removed, replaced or truncated. Each call
// checks the active segment and the next part of a pass over all segments.
func (s *Store) checkSegmentFiles() {
	s.fileCheckMutex.Lock()
	defer s.fileCheckMutex.Unlock()
	s.mutex.RLock()
	active := s.catalog.ActiveSegment
	if len(s.uncheckedSegments) == 0 {
		for _, number := range slices.Sorted(maps.Keys(s.catalog.Segments)) {
			s.uncheckedSegments = append(s.uncheckedSegments, s.catalog.Segments[number])
		}
	}
	s.mutex.RUnlock()
	if active != nil {
		s.checkSegmentFile(active)
	}
	count := min(len(s.uncheckedSegments), segmentsPerFileCheck)
	for _, seg := range s.uncheckedSegments[:count] {
		if seg != active {
			s.checkSegmentFile(seg)
		}
	}
	s.uncheckedSegments = s.uncheckedSegments[count:]
}

// checkSegmentFile verifies every live record of a segment whose file has changed, which flags and reports
// the lost ones. After an error that says nothing about the file, the next pass repeats the check.
func (s *Store) checkSegmentFile(seg *catalog.Segment) {
	s.mutex.RLock()
	expectedInode, minFileSize := seg.Inode, seg.MinFileSize
	isRemoved := s.catalog.Segments[seg.Number] != seg
	s.mutex.RUnlock()
	var inode uint64
	var fileSize int64
	if info, err := s.directory.statSegment(seg.Number); err == nil {
		inode, fileSize = getInode(info), info.Size()
	} else if !isCorruption(err) {
		return
	}
	if isRemoved || (inode == expectedInode && fileSize >= minFileSize) {
		return
	}
	// A repair must not write into a directory that has just been replaced. The next CheckDisk fails the disk.
	if s.checkDirectory() != nil {
		return
	}
	// Reads and writes through the descriptors of the former file would still succeed.
	s.commitMutex.Lock()
	if s.writer.segment == seg {
		s.writer.hasFailedWrite = true
		s.sealActiveSegment()
	}
	s.commitMutex.Unlock()
	s.readers.evict(seg.Number)
	for _, e := range s.collectEntries(seg.Number) {
		if model.CodeOf(s.Verify(e.ID)) == model.CodeUnavailable {
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seg.Inode, seg.MinFileSize = inode, fileSize
}

// checkActiveFileSize precedes each append, which would restore the size of a truncated file and so hide the
// truncation from checkSegmentFile. After an error the next write starts a new segment. The caller holds commitMutex.
func (s *Store) checkActiveFileSize() error {
	w := &s.writer
	info, err := w.file.Stat()
	if err != nil || info.Size() >= w.fileSize {
		return err
	}
	w.sizeLimit, w.hasFailedWrite = 0, true
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The program that truncated the file may fill it again, so no size exempts it from the verification.
	w.segment.MinFileSize = math.MaxInt64
	return model.Errorf(model.CodeUnavailable, "another program has truncated %s from %d to %d bytes",
		s.directory.getPath(w.segment.Number.FormatFileName(segment.RecordSuffix)), w.fileSize, info.Size())
}
