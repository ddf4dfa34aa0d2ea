package blobstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/data/catalog"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

const (
	// A segment is sealed at 1/segmentsPerStore of the stored bytes, within these limits. Small
	// segments return space promptly, and large ones keep the file count of a large disk low.
	defaultMinSegmentBytes = 64 << 20
	maxSegmentBytes        = 1 << 30
	segmentsPerStore       = 256
	// Large blobs return their space through holes, so a store of them has fewer segments. Each segment costs
	// a few seeks for its index and deletion files.
	largeBlobSegmentsPerStore = 8
	// maxSegmentRecords bounds the active segment's entry list and the scan after a crash.
	maxSegmentRecords = 1 << 18
	// minDirectBytes is the record size from which a batch bypasses the page cache.
	minDirectBytes = 256 << 10
	// maxZeroFillBytes bounds the zeros that a small batch writes after its records.
	maxZeroFillBytes = 1 << 20
)

// segmentWriter appends to the active segment. A restart never appends to an earlier segment, so a
// torn tail needs no truncation.
//
// A small batch overwrites zeros that an earlier batch wrote, because its fdatasync then changes no
// file metadata and needs no journal commit. A batch with a large record uses direct I/O.
// journal/segment-writes.md has the measurements.
type segmentWriter struct {
	// lastNumber is the highest segment number in use.
	lastNumber segment.Number
	// segment is nil while there is no active segment.
	segment *catalog.Segment
	file    vfs.File
	// directFile is nil if the file system has no direct I/O.
	directFile vfs.File
	// offset is the end of the records, and fileSize the end of the zeros after them.
	offset, fileSize int64
	// directEnd is the end of the last direct write, and syncedOffset that of the durable records.
	directEnd, syncedOffset int64
	sizeLimit               int64
	entries                 []segment.Entry
	// hasFailedWrite withholds the index file, so that the next start looks for that write's bytes. A write
	// to a file that has lost its name counts as failed too.
	hasFailedWrite bool
}

func (w *segmentWriter) isFull() bool {
	return w.offset >= w.sizeLimit || len(w.entries) >= maxSegmentRecords
}

// appendBatch writes the batch to the active segment, without an fsync. The caller holds commitMutex.
func (s *Store) appendBatch(job *diskqueue.Job, batch requestList, isDirect bool) error {
	w := &s.writer
	layout := w.planWrite(batch, isDirect, !s.GetUsage().Full, s.directory.geometry)
	content, err := s.getWriteBuffer(layout.writeEnd-layout.start, isDirect)
	if err != nil {
		return err
	}
	defer content.Release()
	address := segment.Address{Disk: s.diskID, Segment: w.segment.Number}
	parts, entries := layout.encodeBatch(batch.requests, content.Bytes, address, w.entries)
	// A buffered write reaches the disk only in its fsync, so one operation covers both.
	file, kind := w.file, diskqueue.Sync
	if isDirect {
		file, kind = w.directFile, diskqueue.Write
	}
	job.SetCopiedBytes(batch.countBackgroundBytes())
	job.BeginOperation(kind, layout.writeEnd-layout.start)
	if err := s.checkActiveFileSize(); err != nil {
		return err
	}
	if err := uncached.WriteParts(file, parts, layout.start); err != nil {
		// A header of this write could survive in the padding between later records. A scan would
		// give it an extent that overlaps them, and its deletion would deallocate their bytes.
		w.sizeLimit, w.hasFailedWrite = 0, true
		s.mutex.Lock()
		defer s.mutex.Unlock()
		w.segment.ScheduleErasure(segment.Extent{Start: layout.start, End: layout.writeEnd})
		// A scan would find a complete record of this write, even after the deletion of a later copy of its blob.
		for _, e := range entries[len(w.entries):] {
			s.catalog.DiscardRecord(e)
		}
		return err
	}
	w.entries, w.offset, w.fileSize = entries, layout.recordsEnd, max(w.fileSize, layout.writeEnd)
	if isDirect {
		w.directEnd = w.offset
	}
	return nil
}

// syncBatches makes the appended batches durable. It returns the bytes by which they grew the segment.
// The caller holds commitMutex.
func (s *Store) syncBatches(job *diskqueue.Job) (addedBytes int64, err error) {
	w := &s.writer
	if w.directEnd == w.offset {
		job.BeginOperation(diskqueue.Sync, 0)
	}
	// The file's fsync commits the file system's journal, after which that of the directory costs nothing.
	if err = syncFile(w.file); err == nil && w.syncedOffset == 0 {
		err = s.directory.sync()
	}
	addedBytes, w.syncedOffset = w.offset-w.syncedOffset, w.offset
	return addedBytes, err
}

// getWriteBuffer returns the memory for one write. The caller holds commitMutex until it has released it.
func (s *Store) getWriteBuffer(size int64, isDirect bool) (_ *buffer.Buffer, err error) {
	if !isDirect {
		return buffer.Get(int(size)), nil
	}
	if s.staging == nil {
		s.staging, err = uncached.NewStagingBuffer(int(computeMaxDirectWriteBytes(s.directory.geometry)))
		if err != nil {
			return nil, err
		}
	}
	return buffer.Wrap(s.staging.Bytes[:size]), nil
}

func (s *Store) createSegment() error {
	w := &s.writer
	number := w.lastNumber + 1
	name := number.FormatFileName(segment.RecordSuffix)
	file, err := s.directory.openForWriting(name)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	*w = segmentWriter{lastNumber: number, file: file}
	w.segment = &catalog.Segment{
		Number: number, RecordAlignment: s.directory.geometry.AlignUp(1), Inode: getInode(info),
	}
	if directFile, err := s.directory.openForWriting(name); err == nil {
		if uncached.EnableDirectIO(directFile) == nil {
			w.directFile = directFile
		} else {
			_ = directFile.Close() // Nothing was written through it.
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog.Segments[number], s.catalog.ActiveSegment = w.segment, w.segment
	segmentCount := int64(segmentsPerStore)
	if s.catalog.LiveBytes >= s.catalog.Total.Count*minHoleBytes && !s.directory.holesKeepSpace {
		segmentCount = largeBlobSegmentsPerStore
	}
	w.sizeLimit = min(max(s.catalog.LiveBytes/segmentCount, s.options.minSegmentBytes), maxSegmentBytes)
	return nil
}

// sealActiveSegment closes the active segment, if there is one. The caller holds commitMutex.
func (s *Store) sealActiveSegment() {
	w := &s.writer
	if w.segment == nil {
		return
	}
	if s.getFailure() == nil && w.fileSize > w.offset {
		// The zeros after the records count as no garbage. A failure only keeps them allocated.
		_ = punchHole(w.file, segment.Extent{Start: w.offset, End: w.fileSize})
	}
	// Every record is already synced, so no data depends on the results of Close.
	_ = w.file.Close()
	if w.directFile != nil {
		_ = w.directFile.Close()
	}
	if s.getFailure() == nil && !w.hasFailedWrite {
		s.writeIndexFile(w.segment.Number, w.entries)
	}
	s.mutex.Lock()
	s.catalog.ActiveSegment = nil
	s.catalog.ChangedSegments[w.segment.Number] = w.segment
	s.mutex.Unlock()
	*w = segmentWriter{lastNumber: w.lastNumber}
}
