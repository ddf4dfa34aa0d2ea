package index

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// blockCache is Pebble's cache. It shrinks by the memory of the key filters and of the tables' metadata.
type blockCache struct {
	*pebble.Cache
	// maxReservedBytes leaves room for two memtables and a minimum of blocks. Only the rebuild of a key
	// filter exceeds it, and then uses the heap that the evicted blocks had lost to fragmentation.
	maxReservedBytes int64

	mutex                                  sync.Mutex
	filterBytes, tableBytes, reservedBytes int64
	releaseReservation                     func()
}

func newBlockCache(config *Config) *blockCache {
	byteCount := config.CacheBytes - config.getRowCacheBytes() - config.getBlobFilterBytes()
	return &blockCache{
		Cache: pebble.NewCache(byteCount), releaseReservation: func() {},
		maxReservedBytes: byteCount - 2*config.getMemTableBytes() - config.CacheBytes/minBlockCacheDivisor,
	}
}

// addFilterBytes takes a negative byteCount for a filter that was discarded.
func (c *blockCache) addFilterBytes(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.filterBytes += byteCount
	c.updateReservation()
}

func (c *blockCache) setTableBytes(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tableBytes = byteCount
	c.updateReservation()
}

func (c *blockCache) getTableBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tableBytes
}

func (c *blockCache) updateReservation() {
	if byteCount := min(c.filterBytes+c.tableBytes, c.maxReservedBytes); byteCount != c.reservedBytes {
		c.releaseReservation()
		c.releaseReservation, c.reservedBytes = c.Reserve(int(byteCount)), byteCount
	}
}

// getPebbleBytes returns what Pebble may allocate for blocks and memtables.
func (c *blockCache) getPebbleBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.MaxSize() - c.reservedBytes
}
