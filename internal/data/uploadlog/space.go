package uploadlog

import (
	"slices"
	"time"
)

// scarceBytes is about a second of uploads at the transfer rate of a hard disk.
const scarceBytes = 128 << 20

// IsNearlyFull reports whether the next writes may have to wait for space. It performs no I/O.
func (l *Log) IsNearlyFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizeBytes := l.GetSizeBytes()
	return !l.isStuck && sizeBytes-l.usedBytes-l.pendingBytes < min(sizeBytes/4, scarceBytes)
}

// GetSizeBytes includes the borrowed space. It takes no lock.
func (l *Log) GetSizeBytes() int64 {
	if l.options.CountBorrowedBytes == nil {
		return l.options.SizeBytes
	}
	return l.options.SizeBytes + l.options.CountBorrowedBytes()
}

// hasSpace reports whether the next commit can have batchBytes. The caller holds mutex.
func (l *Log) hasSpace(batchBytes int64) bool {
	addedBytes := max(batchBytes, l.getFileBytes())
	if file := l.active; file != nil && !file.isSealed {
		addedBytes = max(0, file.endOffset+batchBytes-file.sizeBytes)
	}
	return l.usedBytes+addedBytes <= l.GetSizeBytes()
}

// canCommit reports whether a write is queued, and the first one has space. The caller holds mutex.
func (l *Log) canCommit() bool { return len(l.queue) > 0 && l.hasSpace(l.getPaddedSize(&l.queue[0])) }

// waitForSpace follows a step without a commit, and returns the delay until the next.
func (l *Log) waitForSpace() time.Duration {
	l.mutex.Lock()
	if len(l.queue) == 0 || l.canCommit() {
		l.isFull, l.waitingSince = l.isFull && len(l.queue) > 0, time.Time{}
		l.mutex.Unlock()
		return time.Hour // Whatever has changed since that step has left a wakeup.
	}
	if l.waitingSince.IsZero() {
		l.waitingSince = time.Now()
	}
	wasFull, delay := l.isFull, l.options.SpaceTimeout-time.Since(l.waitingSince)
	l.isFull, l.isStuck = true, delay <= 0
	l.mutex.Unlock()
	if delay <= 0 {
		l.refuseWrites()
	} else if !wasFull && l.options.OnFull != nil {
		l.options.OnFull()
	}
	return delay
}

// refuseAbandonedWrites keeps the writes that were canceled during a wait for space from reaching the disk.
func (l *Log) refuseAbandonedWrites() {
	var refused []Write
	l.mutex.Lock()
	if l.isFull && l.canCommit() {
		l.queue = slices.DeleteFunc(l.queue, func(write Write) bool {
			isAbandoned := write.IsAbandoned()
			if isAbandoned {
				refused, l.pendingBytes = append(refused, write), l.pendingBytes-l.getPaddedSize(&write)
			}
			return isAbandoned
		})
	}
	l.mutex.Unlock()
	for index := range refused {
		refused[index].OnRefused()
	}
}
