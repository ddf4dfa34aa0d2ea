package blobstore

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/model"
)

const (
	// missSlotCount remembers the misses of about 8 GiB of photos of 2 MiB, which is of the order of one
	// disk's share of a server's page cache.
	missSlotCount = 4096
	// maxConcurrentFills leaves most of a busy disk's queue to direct reads.
	maxConcurrentFills = 2
)

// cacheAdmission decides which large reads fill the page cache.
//
// Most blobs are read once in a long time. Allocating and evicting their pages costs more CPU than
// sending them, and a read may wait for the eviction (journal/cold-reads.md). So a blob is admitted
// only at its second miss, and only a few reads fill the cache at a time. A collision or a race only
// changes which read does.
type cacheAdmission struct {
	// missedHashes has the hashes of the blobs that were last read past the cache.
	missedHashes [missSlotCount]atomic.Uint64
	fillCount    atomic.Int32
}

// tryBeginFill records a miss of id. If it returns true, the caller reads through the page cache and
// calls endFill. The blob then needs two more misses after its eviction.
func (a *cacheAdmission) tryBeginFill(id model.BlobID) bool {
	hash := xxhash.Sum64(id[:])
	slot := &a.missedHashes[hash%missSlotCount]
	if slot.Swap(hash) != hash {
		return false
	}
	if a.fillCount.Add(1) > maxConcurrentFills {
		a.endFill()
		return false
	}
	slot.Store(0)
	return true
}

func (a *cacheAdmission) endFill() { a.fillCount.Add(-1) }
