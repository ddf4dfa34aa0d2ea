package uploadlog

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"photostore/internal/base/fsync"
	"photostore/internal/base/wait"
	"photostore/internal/data/segment"
)

const (
	cleaningInterval = time.Second
	// maxActiveTime seals a file that fills slowly, so that it is removed soon after its last release.
	maxActiveTime = 5 * time.Second
	// A file that keeps a record for maxRetentionTime after its last release has its other bytes overwritten.
	maxRetentionTime    = 30 * time.Second
	erasurePollInterval = 10 * time.Millisecond
)

// ReleaseRecord lets the log erase a record. It performs no I/O.
func (l *Log) ReleaseRecord(e segment.Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := l.files[e.Segment]
	delete(file.records, e.Offset)
	if file.releasedAt = time.Now(); file.isSealed && len(file.records) == 0 {
		wait.Notify(l.cleanerWakeup)
	}
}

// DiscardHiddenRecords lets the log erase the files whose scan has failed, and take writes again. The caller has shown
// that no blob needs a record that Open has not returned. It performs no I/O.
func (l *Log) DiscardHiddenRecords() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.files {
		file.mayHideRecords = false
	}
	l.scanFailure = nil
	wait.Notify(l.cleanerWakeup)
}

// WaitUntilErased returns nil when no record from before the call is left, which needs their release.
func (l *Log) WaitUntilErased(ctx context.Context) error {
	files := l.sealFiles()
	wait.Notify(l.cleanerWakeup)
	for {
		l.mutex.Lock()
		files = slices.DeleteFunc(files, func(file *logFile) bool { return l.files[file.number] != file })
		err := l.getRecoveryFailure()
		if len(files) > 0 {
			err = cmp.Or(err, l.erasureFailure)
		}
		l.mutex.Unlock()
		if err != nil {
			return err
		} else if len(files) == 0 {
			return l.runWithTimeout(l.removeUnknownFiles, func() {})
		} else if err := wait.Sleep(ctx, erasurePollInterval); err != nil {
			return err
		}
	}
}

func (l *Log) sealFiles() []*logFile {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.files {
		file.isSealed = true
	}
	return slices.Collect(maps.Values(l.files))
}

// removeUnknownFiles removes what a rollback of the directory has brought back while the log was open.
func (l *Log) removeUnknownFiles() error {
	numbers, err := l.listFileNumbers()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	l.mutex.Lock()
	numbers = slices.DeleteFunc(numbers, func(number segment.Number) bool { return l.files[number] != nil })
	l.mutex.Unlock()
	return errors.Join(err, l.removeFiles(numbers))
}

// removeFiles is durable. A file that another program has removed counts as erased.
func (l *Log) removeFiles(numbers []segment.Number) error {
	if len(numbers) == 0 {
		return nil
	}
	for _, number := range numbers {
		if err := l.options.FS.Remove(l.getFilePath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := fsync.SyncDirectory(l.options.FS, l.options.Directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// cleanFiles makes one pass of the cleaner, and returns the delay until the next.
func (l *Log) cleanFiles() time.Duration {
	if l.marker != nil {
		if err := l.checkDirectory(); err != nil {
			l.recordWriteFailure(err)
		}
	}
	err := l.eraseReleasedRecords()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.erasureFailure = err
	return cleaningInterval
}

func (l *Log) eraseReleasedRecords() (err error) {
	var removable []segment.Number
	gaps := map[*logFile][]segment.Extent{}
	now := time.Now()
	l.mutex.Lock()
	for _, file := range l.files {
		switch file.isSealed = file.isSealed || now.Sub(file.createdAt) >= maxActiveTime; {
		case !file.isSealed || file.isWriting || file.mayHideRecords:
		case len(file.records) == 0:
			removable = append(removable, file.number)
		case !file.releasedAt.IsZero() && now.Sub(file.releasedAt) >= maxRetentionTime:
			gaps[file], file.releasedAt = file.listGaps(), time.Time{}
		}
	}
	l.mutex.Unlock()
	for file, extents := range gaps {
		if overwriteErr := l.overwriteExtents(file, extents); overwriteErr != nil {
			err = overwriteErr
			l.mutex.Lock()
			file.releasedAt = now
			l.mutex.Unlock()
		}
	}
	if err := l.removeFiles(removable); err != nil {
		return err
	}
	for _, number := range removable {
		l.mutex.Lock()
		file := l.files[number]
		delete(l.files, number)
		l.usedBytes, l.waitingSince, l.isStuck = l.usedBytes-file.sizeBytes, time.Time{}, false
		l.mutex.Unlock()
		wait.Notify(l.writerWakeup)
		file.closeHandle()
	}
	return err
}

// listGaps returns the bytes outside the unreleased records. The caller holds mutex.
func (f *logFile) listGaps() []segment.Extent {
	return segment.ListGaps(slices.SortedFunc(maps.Values(f.records), func(a, b segment.Entry) int {
		return cmp.Compare(a.Offset, b.Offset)
	}), f.sizeBytes)
}

// overwriteExtents zeroes the whole blocks of extents. The rest of a record's last block is padding.
func (l *Log) overwriteExtents(file *logFile, extents []segment.Extent) error {
	zeros := l.geometry.GetAlignedBuffer(maxWriteBytes)
	defer zeros.Release()
	clear(zeros.Bytes)
	for _, extent := range extents {
		end := l.geometry.AlignDown(extent.End)
		for offset := l.geometry.AlignUp(extent.Start); offset < end; offset += maxWriteBytes {
			if _, err := file.handle.WriteAt(zeros.Bytes[:min(end-offset, maxWriteBytes)], offset); err != nil {
				return err
			}
		}
	}
	return file.handle.SyncData()
}
