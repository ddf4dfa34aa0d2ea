package flashcache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache/policy"
)

const (
	// erasureInterval is also how often the writer checks the directory.
	erasureInterval = 5 * time.Second
	retryDelay      = time.Second
)

// runWriter forgets the index after any error, and loads it again from whatever the directory then holds.
func (c *Cache) runWriter(ctx context.Context) {
	defer close(c.writerStopped)
	errorLog := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		err := c.serveDirectory(ctx)
		if err == nil {
			return
		}
		errorLog.Do(func() {
			c.config.Logger.Warn("flash cache failed; reads go to the disk until it works again", "error", err)
		})
		c.resetIndex(err)
		c.mutex.Lock()
		c.statistics.ErrorCount++
		c.mutex.Unlock()
		c.refuseRequests(ctx, fmt.Errorf("the flash cache has failed: %w", err))
	}
}

func (c *Cache) refuseRequests(ctx context.Context, failure error) {
	ctx, cancel := context.WithTimeout(ctx, retryDelay)
	defer cancel()
	for {
		select {
		case write := <-c.writes:
			c.releaseWrite(write)
		case result := <-c.erasureRequests:
			result <- failure
		case <-ctx.Done():
			return
		}
	}
}

// serveDirectory returns nil only after ctx has ended.
func (c *Cache) serveDirectory(ctx context.Context) error {
	c.setBusySince(time.Now())
	lock, err := c.directory.acquireLock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.loadRegions(); err != nil {
		return err
	}
	if err := c.eraseRemovedBlobs(lock); err != nil {
		return err
	}
	c.mutex.Lock()
	c.statistics.Failure = nil
	c.mutex.Unlock()
	for ticks := time.Tick(erasureInterval); err == nil; {
		c.setBusySince(time.Time{})
		select {
		case write := <-c.writes:
			c.setBusySince(time.Now())
			err = c.insertBlob(write.ref, write.data.Bytes)
			c.releaseWrite(write)
		case result := <-c.erasureRequests:
			err = c.eraseRemovedBlobs(lock)
			result <- err
		case <-c.checkRequests:
			err = c.eraseRemovedBlobs(lock)
		case <-ticks:
			err = c.eraseRemovedBlobs(lock)
		case <-ctx.Done():
			return c.eraseRemovedBlobs(lock)
		}
	}
	return err
}

func (c *Cache) setBusySince(startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.busySince = startTime
}

func (c *Cache) releaseWrite(write queuedWrite) {
	write.data.Release()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queuedWriteBytes -= int64(write.ref.Size)
}

// loadRegions rebuilds the index. Readers already use the part that is loaded.
func (c *Cache) loadRegions() error {
	regions, err := c.directory.listRegions()
	for index := 0; index < len(regions) && err == nil; index++ {
		c.setBusySince(time.Now())
		var refs []model.BlobRef
		if refs, err = c.directory.recoverRegion(regions[index]); err != nil {
			break
		}
		record := policy.Record{Region: regions[index]}
		for _, ref := range refs {
			record.ID, record.Length = ref.ID, computeRecordLength(ref)
			c.indexRecord(record, ref)
			record.Slot, record.Offset = record.Slot+1, record.Offset+record.Length
		}
		err = c.makeRoom(0) // The limits may be lower than when the regions were written.
	}
	return err
}

// indexRecord consults the catalog last, because a deletion before AppendRecord finds nothing to remove.
func (c *Cache) indexRecord(record policy.Record, ref model.BlobRef) {
	c.mutex.Lock()
	if !c.index.AppendRecord(record) {
		c.unerased[record.Region] = append(c.unerased[record.Region], record)
	}
	c.mutex.Unlock()
	if stored, err := c.config.StatBlob(ref.ID); err != nil || stored != ref {
		c.RemoveBlob(ref.ID)
	}
}

func (c *Cache) insertBlob(ref model.BlobRef, data []byte) error {
	if len(data) != int(ref.Size) || model.ComputeCRC(data) != ref.CRC {
		return nil
	}
	if err := c.makeRoom(computeRecordLength(ref)); err != nil {
		return err
	}
	for {
		err := c.appendBlob(ref, data)
		if !isOutOfSpace(err) {
			return err
		}
		// Other files have taken the space, so the cache lives in what is left.
		if found, evictionErr := c.evictRegion(); !found || evictionErr != nil {
			return errors.Join(err, evictionErr)
		}
	}
}

// appendBlob may exceed the capacity, by at most the popular blobs of the region that is being evicted.
func (c *Cache) appendBlob(ref model.BlobRef, data []byte) error {
	c.mutex.Lock()
	record, isAbsent := c.index.AllocateRecord(ref.ID, computeRecordLength(ref))
	c.mutex.Unlock()
	if !isAbsent || c.isDiscarded.Load() {
		return nil
	}
	err := c.directory.writeRecord(record, ref, data)
	if isOutOfSpace(err) {
		// After any other error, loadRegions removes the partial record.
		if truncationErr := c.directory.truncateRegion(record); truncationErr != nil {
			return fmt.Errorf("remove a partial record: %s", truncationErr.Error())
		}
	}
	if err != nil {
		return err
	}
	c.indexRecord(record, ref)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statistics.WrittenBytes += int64(record.Length) + int64(indexEntrySize)
	return nil
}

func (c *Cache) makeRoom(length uint32) error {
	for {
		c.mutex.Lock()
		hasRoom := c.index.HasRoom(length)
		c.mutex.Unlock()
		if hasRoom {
			return nil
		}
		if found, err := c.evictRegion(); !found || err != nil {
			return err
		}
	}
}

func (c *Cache) evictRegion() (found bool, err error) {
	c.mutex.Lock()
	region, popular, found := c.index.EvictRegion()
	delete(c.unerased, region)
	if c.statistics.Failure != nil {
		popular = nil // A new region could take the ID of one that is not loaded yet.
	}
	c.mutex.Unlock()
	if !found {
		return false, nil
	}
	for _, record := range popular {
		if err := c.reinsertBlob(record); err != nil && !isOutOfSpace(err) {
			return true, err
		}
	}
	return true, c.directory.removeRegion(region)
}

// reinsertBlob skips a blob that is deleted or unreadable.
func (c *Cache) reinsertBlob(record policy.Record) error {
	ref, err := c.config.StatBlob(record.ID)
	if err != nil || !c.budget.ReserveBytes(time.Now(), record.Length) {
		return nil
	}
	data, err := c.directory.readRecord(record, ref, 0, ref.Size)
	if err != nil {
		return nil
	}
	defer data.Release()
	return c.appendBlob(ref, data.Bytes)
}

// eraseRemovedBlobs may drop its list after an error, because loadRegions derives it from the catalog again.
func (c *Cache) eraseRemovedBlobs(lock *os.File) error {
	c.mutex.Lock()
	unerased := c.unerased
	c.unerased, c.busySince = map[policy.RegionID][]policy.Record{}, time.Now()
	c.statistics.IsErasing = len(unerased) > 0
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.statistics.IsErasing = false
	}()
	if err := c.directory.checkLock(lock); err != nil {
		return err
	}
	for _, records := range unerased {
		c.setBusySince(time.Now())
		if err := c.directory.eraseRecords(records); err != nil {
			return err
		}
	}
	for hasRegions := c.isDiscarded.Load(); hasRegions; {
		var err error
		c.setBusySince(time.Now())
		if hasRegions, err = c.evictRegion(); err != nil {
			return err
		}
	}
	return c.directory.syncRemovals()
}
