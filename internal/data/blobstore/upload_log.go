package blobstore

// The upload log (package uploadlog) takes the hard disk off the path of a client's write.
//
// A logged blob is an ordinary entry of the catalog, whose segment number names a file of the log. Listings, digests
// and confirmations thus cover it like any other durable copy, and erasure, compaction and the scrub never see it.
// The destager (destage.go) moves it to the disk as a compaction would.
//
// The log needs no trust, because two existing rules cover its faults:
//
//   - Whatever happens to it while the node is down is like a rollback of the disk. The new incarnation compares
//     every partition with the index, copies what is missing and deletes what has returned.
//   - A record that cannot be read while the node runs is flagged as corrupt, which revokes the confirmation of
//     its partition and the acknowledgements that are not committed yet.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
	"photostore/internal/data/uploadlog"
)

// closingDestageTimeout bounds the time for which Close moves logged blobs to the disk.
const closingDestageTimeout = 30 * time.Second

// UploadLogStatus describes the upload log of a store.
type UploadLogStatus struct {
	uploadlog.Status
	// BacklogBlobs and BacklogBytes count the blobs that only the log holds, and BacklogAge is that of the oldest.
	BacklogBlobs, BacklogBytes int64
	BacklogAge                 time.Duration
	// LoggedCount and BypassedCount are the writes that the log has stored, and those that it has left to the disk.
	LoggedCount, BypassedCount int64
}

// OpenUploadLog adds the blobs of a log to the store, which has none open, and uses it until Close. It sets the fields
// of options that describe the store. onLoss is Options.OnCorrupt for logged blobs.
func (s *Store) OpenUploadLog(options uploadlog.Options, onLoss func(model.BlobID)) {
	options.Disk, options.Logger = s.diskID, s.options.Logger
	options.ScanFile, options.OnFull = scanLogFile, s.queue.notifyCommitter
	log, recovered := uploadlog.Open(options)
	if err := log.GetStatus().Failure; err != nil {
		s.RecordUnreadLog(fmt.Errorf("the upload log in %s is unread: %w", options.Directory, err))
	}
	d := newDestager(s, log, onLoss)
	s.destager.Store(d)
	for _, e := range recovered {
		s.mutex.Lock()
		// A disk without partitions was rolled back to before its first blob. The other replicas have them.
		existing, isFound := s.catalog.FindEntry(e.ID)
		if s.catalog.PartitionCount > 0 && (!isFound || (existing.IsCorrupt() && !e.IsCorrupt())) {
			s.catalog.PutEntry(e)
		}
		s.mutex.Unlock()
		d.addRecord(e)
	}
	if len(recovered) > 0 {
		options.Logger.Info("recovered the upload log", "directory", options.Directory, "records", len(recovered))
	}
	d.start()
}

// scanLogFile returns the readable records, and an error if an unreadable page may hide others.
func scanLogFile(medium io.ReaderAt, size int64, address segment.Address) ([]segment.Entry, error) {
	reader := &zeroFillingReader{file: medium}
	entries, err := segment.Scan(io.NewSectionReader(reader, 0, size), size, address)
	if err == nil && mayHideRecords(reader.unreadablePages, entries) {
		err = fmt.Errorf("%d pages are unreadable; the node keeps the file until every partition has all its copies",
			len(reader.unreadablePages))
	}
	return entries, err
}

// isLogRecordDestroyed reports whether the log has wrong bytes for e, or too few. A read error proves neither.
func (s *Store) isLogRecordDestroyed(log *uploadlog.Log, e segment.Entry) bool {
	record, err := log.ReadExtent(e.Segment, e.GetExtent())
	if err != nil {
		return isAnyOf(err, io.EOF, io.ErrUnexpectedEOF)
	}
	defer record.Release()
	blob, isValid := segment.DecodeRecord(record.Bytes, s.getAddress(e))
	return !isValid || blob.Ref != e.GetRef()
}

// DrainUploadLog moves the blobs of a log that the store will not use to the disk, and removes its files.
func (s *Store) DrainUploadLog(options uploadlog.Options) error {
	s.OpenUploadLog(options, func(model.BlobID) {})
	d := s.destager.Load()
	d.waitForBacklog(context.Background())
	d.stop()
	err := d.log.GetStatus().Failure
	for _, record := range d.failed {
		s.mutex.Lock()
		isLogged := s.catalog.ContainsRecord(record.Entry)
		if isLogged {
			s.catalog.DeleteEntry(record.ID)
		}
		s.mutex.Unlock()
		if isLogged && !s.isLogRecordDestroyed(d.log, record.Entry) {
			err = fmt.Errorf("cannot move the uploads in %s to the disk: %w", options.Directory, record.cause)
		} else {
			d.log.ReleaseRecord(record.Entry)
		}
	}
	d.reportBacklog()
	s.destager.Store(nil)
	return errors.Join(err, d.log.Close())
}

// CloseUploadLog leaves an empty log if the disk allows, so that the SSD can be replaced after a clean stop.
func (s *Store) CloseUploadLog() {
	d := s.destager.Load()
	if d == nil || d.isClosed.Swap(true) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closingDestageTimeout)
	defer cancel()
	d.waitForBacklog(ctx)
	d.stop()
	if err := d.log.Close(); err != nil || d.log.GetStatus().UsedBytes > 0 {
		s.options.Logger.Warn("the upload log is not empty; the next start needs it", "error", err)
	}
}

// GetUploadLogStatus returns nil without a log. It performs no I/O.
func (s *Store) GetUploadLogStatus() *UploadLogStatus {
	d := s.destager.Load()
	if d == nil {
		return nil
	}
	status := &UploadLogStatus{
		Status: d.log.GetStatus(), BacklogAge: d.getBacklogAge(),
		LoggedCount: d.loggedCount.Load(), BypassedCount: d.bypassedCount.Load(),
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	status.BacklogBlobs, status.BacklogBytes = s.catalog.Logged.Count, s.catalog.Logged.Bytes
	return status
}

// IsUploadLogNearlyFull reports whether the next writes may have to wait for space. It performs no I/O.
func (s *Store) IsUploadLogNearlyFull() bool {
	d := s.destager.Load()
	return d != nil && d.log.IsNearlyFull()
}

// WaitUntilUploadLogIsErased returns nil when the log has no byte from before the call. Call it before
// WaitUntilErased, since the disk may receive a blob that is deleted by then.
func (s *Store) WaitUntilUploadLogIsErased(ctx context.Context) error {
	d := s.destager.Load()
	if d == nil {
		return nil
	}
	defer d.beginUrgency()()
	if err := d.log.WaitUntilErased(ctx); err != nil {
		return model.Errorf(model.CodeUnavailable, "the upload log in --log-dir is not erased: %v", err)
	}
	return nil
}

// tryLogWrite reports whether the upload log has taken a verified request. If the log fails, the disk gets it.
func (s *Store) tryLogWrite(request writeRequest) bool {
	d := s.destager.Load()
	if d == nil || !request.MayUseUploadLog {
		return false
	}
	// The log would hide a disk that is stalled or too slow, until it is full.
	isTaken := d.getBacklogAge() < maxBacklogAge && d.log.TryAppend(uploadlog.Write{
		Blob: request.blob, Table: request.table,
		IsAbandoned: func() bool { return request.isAbandoned(time.Now()) },
		OnStored: func(e segment.Entry) {
			s.mutex.Lock()
			s.catalog.PutEntry(e)
			s.setFull(s.space.full || s.computeAvailableBytes() == 0)
			s.mutex.Unlock()
			d.loggedCount.Add(1)
			d.addRecord(e)
			request.done(nil)
		},
		OnRefused: func() {
			d.bypassedCount.Add(1)
			if err := s.queue.push(request); err != nil {
				request.done(err)
			}
		},
	})
	if !isTaken {
		d.bypassedCount.Add(1)
	}
	return isTaken
}

// readLoggedBlob is one attempt of readBlob. It repeats with isMoved. Any failure of the log counts as corruption.
func (s *Store) readLoggedBlob(e segment.Entry, read func(io.ReaderAt, segment.Entry) error) (isMoved bool, _ error) {
	d := s.destager.Load()
	if d == nil {
		return true, nil
	}
	record, err := d.log.ReadExtent(e.Segment, e.GetExtent())
	if err == nil {
		defer record.Release()
		err = read(recordReader{bytes.NewReader(record.Bytes), int64(e.Offset)}, e)
	}
	if model.CodeOf(err) != model.CodeInternal {
		return false, err
	}
	if !s.setCorrupt(e, true) {
		return true, nil
	}
	if !e.IsCorrupt() {
		d.reportLoss(e, err)
	}
	return false, model.Errorf(model.CodeBlobCorrupt, "blob %s in the upload log is corrupt: %w", e.ID, err)
}

// recordReader holds the bytes of a file from offset on.
type recordReader struct {
	content io.ReaderAt
	offset  int64
}

func (r recordReader) ReadAt(destination []byte, offset int64) (int, error) {
	return r.content.ReadAt(destination, offset-r.offset)
}

// IsInUploadLog reports whether the range needs no hard disk. Such a range has no other shortcut.
func (r Range) IsInUploadLog() bool { return r.entry.Segment.IsInUploadLog() }

// ReadFromUploadLog is Store.Get, except that it takes no memory while it waits for the SSD.
func (r Range) ReadFromUploadLog() (data *buffer.Buffer, err error) {
	err = r.store.readBlob(r.entry.ID, fromCache, func(file io.ReaderAt, e segment.Entry) error {
		if data == nil {
			data = buffer.Get(r.length)
		}
		return r.store.readContent(file, e, r.offset, data.Bytes)
	})
	if err != nil {
		data.Release()
		return nil, err
	}
	return data, nil
}
