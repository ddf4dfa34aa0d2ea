package blobstore

import (
	"cmp"
	"errors"
	"maps"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/data/diskqueue"
)

const (
	// Writes stop while the file system has less than 1/headroomDivisor of its size free, or less
	// than maxHeadroomBytes if that is smaller. Deletions and compaction use that space.
	headroomDivisor  = 20
	maxHeadroomBytes = 2 << 30
	// Segments of the recovery log may use 1/segmentReserveDivisor of the headroom. Its checkpoints stop earlier, so
	// that one which does not fit leaves room for the segments.
	segmentReserveDivisor    = 2
	checkpointReserveDivisor = 4
	// A full disk takes writes again once 1/resumeDivisor of its capacity, or maxResumeBytes, is
	// available, so that its state does not change with every write.
	resumeDivisor  = 50
	maxResumeBytes = 256 << 20
	// An erasure is due once the deleted records reach 1/erasureDueDivisor of the available bytes.
	erasureDueDivisor = 32
	// The reserve file holds 1/reserveDivisor of the stored bytes, in multiples of reserveUnit and up
	// to maxReserveBytes. It covers the case that another program uses up the headroom.
	reserveDivisor      = 32
	reserveUnit         = 256 << 10
	maxReserveBytes     = 32 << 20
	unknownReserveBytes = -1
	// erasureReserveBlocks of the reserve file are for the deletion files and the double-write file alone.
	erasureReserveBlocks = 8
	// unlimitedBytes is the size of a file system that reports none.
	unlimitedBytes = math.MaxInt64 / 2
)

// spaceState is the result of the last CheckDisk, less the bytes written since.
type spaceState struct {
	// totalBytes and freeBytes exclude the headroom.
	totalBytes, freeBytes, headroomBytes int64
	full                                 bool
	// isOutOfInodes means that no file can be created, which leaves no byte available.
	isOutOfInodes bool
	// isLow is set while the disk is full, or has more garbage than available space.
	isLow bool
	// deletedBytes is the size of the records that were deleted since the last Options.OnErasureDue.
	deletedBytes int64
}

// Usage describes the content and the state of a store.
type Usage struct {
	// Blobs and Bytes count the stored blobs, CorruptBlobs included.
	Blobs, Bytes, CorruptBlobs int64
	// RecoveryBlobs and RecoveryBytes are the part of those that belongs to the recovery log.
	RecoveryBlobs, RecoveryBytes int64
	// FileBytes is the space that the segments take, of which GarbageBytes holds no stored blob.
	FileBytes, GarbageBytes int64
	// RecordBytes is the size of the stored blobs' records, without their padding.
	RecordBytes int64
	// CapacityBytes and AvailableBytes exclude the headroom for compaction.
	CapacityBytes, AvailableBytes int64
	// Full is set while PutAsync reports CodeDiskFull for the blobs of objects.
	Full bool
	// Failure is set once the disk has failed. The store then only serves reads.
	Failure error
}

// GetUsage returns the current usage. It performs no I/O.
func (s *Store) GetUsage() Usage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Usage{
		Blobs:          s.catalog.Total.Count,
		Bytes:          s.catalog.Total.Bytes,
		RecoveryBlobs:  s.catalog.RecoveryLog.Count,
		RecoveryBytes:  s.catalog.RecoveryLog.Bytes,
		CorruptBlobs:   int64(s.catalog.CorruptCount),
		FileBytes:      s.catalog.AllocatedBytes,
		GarbageBytes:   s.catalog.GetGarbageBytes(),
		RecordBytes:    s.catalog.LiveBytes,
		CapacityBytes:  s.computeCapacityBytes(),
		AvailableBytes: s.computeAvailableBytes(),
		Full:           s.space.full,
		Failure:        s.failure,
	}
}

func (s *Store) computeCapacityBytes() int64 {
	if s.options.CapacityBytes > 0 {
		return min(s.space.totalBytes, s.options.CapacityBytes)
	}
	return s.space.totalBytes
}

func (s *Store) computeAvailableBytes() int64 {
	if s.space.isOutOfInodes {
		return 0
	}
	return max(0, s.computeBalanceBytes())
}

// computeBalanceBytes is negative while the store uses a part of the headroom.
func (s *Store) computeBalanceBytes() int64 {
	return min(s.space.freeBytes, s.computeCapacityBytes()-s.catalog.AllocatedBytes) - s.catalog.Logged.Bytes
}

// hasReserveFor reports whether a full disk takes blob. Deletes continue only while the recovery log gets segments,
// which a checkpoint releases in turn. The caller holds mutex.
func (s *Store) hasReserveFor(blob *Blob) bool {
	reserveBytes := s.space.headroomBytes / segmentReserveDivisor
	if blob.Key != recoverylog.SegmentBlobKey {
		reserveBytes = s.space.headroomBytes / checkpointReserveDivisor
	}
	return blob.Bucket == recoverylog.BlobBucket && !s.space.isOutOfInodes && s.computeBalanceBytes() > -reserveBytes
}

// reportDeletedBytes calls Options.OnErasureDue if recordBytes of further deletions make an erasure due.
func (s *Store) reportDeletedBytes(recordBytes int64) {
	s.mutex.Lock()
	s.space.deletedBytes += recordBytes
	isDue := s.space.deletedBytes > s.computeAvailableBytes()/erasureDueDivisor
	if isDue {
		s.space.deletedBytes = 0
	}
	s.mutex.Unlock()
	if isDue && s.options.OnErasureDue != nil {
		s.options.OnErasureDue()
	}
}

// CheckDisk measures the free space, and fails the disk if the directory was wiped, replaced or
// unmounted. It also calls checkSegmentFiles. It returns the disk's failure. Call it about once a second.
func (s *Store) CheckDisk() error {
	if err := s.checkDirectory(); err != nil {
		return s.classifyWriteError(err)
	}
	s.checkSegmentFiles()
	totalBytes, freeBytes := int64(unlimitedBytes), int64(unlimitedBytes)
	if usage, err := s.directory.fs.GetDiskUsage(s.directory.path); err == nil {
		totalBytes, freeBytes = int64(usage.TotalBytes), int64(usage.AvailBytes)
	} else if !errors.Is(err, vfs.ErrUnsupported) {
		return s.classifyWriteError(err)
	}
	headroomBytes := min(totalBytes/headroomDivisor, maxHeadroomBytes)
	isOutOfInodes := s.options.isOutOfInodes(s.directory.handle)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isOutOfInodes && !s.space.isOutOfInodes {
		s.options.Logger.Error("the file system has no free inodes; the disk counts as full until files are removed",
			"directory", s.options.Directory)
	}
	s.space.isOutOfInodes = isOutOfInodes
	s.space.totalBytes, s.space.freeBytes = totalBytes-headroomBytes, freeBytes-headroomBytes
	s.space.headroomBytes = headroomBytes
	var requiredBytes int64
	if s.space.full {
		requiredBytes = min(s.computeCapacityBytes()/resumeDivisor, maxResumeBytes)
	}
	s.setFull(s.computeAvailableBytes() <= requiredBytes)
	return s.failure
}

// setFull records whether the disk is full, and whether its space is low. The caller holds mutex.
func (s *Store) setFull(full bool) {
	if full != s.space.full {
		s.options.Logger.Warn("disk state changed", "directory", s.options.Directory, "full", full)
	}
	isLow := full || s.catalog.GetGarbageBytes() > s.computeAvailableBytes()
	if isLow && !s.space.isLow {
		// A lower share of garbage is now worth a compaction, so every segment is a candidate again.
		maps.Copy(s.catalog.ChangedSegments, s.catalog.Segments)
	}
	s.space.full, s.space.isLow = full, isLow
}

// getReclaimClass returns the class of work that frees space: usual, or Urgent while the space is low.
func (s *Store) getReclaimClass(usual diskqueue.Class) diskqueue.Class {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.space.isLow {
		return diskqueue.Urgent
	}
	return usual
}

// newFullError requires that the caller holds mutex.
func (s *Store) newFullError() error {
	if s.space.isOutOfInodes {
		return model.Errorf(model.CodeDiskFull, "the disk of %s is full: it has no free inodes", s.options.Directory)
	}
	return model.Errorf(model.CodeDiskFull, "the disk of %s is full", s.options.Directory)
}

// classifyWriteError turns an I/O error into a classified one, and marks the disk as full or failed.
func (s *Store) classifyWriteError(err error) error {
	_, isSyncError := errors.AsType[syncError](err)
	switch {
	case isSyncError:
		return s.FailDisk(err)
	case model.CodeOf(err) != model.CodeInternal:
		return err
	case isOutOfSpace(err):
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.space.headroomBytes = -s.space.freeBytes // Nothing is free, whatever the last CheckDisk found.
		s.setFull(true)
		return s.newFullError()
	case isTransient(err):
		return model.Errorf(model.CodeUnavailable, "write to %s: %v", s.options.Directory, err)
	}
	return s.FailDisk(err)
}

// runWithReserve runs an operation that leads to free space. If the file system has no room for it,
// it gives up the reserve file and runs the operation again. The caller holds maintenanceMutex.
func (s *Store) runWithReserve(operation func() error) error {
	return s.runWithReserveAbove(0, operation)
}

// runWithReserveAbove is runWithReserve for an operation that must leave keptBytes in the reserve file.
func (s *Store) runWithReserveAbove(keptBytes int64, operation func() error) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	err := s.classifyWriteError(operation())
	isReserveExhausted := s.reserveFileBytes != unknownReserveBytes && s.reserveFileBytes <= keptBytes
	if model.CodeOf(err) != model.CodeDiskFull || isReserveExhausted {
		return err
	}
	if err := s.allocateReserveUpTo(keptBytes); err != nil {
		return s.classifyWriteError(err)
	}
	err = s.classifyWriteError(operation())
	if s.reserveFileBytes == 0 && s.getFailure() == nil {
		// Another program would otherwise take the space that the next erasure needs.
		err = cmp.Or(err, s.classifyWriteError(s.allocateReserveUpTo(s.getErasureReserveBytes())))
	}
	return err
}

// getErasureReserveBytes returns the smallest target size of the reserve file.
func (s *Store) getErasureReserveBytes() int64 {
	return erasureReserveBlocks * s.directory.geometry.AlignUp(1)
}

// allocateReserveUpTo resizes the reserve file to as many blocks of maxBytes as the file system has room for.
func (s *Store) allocateReserveUpTo(maxBytes int64) error {
	for size := maxBytes; ; size -= s.directory.geometry.AlignUp(1) {
		if err := s.resizeReserveFile(size); size == 0 || !isOutOfSpace(err) {
			return err
		}
	}
}

// updateReserveFile keeps the reserve file within a factor of two of its target size. The caller
// holds maintenanceMutex.
func (s *Store) updateReserveFile() error {
	usage := s.GetUsage()
	targetBytes := min(usage.Bytes/reserveDivisor/reserveUnit*reserveUnit, maxReserveBytes)
	targetBytes = max(targetBytes, s.getErasureReserveBytes())
	if usage.Full && s.reserveFileBytes == 0 {
		return s.allocateReserveUpTo(s.getErasureReserveBytes())
	}
	if usage.Full || (s.reserveFileBytes >= targetBytes/2 && s.reserveFileBytes <= targetBytes*2) {
		return nil
	}
	return s.resizeReserveFile(targetBytes)
}

func (s *Store) resizeReserveFile(size int64) error {
	if err := s.directory.removeFile(reserveFileName); err != nil {
		return err
	}
	s.reserveFileBytes = size
	if size == 0 {
		return nil
	}
	file, err := s.directory.openForWriting(reserveFileName)
	if err != nil {
		return err
	}
	err = file.Preallocate(0, size)
	if errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, file.Close())
}

// ShouldDeferReclaim reports whether deletions should wait for each other: each batch costs several
// flushes, which matters on a busy disk that does not need the space yet.
func (s *Store) ShouldDeferReclaim() bool {
	const busyUtilization = 0.5
	return s.options.Queue != nil && s.options.Queue.GetUtilization().GetTotal() > busyUtilization &&
		s.getReclaimClass(diskqueue.Routine) != diskqueue.Urgent
}
