package flashcache

import (
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache/policy"
)

const (
	// readTimeout leaves the disk half of the 50 ms in which a GET should complete.
	readTimeout = 25 * time.Millisecond
	// While maxLateReads reads have timed out and not returned, all others go to the disk at once.
	maxLateReads = 8
	// maxActiveReads bounds the threads that a hung flash can block.
	maxActiveReads = 256
)

// readState describes the reads in progress.
type readState struct {
	activeCount, lateCount int
	activeBytes            int64
	// lateSince is when lateCount became positive or last fell, and zero while lateCount is.
	lateSince time.Time
}

// Read is a request for a range within a blob of the disk's catalog.
type Read struct {
	Ref            model.BlobRef
	Offset, Length uint32
	// OnDone receives verified bytes, which it must release, or nil if the flash failed or was late.
	OnDone func(*buffer.Buffer)
}

// TryRead reports whether the cache has started the read. If so, it calls OnDone once, on another goroutine.
func (c *Cache) TryRead(read Read) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.countLookup()
	record, found := c.index.LookUpBlob(read.Ref.ID)
	if !found || c.reads.lateCount >= maxLateReads || c.reads.activeCount >= maxActiveReads ||
		c.reads.activeBytes+read.countBufferBytes() > c.getBufferBytes() {
		return false
	}
	c.reads.activeCount++
	c.reads.activeBytes += read.countBufferBytes()
	go c.performRead(read, record)
	return true
}

func (r *Read) countBufferBytes() int64 { return int64(min(r.Length+2*blockSize, r.Ref.Size)) }

func (c *Cache) performRead(read Read, record policy.Record) {
	timeout := time.AfterFunc(readTimeout, func() {
		c.addLateReads(1)
		read.OnDone(nil)
	})
	data, err := c.directory.readRecord(record, read.Ref, read.Offset, read.Length)
	isLate := !timeout.Stop()
	if err != nil {
		c.reportBadRecord(record)
	} else if !isLate {
		c.countHit(read.Length)
	}
	if isLate {
		c.addLateReads(-1)
		data.Release()
	} else {
		read.OnDone(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reads.activeCount--
	c.reads.activeBytes -= read.countBufferBytes()
}

func (c *Cache) addLateReads(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reads.lateCount += count; c.reads.lateCount <= 0 {
		c.reads.lateSince = time.Time{}
	} else if count < 0 || c.reads.lateSince.IsZero() {
		c.reads.lateSince = time.Now()
	}
}
