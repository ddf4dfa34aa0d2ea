package metanode

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"

	"github.com/dustin/go-humanize"
)

const (
	// DefaultMemoryBytes gives the index 1 GiB of caches.
	DefaultMemoryBytes = 2 << 30
	// MinMemoryBytes leaves room for the Raft log's buffers and the pending proposals, whose limits are fixed.
	MinMemoryBytes = 512 << 20

	// The shares of the budget, as divisors. The rest is for the Raft log, the placement map and garbage.
	cacheShareDivisor    = 2
	responseShareDivisor = 8
	relayShareDivisor    = 16
	arrivalShareDivisor  = 32
	// runtimeShareDivisor is left to the memory that the garbage collector does not count.
	runtimeShareDivisor = 8

	// fixedHeapBytes does not shrink with the budget: 144 MiB for the Raft log's buffers and the placement
	// map, and 192 MiB for a backlog and garbage. Without that room the collector runs without pause.
	fixedHeapBytes = 336 << 20
	// cacheOverheadDivisor gives the heap that a cache takes beyond its size, mostly in fragmentation.
	cacheOverheadDivisor = 3
	heapLimitInterval    = 100 * time.Millisecond

	// listingShareDivisor is for the pages that are being read and encoded, at up to indexquery.MaxPageBytes each.
	listingShareDivisor = 16
)

// memoryBudget bounds the memory of a metadata node (I9).
type memoryBudget struct {
	// baseBytes is Config.MemoryBytes. A cacheBytes above its share raises the heap limit in proportion.
	baseBytes, cacheBytes int64
}

func newMemoryBudget(config *Config) (memoryBudget, error) {
	if config.MemoryBytes < MinMemoryBytes {
		return memoryBudget{}, fmt.Errorf("a metadata node needs a memory budget of at least %s, not %s",
			humanize.IBytes(MinMemoryBytes), humanize.IBytes(uint64(max(0, config.MemoryBytes))))
	}
	heapBytes := config.MemoryBytes - config.MemoryBytes/runtimeShareDivisor
	maxCacheBytes := (heapBytes - fixedHeapBytes) * cacheOverheadDivisor / (cacheOverheadDivisor + 1)
	defaultCacheBytes := min(config.MemoryBytes/cacheShareDivisor, maxCacheBytes)
	return memoryBudget{config.MemoryBytes, cmp.Or(config.CacheBytes, defaultCacheBytes)}, nil
}

// getHeapLimit returns the garbage collector's limit. It exceeds the live heap of a full cache.
func (b memoryBudget) getHeapLimit() int64 {
	totalBytes := max(b.baseBytes, cacheShareDivisor*b.cacheBytes)
	otherBytes := totalBytes - totalBytes/cacheShareDivisor - totalBytes/runtimeShareDivisor
	return b.cacheBytes + max(otherBytes, fixedHeapBytes+b.cacheBytes/cacheOverheadDivisor)
}

// getHeapLimitWithout returns the limit for a heap that lacks offHeapBytes of the caches.
func (b memoryBudget) getHeapLimitWithout(offHeapBytes int64) int64 {
	return b.getHeapLimit() - offHeapBytes - offHeapBytes/cacheOverheadDivisor
}

// getResponseBytes returns the share of the responses that wait for their peers.
func (b memoryBudget) getResponseBytes() int64 { return b.baseBytes / responseShareDivisor }

// getRelayBytes returns the share of the requests that this node forwards for others.
func (b memoryBudget) getRelayBytes() int64 { return b.baseBytes / relayShareDivisor }

// getArrivalBytes returns the share of the payloads that peers are sending.
func (b memoryBudget) getArrivalBytes() int64 { return b.baseBytes / arrivalShareDivisor }

// getListingCount returns how many listings may be read at once.
func (b memoryBudget) getListingCount() int64 {
	return b.baseBytes / listingShareDivisor / indexquery.MaxPageBytes
}

// followOffHeapBytes keeps Pebble's share out of the heap limit until ctx ends. The share changes with
// the size of the tables' metadata, which is in the heap.
func (b memoryBudget) followOffHeapBytes(ctx context.Context, getBytes func() int64, setHeapLimit func(int64) int64) {
	var currentLimit int64
	updateLimit := func() {
		// Setting the limit stops the world.
		if limit := b.getHeapLimitWithout(getBytes()); limit != currentLimit {
			currentLimit = limit
			setHeapLimit(limit)
		}
	}
	updateLimit()
	wait.Repeat(ctx, heapLimitInterval, updateLimit)
}
