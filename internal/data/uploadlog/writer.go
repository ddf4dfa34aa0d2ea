package uploadlog

import (
	"slices"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/fsync"
	"photostore/internal/base/uncached"
	"photostore/internal/base/wait"
	"photostore/internal/data/segment"
)

const (
	// maxBatchBytes bounds one commit, unless that has a single record.
	maxBatchBytes = 4 << 20
	// maxPendingBytes bounds the queue of a log that has space. Beyond it the SSD is the bottleneck, and the hard disk
	// adds its bandwidth. The callers bound the writes that wait for space.
	maxPendingBytes = 32 << 20
	// maxWriteBytes bounds one request to the SSD, and so the wait of a frame of the recovery log behind it.
	maxWriteBytes = 1 << 20
	// A commit below maxSmallCommitBytes writes up to maxZeroFillBytes of zeros after its records.
	maxSmallCommitBytes = 64 << 10
	maxZeroFillBytes    = 256 << 10
)

// Write is a blob on its way into the log.
type Write struct {
	// The log reads Blob and Table, its block checksums, until it calls OnStored or OnRefused.
	Blob  segment.Blob
	Table []byte
	// IsAbandoned reports whether the write may be refused because nobody waits for it. It must not block.
	IsAbandoned func() bool
	// One of the two is called once, and must not block. OnStored receives the durable record, which its owner must
	// release. After OnRefused, the next start may still find a record of the blob.
	OnStored  func(segment.Entry)
	OnRefused func()
}

func (l *Log) getPaddedSize(write *Write) int64 {
	return l.geometry.AlignUp(int64(write.Blob.GetRecordSize()))
}

// TryAppend queues write, unless the log is late or failed. It does not block.
//
// A full log makes the write wait for space. On the hard disk it would need a commit of its own, and so slow the disk
// just when that is the bottleneck. journal/full-upload-log.md has the measurements.
func (l *Log) TryAppend(write Write) (isQueued bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.getRecoveryFailure() != nil || !l.lateSince.IsZero() ||
		(l.writeFailure != nil && time.Now().Before(l.retryAt)) {
		return false
	}
	size := l.getPaddedSize(&write)
	if size > l.options.SizeBytes/2 || (l.pendingBytes+size > maxPendingBytes && !l.isFull) ||
		(l.isStuck && !l.hasSpace(l.pendingBytes+size)) {
		return false
	}
	l.queue, l.pendingBytes = append(l.queue, write), l.pendingBytes+size
	wait.Notify(l.writerWakeup)
	return true
}

// commitQueuedWrites makes one commit, and returns the delay until the next.
func (l *Log) commitQueuedWrites() time.Duration {
	l.refuseAbandonedWrites()
	file, offset, content, entries := l.encodeBatch()
	if file == nil {
		return l.waitForSpace()
	}
	defer content.Release()
	isRefused := make(chan struct{})
	timeout := time.AfterFunc(l.options.WriteTimeout, func() {
		l.mutex.Lock()
		l.lateSince = time.Now()
		l.mutex.Unlock()
		l.refuseWrites()
		close(isRefused)
	})
	err := l.writeBatch(file, offset, content.Bytes)
	if !timeout.Stop() {
		<-isRefused
	}
	if err != nil {
		l.recordWriteFailure(err)
		l.refuseWrites()
	}
	l.batchMutex.Lock()
	batch := l.batch
	l.batch = nil
	l.batchMutex.Unlock()

	l.mutex.Lock()
	for _, e := range entries[:len(batch)] {
		file.records[e.Offset] = e
	}
	if len(batch) == 0 {
		file.releasedAt = time.Now()
	}
	hasRecovered := err == nil && l.writeFailure != nil
	if hasRecovered {
		l.writeFailure = nil
	}
	file.isWriting, l.lateSince = false, time.Time{}
	l.mutex.Unlock()
	for index := range batch {
		batch[index].OnStored(entries[index])
	}
	if hasRecovered {
		l.options.Logger.Info("the upload log takes writes again", "directory", l.options.Directory)
	}
	return 0
}

// encodeBatch moves the oldest writes to l.batch, and returns their bytes and position. file is nil if none fits.
func (l *Log) encodeBatch() (file *logFile, offset int64, content *buffer.Buffer, entries []segment.Entry) {
	l.batchMutex.Lock()
	defer l.batchMutex.Unlock()
	file, extent := l.reserveBatch()
	if file == nil {
		return nil, 0, nil, nil
	}
	content = l.geometry.GetAlignedBuffer(extent.GetSize())
	address, rest := segment.Address{Disk: l.options.Disk, Segment: file.number}, content.Bytes
	for index := range l.batch {
		write := &l.batch[index]
		recordSize, paddedSize := write.Blob.GetRecordSize(), l.getPaddedSize(write)
		address.Offset = uint32(extent.End - int64(len(rest)))
		segment.EncodeRecord(rest[:recordSize], &write.Blob, write.Table, address, 0)
		clear(rest[recordSize:paddedSize])
		entries = append(entries, segment.NewEntry(write.Blob.Ref, write.Blob.GetLabelSize(), address))
		rest = rest[paddedSize:]
	}
	return file, extent.Start, content, entries
}

// reserveBatch is the part of encodeBatch that needs mutex.
func (l *Log) reserveBatch() (*logFile, segment.Extent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, batchBytes := 0, int64(0)
	for ; count < len(l.queue); count++ {
		nextBytes := batchBytes + l.getPaddedSize(&l.queue[count])
		if (count > 0 && nextBytes > maxBatchBytes) || !l.hasSpace(nextBytes) {
			break
		}
		batchBytes = nextBytes
	}
	if count == 0 {
		return nil, segment.Extent{}
	}
	l.batch, l.queue = slices.Clone(l.queue[:count]), slices.Delete(l.queue, 0, count)
	for l.active == nil || l.active.isSealed {
		if l.lastNumber = (l.lastNumber + 1) | segment.UploadLogBit; l.files[l.lastNumber] == nil {
			l.active = l.addFile(l.lastNumber, l.getFileBytes())
		}
	}
	file := l.active
	extent := segment.Extent{Start: file.endOffset, End: file.endOffset + batchBytes}
	addedBytes := max(0, extent.End-file.sizeBytes)
	l.pendingBytes, l.usedBytes = l.pendingBytes-batchBytes, l.usedBytes+addedBytes
	file.sizeBytes, file.endOffset, file.isWriting = file.sizeBytes+addedBytes, extent.End, true
	file.isSealed = file.endOffset == file.sizeBytes
	return file, extent
}

// writeBatch returns nil if content is durable in a file that a start would find.
func (l *Log) writeBatch(file *logFile, offset int64, content []byte) error {
	if offset == 0 {
		if err := l.createFile(file); err != nil {
			return err
		}
	}
	if err := file.writeAndSync(offset, content, l.geometry); err != nil {
		return err
	}
	if offset == 0 {
		if err := fsync.SyncDirectory(l.options.FS, l.options.Directory); err != nil {
			return err
		}
	}
	return l.checkName(file.handle, l.getFilePath(file.number))
}

// writeAndSync needs no handleMutex: only the cleaner closes a handle, and never during a commit.
func (f *logFile) writeAndSync(offset int64, content []byte, geometry uncached.Geometry) error {
	for piece := range slices.Chunk(content, maxWriteBytes) {
		if _, err := f.handle.WriteAt(piece, offset); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	if zeroCount := f.planZeroFill(offset, int64(len(content))); zeroCount > 0 {
		zeros := geometry.GetAlignedBuffer(zeroCount)
		defer zeros.Release()
		clear(zeros.Bytes)
		if _, err := f.handle.WriteAt(zeros.Bytes, offset); err != nil {
			return err
		}
	}
	return f.handle.SyncData()
}

// planZeroFill returns the number of zeros to write after a commit of commitBytes that ends at endOffset.
//
// The first write to a preallocated block changes the file's metadata, so its sync waits for the file system's journal.
// An overwrite of zeros does not. The zeros never exceed the small commits since the last large one, so a log of photos
// writes few of them. journal/waits-of-a-request.md has the measurements.
func (f *logFile) planZeroFill(endOffset, commitBytes int64) int64 {
	if commitBytes >= maxSmallCommitBytes {
		f.smallCommitsStart = endOffset
	}
	if endOffset <= f.zeroFillEnd {
		return 0
	}
	f.zeroFillEnd = min(endOffset+min(endOffset-f.smallCommitsStart, maxZeroFillBytes), f.sizeBytes)
	return f.zeroFillEnd - endOffset
}

// refuseWrites returns the queued writes, and those of the running commit, to their callers.
func (l *Log) refuseWrites() {
	l.batchMutex.Lock()
	l.mutex.Lock()
	refused := append(l.batch, l.queue...)
	l.batch, l.queue, l.pendingBytes, l.isFull = nil, nil, 0, false
	l.mutex.Unlock()
	l.batchMutex.Unlock()
	for index := range refused {
		refused[index].OnRefused()
	}
}
