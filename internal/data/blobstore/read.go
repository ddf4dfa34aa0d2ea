package blobstore

import (
	"encoding/binary"
	"io"

	"photostore/internal/base/buffer"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// readSource selects whether a read may be answered by the page cache.
type readSource bool

const (
	fromCache  readSource = false
	fromMedium readSource = true
)

// Get fills destination with the blob's bytes from offset on, and verifies them (invariant I7). A
// whole blob takes one system call and no copy. After an error, destination is undefined.
//
// It returns CodeBlobMissing, CodeBlobCorrupt, or CodeInvalidArgument for a range outside the blob.
func (s *Store) Get(id model.BlobID, offset int, destination []byte) error {
	return s.readBlob(id, fromCache, func(file io.ReaderAt, e segment.Entry) error {
		return s.readContent(file, e, offset, destination)
	})
}

func (s *Store) readContent(file io.ReaderAt, e segment.Entry, offset int, destination []byte) error {
	if err := checkRange(e, offset, len(destination)); err != nil {
		return err
	}
	if len(destination) == e.GetSize() {
		return readVerified(file, int64(e.Offset)+segment.HeaderSize, destination, 0, e.CRC)
	}
	return s.readRange(file, e, offset, destination)
}

func checkRange(e segment.Entry, offset, length int) error {
	if offset < 0 || length > e.GetSize()-offset {
		return model.Errorf(model.CodeInvalidArgument, "offset %d and length %d exceed the %d bytes of blob %s",
			offset, length, e.GetSize(), e.ID)
	}
	return nil
}

// GetLabel returns a blob without its Data: the bucket, key and descriptor that were stored with it.
func (s *Store) GetLabel(id model.BlobID) (blob Blob, err error) {
	err = s.readBlob(id, fromCache, func(file io.ReaderAt, e segment.Entry) error {
		job := s.options.Queue.NewJob(diskqueue.Repair)
		defer job.Finish()
		dataStart := int64(e.Offset) + segment.HeaderSize
		dataEnd := dataStart + int64(e.GetSize())
		content := make([]byte, e.GetRecordSize()-e.GetSize())
		beginCachedRead(job, file, segment.Extent{Start: int64(e.Offset), End: dataStart})
		if err := readFull(file, int64(e.Offset), content[:segment.HeaderSize]); err != nil {
			return err
		}
		beginCachedRead(job, file, segment.Extent{Start: dataEnd, End: e.GetEndOffset()})
		if err := readFull(file, dataEnd, content[segment.HeaderSize:]); err != nil {
			return err
		}
		header, valid := segment.DecodeHeader(content, s.getAddress(e))
		if valid {
			blob, valid = header.DecodeTrailer(content[segment.HeaderSize:])
		}
		if !valid {
			return errChecksumMismatch
		}
		return nil
	})
	return blob, err
}

// Verify reads a blob's whole record from the medium and verifies it. Success clears the blob's
// corrupt flag, which a transient read error or a damaged page in the cache may have set.
func (s *Store) Verify(id model.BlobID) error {
	return s.readBlob(id, fromMedium, func(file io.ReaderAt, e segment.Entry) error {
		job := s.options.Queue.NewJob(diskqueue.Repair)
		if !e.Segment.IsInUploadLog() {
			job.BeginOperation(diskqueue.Read, int64(e.GetRecordSize()))
		}
		err := s.verifyRecord(file, e)
		job.Finish()
		if err == nil && e.IsCorrupt() {
			s.evictRecord(e)
			s.setCorrupt(e, false)
		}
		return err
	})
}

func (s *Store) verifyRecord(file io.ReaderAt, e segment.Entry) error {
	record := buffer.Get(e.GetRecordSize())
	defer record.Release()
	_, err := s.readRecord(file, e, record.Bytes)
	return err
}

func (s *Store) evictRecord(e segment.Entry) {
	if reader, err := s.readers.acquire(e.Segment); err == nil {
		uncached.EvictPages(reader.File, int64(e.Offset), e.GetEndOffset())
		reader.release()
	}
}

func (s *Store) getAddress(e segment.Entry) segment.Address {
	return segment.Address{Disk: s.diskID, Segment: e.Segment, Offset: e.Offset}
}

// readSegment calls read with a segment's file.
func (s *Store) readSegment(number segment.Number, source readSource, read func(io.ReaderAt) error) error {
	if source == fromMedium {
		return s.directory.readMedium(number, func(medium *uncached.Reader) error { return read(medium) })
	}
	reader, err := s.readers.acquire(number)
	if err != nil {
		return err
	}
	defer reader.release()
	return read(reader.File)
}

// readBlob calls read with the blob's current record. Reads hold no lock, so a record can be moved
// or deleted during one: a failure counts as corruption only if the catalog still refers to the record.
func (s *Store) readBlob(id model.BlobID, source readSource, read func(io.ReaderAt, segment.Entry) error) error {
	for {
		e, err := s.findEntry(id)
		if err != nil {
			return err
		}
		if e.Segment.IsInUploadLog() {
			if isMoved, err := s.readLoggedBlob(e, read); !isMoved {
				return err
			}
			continue
		}
		err = s.readSegment(e.Segment, source, func(file io.ReaderAt) error { return read(file, e) })
		switch {
		case model.CodeOf(err) != model.CodeInternal:
			return err
		case isTransient(err):
			return model.Errorf(model.CodeUnavailable, "read blob %s: %v", id, err)
		case !isCorruption(err):
			// The copy may be intact, but a disk that cannot be read must not count as holding it.
			return s.FailDisk(err)
		}
		if s.setCorrupt(e, true) {
			if !e.IsCorrupt() {
				s.reportCorruption(e, err)
			}
			return model.Errorf(model.CodeBlobCorrupt, "blob %s is corrupt: %w", id, err)
		}
	}
}

// setCorrupt sets the corrupt flag of e, and reports whether the catalog still refers to its record.
func (s *Store) setCorrupt(e segment.Entry, corrupt bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, found := s.catalog.FindEntry(e.ID)
	if !found || !current.IsSameRecord(e) {
		return false
	}
	if seg := s.catalog.Segments[e.Segment]; seg != nil && current.IsCorrupt() != corrupt {
		seg.HasUnsavedFlags, s.catalog.ChangedSegments[seg.Number] = true, seg
	}
	s.catalog.PutEntry(e.WithCorruptFlag(corrupt))
	return true
}

func (s *Store) reportCorruption(e segment.Entry, cause error) {
	s.options.Logger.Error("stored blob is corrupt",
		"blob", e.ID, "file", e.Segment.FormatFileName(segment.RecordSuffix), "offset", e.Offset, "error", cause)
	if s.options.OnCorrupt != nil {
		s.options.OnCorrupt(e.ID)
	}
}

// readRecord reads the record of e into content, which must have the record's size, and verifies it.
func (s *Store) readRecord(file io.ReaderAt, e segment.Entry, content []byte) (Blob, error) {
	if err := readFull(file, int64(e.Offset), content); err != nil {
		return Blob{}, err
	}
	blob, valid := segment.DecodeRecord(content, s.getAddress(e))
	if !valid || blob.Ref != e.GetRef() {
		return Blob{}, errChecksumMismatch
	}
	return blob, nil
}

// readRange reads whole blocks straight into destination, and the partial blocks at either end
// through a scratch buffer.
func (s *Store) readRange(file io.ReaderAt, e segment.Entry, offset int, destination []byte) error {
	size, dataOffset := e.GetSize(), int64(e.Offset)+segment.HeaderSize
	// Element i of checksums is the CRC-32C of the bytes before block i.
	checksums := make([]byte, segment.ChecksumSize+segment.ComputeTableSize(size),
		2*segment.ChecksumSize+segment.ComputeTableSize(size))
	if err := readFull(file, dataOffset+int64(size), checksums[segment.ChecksumSize:]); err != nil {
		return err
	}
	checksums = binary.LittleEndian.AppendUint32(checksums, e.CRC)
	readBlocks := func(start int, content []byte) error {
		seed := binary.LittleEndian.Uint32(checksums[start/segment.BlockSize*segment.ChecksumSize:])
		expected := binary.LittleEndian.Uint32(
			checksums[segment.RoundUp(start+len(content), segment.BlockSize)/segment.BlockSize*segment.ChecksumSize:])
		return readVerified(file, dataOffset+int64(start), content, seed, expected)
	}
	scratch := buffer.Get(segment.BlockSize)
	defer scratch.Release()
	for len(destination) > 0 {
		length := len(destination) / segment.BlockSize * segment.BlockSize
		var err error
		if offset%segment.BlockSize == 0 && length > 0 {
			err = readBlocks(offset, destination[:length])
		} else {
			blockStart := offset / segment.BlockSize * segment.BlockSize
			block := scratch.Bytes[:min(segment.BlockSize, size-blockStart)]
			err = readBlocks(blockStart, block)
			length = copy(destination, block[offset-blockStart:])
		}
		if err != nil {
			return err
		}
		offset, destination = offset+length, destination[length:]
	}
	return nil
}

func readVerified(file io.ReaderAt, offset int64, content []byte, seed, expected uint32) error {
	if err := readFull(file, offset, content); err != nil {
		return err
	}
	if model.UpdateCRC(seed, content) != expected {
		return errChecksumMismatch
	}
	return nil
}

func readFull(file io.ReaderAt, offset int64, content []byte) error {
	if length, err := file.ReadAt(content, offset); length < len(content) {
		return err
	}
	return nil
}
