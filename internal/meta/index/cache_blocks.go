package index

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// blockCache is Pebble's cache. It shrinks by the memory of the tables' metadata.
type blockCache struct {
	*pebble.Cache
	// maxReservedBytes leaves room for two memtables and a minimum of blocks. Metadata beyond it uses the heap that
	// the evicted blocks had lost to fragmentation.
	maxReservedBytes int64

	mutex                     sync.Mutex
	tableBytes, reservedBytes int64
	releaseReservation        func()
}

func newBlockCache(config *Config) *blockCache {
	byteCount := config.CacheBytes - config.getRowCacheBytes() - config.getBlobFilterBytes()
	return &blockCache{
		Cache: pebble.NewCache(byteCount), releaseReservation: func() {},
		maxReservedBytes: byteCount - 2*config.getMemTableBytes() - config.CacheBytes/minBlockCacheDivisor,
	}
}

func (c *blockCache) setTableBytes(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tableBytes = byteCount
	if reservedBytes := min(byteCount, c.maxReservedBytes); reservedBytes != c.reservedBytes {
		c.releaseReservation()
		c.releaseReservation, c.reservedBytes = c.Reserve(int(reservedBytes)), reservedBytes
	}
}

func (c *blockCache) getTableBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tableBytes
}

// getPebbleBytes returns what Pebble may allocate for blocks and memtables.
func (c *blockCache) getPebbleBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.MaxSize() - c.reservedBytes
}
