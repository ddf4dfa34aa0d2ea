package dataclient

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

const (
	// entryOverhead approximates the memory of an entry, its map slot and its buffer's header.
	entryOverhead = 256
	// maxCopiedBlobSize is the largest size that the Go allocator serves without a lock.
	maxCopiedBlobSize = 32 << 10
	entriesPerPage    = 1024
)

var errFetchPanicked = model.Errorf(model.CodeInternal, "the request that was fetching the blob panicked")

// blobCache holds the verified and decrypted content of blobs. It needs no invalidation, because a
// blob is immutable and every request looks its manifest up first.
//
// Eviction follows SIEVE (Zhang et al., NSDI 2024): a hit only sets a flag, and a blob that is read once
// leaves soon.
//
// A large blob stays in the pooled buffer into which it was received, so a miss costs no copy and makes no
// garbage. Small blobs are so many that marking them would dominate each garbage collection, which delays
// every request (journal/cache-marking.md). Each is therefore a single heap object: its bytes are copied out
// of their buffer, and its entry lies in an array, where the map and the queue refer to it by index.
type blobCache struct {
	capacity     int64
	hits, misses prometheus.Counter

	mutex   sync.RWMutex
	indexes map[model.BlobID]entryIndex
	loads   map[model.BlobID]*blobLoad
	size    int64
	// pages holds the entries. Those at freeIndexes are unused.
	pages       []*[entriesPerPage]cacheEntry
	freeIndexes []entryIndex
	// hand is the next candidate for eviction, or sentinelIndex.
	hand entryIndex
}

type entryIndex uint32

// sentinelIndex is the entry that closes the circular queue. Its field newer names the oldest entry.
const sentinelIndex entryIndex = 0

type cacheEntry struct {
	id           model.BlobID
	content      Extent
	isVisited    atomic.Bool
	older, newer entryIndex
}

// blobLoad is a fetch that concurrent misses share.
type blobLoad struct {
	// waiterCount is guarded by blobCache.mutex. content has one reference for each waiter.
	waiterCount int
	done        sync.WaitGroup
	content     Extent
	err         error
}

func newBlobCache(capacity int64, metrics promauto.Factory) *blobCache {
	lookups := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "photostore_gateway_cache_lookups_total",
		Help: "Lookups in the blob cache. One that joins another's fetch is a hit.",
	}, []string{"result"})
	cache := &blobCache{
		capacity: capacity, hits: lookups.WithLabelValues("hit"), misses: lookups.WithLabelValues("miss"),
		indexes: map[model.BlobID]entryIndex{}, loads: map[model.BlobID]*blobLoad{},
		pages: []*[entriesPerPage]cacheEntry{{}},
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

// getBlob returns a reference to a whole blob. On a miss it calls fetch if shouldLoad is set, and
// otherwise returns the zero Extent. A failed fetch is not cached.
func (c *blobCache) getBlob(
	blob model.BlobRef, shouldLoad bool, fetch func() (*buffer.Buffer, error),
) (Extent, error) {
	c.mutex.RLock()
	content, isCached := c.findBlob(blob.ID)
	c.mutex.RUnlock()
	if isCached {
		return content, nil
	}
	if !shouldLoad {
		c.misses.Inc()
		return Extent{}, nil
	}

	c.mutex.Lock()
	if content, isCached := c.findBlob(blob.ID); isCached {
		c.mutex.Unlock()
		return content, nil
	}
	if load := c.loads[blob.ID]; load != nil {
		load.waiterCount++
		c.mutex.Unlock()
		c.hits.Inc()
		load.done.Wait()
		return load.content, load.err
	}
	load := &blobLoad{err: errFetchPanicked}
	load.done.Add(1)
	c.loads[blob.ID] = load
	c.mutex.Unlock()

	c.misses.Inc()
	defer c.finishLoad(blob.ID, load)
	data, err := fetch()
	if load.err = err; err == nil {
		load.content = Extent{data.Bytes, data}
	}
	return load.content, load.err
}

// findBlob returns a reference to a blob. The caller holds either lock.
func (c *blobCache) findBlob(id model.BlobID) (content Extent, isCached bool) {
	index, isCached := c.indexes[id]
	if !isCached {
		return Extent{}, false
	}
	c.hits.Inc()
	entry := c.getEntry(index)
	// A store for each hit would move a hot blob's entry between the cores' caches.
	if !entry.isVisited.Load() {
		entry.isVisited.Store(true)
	}
	entry.content.buffer.Retain()
	return entry.content, true
}

func (c *blobCache) finishLoad(id model.BlobID, load *blobLoad) {
	defer load.done.Done()
	cached := load.content
	if len(cached.Bytes) <= maxCopiedBlobSize {
		cached = Extent{Bytes: bytes.Clone(cached.Bytes)}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loads, id)
	if load.err != nil {
		return
	}
	for range load.waiterCount {
		load.content.buffer.Retain()
	}
	if size := computeEntrySize(cached); size <= c.capacity {
		c.evictUntilFree(size)
		c.addEntry(id, cached)
	}
}

func (c *blobCache) getEntry(index entryIndex) *cacheEntry {
	return &c.pages[index/entriesPerPage][index%entriesPerPage]
}

// evictUntilFree advances the hand until size bytes are free. size must not exceed the capacity.
func (c *blobCache) evictUntilFree(size int64) {
	for c.size+size > c.capacity {
		index, entry := c.hand, c.getEntry(c.hand)
		c.hand = entry.newer
		if index != sentinelIndex && !entry.isVisited.Swap(false) {
			c.removeEntry(index)
		}
	}
}

// addEntry adds a reference to content, and makes it the newest entry of the queue.
func (c *blobCache) addEntry(id model.BlobID, content Extent) {
	index := c.allocateIndex()
	entry, sentinel := c.getEntry(index), c.getEntry(sentinelIndex)
	*entry = cacheEntry{id: id, content: content, older: sentinel.older, newer: sentinelIndex}
	c.getEntry(entry.older).newer, sentinel.older = index, index
	c.indexes[id] = index
	c.size += computeEntrySize(content)
	content.buffer.Retain()
}

func (c *blobCache) allocateIndex() entryIndex {
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index := c.freeIndexes[last]
		c.freeIndexes = c.freeIndexes[:last]
		return index
	}
	index := len(c.indexes) + 1
	if index == len(c.pages)*entriesPerPage {
		c.pages = append(c.pages, new([entriesPerPage]cacheEntry))
	}
	return entryIndex(index)
}

// removeEntry removes an entry that the hand has passed, and releases its content.
func (c *blobCache) removeEntry(index entryIndex) {
	entry := c.getEntry(index)
	c.getEntry(entry.older).newer, c.getEntry(entry.newer).older = entry.newer, entry.older
	delete(c.indexes, entry.id)
	c.size -= computeEntrySize(entry.content)
	entry.content.Release()
	*entry = cacheEntry{}
	c.freeIndexes = append(c.freeIndexes, index)
}

func computeEntrySize(content Extent) int64 { return int64(cap(content.Bytes)) + entryOverhead }
