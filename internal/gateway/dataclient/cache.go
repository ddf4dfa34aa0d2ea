package dataclient

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/buffer"
	"photostore/internal/base/telemetry"
	"photostore/internal/cluster/model"
)

// entryOverhead approximates the memory of an entry, its map slot and its buffer's header.
const entryOverhead = 256

// The indexes of blobCache.lookups.
const (
	lookupHit = iota
	lookupMiss
	lookupResultCount
)

var errFetchPanicked = model.Errorf(model.CodeInternal, "the request that was fetching the blob panicked")

// blobCache holds the verified and decrypted content of blobs. It needs no invalidation, because a
// blob is immutable and every request looks its manifest up first.
//
// A large blob's entry keeps the pooled buffer into which the blob was received, and eviction returns
// that buffer to the pool, so a miss costs no copy and makes no garbage. Small blobs share an entry
// (see cache_slab.go). Eviction follows SIEVE (Zhang et al., NSDI 2024): a hit only sets a flag, and
// a blob that is read once leaves soon.
type blobCache struct {
	capacity int64
	slabSize int
	lookups  telemetry.Counters

	mutex   sync.RWMutex
	entries map[model.BlobID]*cacheEntry
	loads   map[model.BlobID]*blobLoad
	size    int64
	// queue is the sentinel of a circular list: queue.newer is the oldest entry. hand is the next
	// candidate for eviction, or the sentinel.
	queue cacheEntry
	hand  *cacheEntry

	slotLocations  map[model.BlobID]slotLocation
	slabs          map[uint64]*cacheEntry
	lastSlabNumber uint64
	// openSlab receives new blobs, and survivorSlab those that eviction retains. Either may be nil.
	openSlab, survivorSlab *cacheEntry
}

// cacheEntry is one large blob, or a slab if slabNumber is not zero.
type cacheEntry struct {
	id           model.BlobID
	data         *buffer.Buffer
	isVisited    atomic.Bool
	older, newer *cacheEntry
	slabNumber   uint64
	slots        []slabSlot
}

// blobLoad is a fetch that concurrent misses share.
type blobLoad struct {
	// waiterCount is guarded by blobCache.mutex. data has one reference for each waiter.
	waiterCount int
	done        sync.WaitGroup
	data        *buffer.Buffer
	err         error
}

func newBlobCache(capacity int64, metrics promauto.Factory) *blobCache {
	cache := &blobCache{
		capacity: capacity, lookups: telemetry.NewCounters(lookupResultCount),
		entries: map[model.BlobID]*cacheEntry{}, loads: map[model.BlobID]*blobLoad{},
		slotLocations: map[model.BlobID]slotLocation{}, slabs: map[uint64]*cacheEntry{},
		slabSize: int(min(capacity/minSlabCount, maxSlabSize)),
	}
	cache.queue.older, cache.queue.newer, cache.hand = &cache.queue, &cache.queue, &cache.queue
	for index, result := range [...]string{lookupHit: "hit", lookupMiss: "miss"} {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "photostore_gateway_cache_lookups_total", ConstLabels: prometheus.Labels{"result": result},
			Help: "Lookups in the blob cache. One that joins another's fetch is a hit.",
		}, func() float64 { return float64(cache.lookups.Sum(index)) })
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_gateway_cache_bytes", Help: "Memory held by the blob cache.",
	}, func() float64 {
		cache.mutex.RLock()
		defer cache.mutex.RUnlock()
		return float64(cache.size)
	})
	return cache
}

func (c *blobCache) countLookup(result int) { c.lookups.GetShard()[result].Add(1) }

// getBlob returns a reference to a whole blob. On a miss it calls fetch if shouldLoad is set, and
// otherwise returns nil. A failed fetch is not cached.
func (c *blobCache) getBlob(
	blob model.BlobRef, shouldLoad bool, fetch func() (*buffer.Buffer, error),
) (*buffer.Buffer, error) {
	c.mutex.RLock()
	data := c.findBlob(blob.ID)
	c.mutex.RUnlock()
	if data != nil {
		return data, nil
	}
	if !shouldLoad {
		c.countLookup(lookupMiss)
		return nil, nil
	}

	c.mutex.Lock()
	if data := c.findBlob(blob.ID); data != nil {
		c.mutex.Unlock()
		return data, nil
	}
	if load := c.loads[blob.ID]; load != nil {
		load.waiterCount++
		c.mutex.Unlock()
		c.countLookup(lookupHit)
		load.done.Wait()
		return load.data, load.err
	}
	load := &blobLoad{err: errFetchPanicked}
	load.done.Add(1)
	c.loads[blob.ID] = load
	c.mutex.Unlock()

	c.countLookup(lookupMiss)
	defer c.finishLoad(blob.ID, load)
	load.data, load.err = fetch()
	return load.data, load.err
}

// findBlob returns a reference to a blob or to its copy, or nil. The caller holds either lock.
func (c *blobCache) findBlob(id model.BlobID) *buffer.Buffer {
	if copied := c.copyFromSlab(id); copied != nil {
		c.countLookup(lookupHit)
		return copied
	}
	entry := c.entries[id]
	if entry == nil {
		return nil
	}
	c.countLookup(lookupHit)
	entry.isVisited.Store(true)
	return entry.data.Retain()
}

func (c *blobCache) finishLoad(id model.BlobID, load *blobLoad) {
	defer load.done.Done()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loads, id)
	if load.err != nil {
		return
	}
	for range load.waiterCount {
		load.data.Retain()
	}
	size := computeEntrySize(load.data)
	switch {
	case size <= int64(c.slabSize/minSlotCount):
		c.insertIntoSlab(id, load.data.Bytes)
	case size <= c.capacity:
		c.evictUntilFree(size)
		entry := &cacheEntry{id: id, data: load.data.Retain()}
		c.entries[id] = entry
		c.linkEntry(entry)
	}
}

// evictUntilFree advances the hand until size bytes are free. size must not exceed the capacity.
func (c *blobCache) evictUntilFree(size int64) {
	for c.size+size > c.capacity {
		entry := c.hand
		c.hand = entry.newer
		switch {
		case entry == &c.queue:
			c.survivorSlab = nil // It must stay behind the hand.
		case entry.slabNumber != 0:
			c.sweepSlab(entry)
		case !entry.isVisited.Swap(false):
			delete(c.entries, entry.id)
			c.unlinkEntry(entry)
		}
	}
}

// linkEntry makes entry the newest of the queue.
func (c *blobCache) linkEntry(entry *cacheEntry) {
	entry.older, entry.newer = c.queue.older, &c.queue
	entry.older.newer, c.queue.older = entry, entry
	c.size += computeEntrySize(entry.data)
}

// unlinkEntry removes an entry that the hand has passed, and releases its buffer.
func (c *blobCache) unlinkEntry(entry *cacheEntry) {
	entry.older.newer, entry.newer.older = entry.newer, entry.older
	c.size -= computeEntrySize(entry.data)
	entry.data.Release()
}

func computeEntrySize(data *buffer.Buffer) int64 { return int64(cap(data.Bytes)) + entryOverhead }
