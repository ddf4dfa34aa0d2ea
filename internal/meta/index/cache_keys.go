package index

import (
	"math/bits"
	"sync/atomic"
	"time"

	"photostore/internal/meta/index/rows"

	"github.com/cespare/xxhash/v2"
)

// A keyFilter shows with one memory access that a key has no row in rows.TableCurrent. Pebble needs a
// seek in every level and a disk read to show that, and most PUTs create a key.
//
// A start loads the filter (cache_keys_store.go). It is built if none is stored, and again when it is
// full, which also drops the deleted keys:
//
//  1. A goroutine allocates the pending filter, which takes a second or more under load. From the next
//     transaction on, Apply adds each key that it creates to that filter, and to the current one.
//  2. A goroutine adds the keys of rows.TableCurrent, reading each step from the newest view.
//  3. The first view that is published after the scan has ended gets the new filter.
//
// Invariant: a view's filter has every key of that view. Such a key was either created after step 1,
// or existed from step 1 until after the scan, which therefore met it. An older view keeps its own
// filter, or none: it may have a key that was deleted before the scan reached it.

const (
	// filterBitsPerKey gives 2% false positives in a full filter, and 1% in a new one.
	filterBitsPerKey = 10
	// A new filter has room for a quarter more keys, and for minSpareKeyCount.
	spareKeyDivisor  = 4
	minSpareKeyCount = 1 << 16
	keysPerScanStep  = 1 << 14
	// rebuildPauseFactor is the pause after each step, as a multiple of its duration, while a full filter serves.
	rebuildPauseFactor = 4
	// maxRebuildPause keeps a stall of the process during a step from being multiplied by that factor.
	maxRebuildPause = 2 * time.Second
	scanRetryDelay  = time.Second
)

// keyFilter is a Bloom filter that keeps the bits of a key in one word. It is safe for concurrent use.
type keyFilter struct {
	words []atomic.Uint64
	// The filter is full once it has more than capacity keys.
	capacity int64
	// keyCount counts the calls of addKey, and scannedCount those of them that step 2 made.
	keyCount, scannedCount               atomic.Int64
	isAllocated, isComplete, isDiscarded atomic.Bool
	// scanCursor is the row key at which step 2 continues.
	scanCursor []byte
	// releaseCache returns the filter's bytes to the block cache.
	releaseCache atomic.Pointer[func()]
}

func (x *Index) getMaxFilterWordCount() int {
	return int(x.config.CacheBytes / keyFilterDivisor / wordBytes)
}

func (x *Index) computeFilterWordCount(capacity int64) int {
	return max(1, min(int(capacity*filterBitsPerKey/8/wordBytes), x.getMaxFilterWordCount()))
}

func (x *Index) computeFilterCapacity(keyCount int64) int64 {
	return keyCount + max(keyCount/spareKeyDivisor, int64(x.config.Tuning.selectFilterSize(minSpareKeyCount)))
}

func (x *Index) newKeyFilter(capacity int64, wordCount int) *keyFilter {
	filter := &keyFilter{capacity: capacity}
	x.allocateFilter(filter, wordCount)
	return filter
}

// allocateFilter may run concurrently with discard.
func (x *Index) allocateFilter(filter *keyFilter, wordCount int) {
	x.cache.addFilterBytes(int64(wordCount * wordBytes))
	filter.releaseCache.Store(new(func() { x.cache.addFilterBytes(-int64(wordCount * wordBytes)) }))
	filter.words = make([]atomic.Uint64, wordCount)
	filter.isAllocated.Store(true)
	if filter.isDiscarded.Load() {
		filter.discard()
	}
}

// hashKey needs no secret seed: keys that collide only cost the read that an overwrite costs.
func hashKey(rowKey []byte) uint64 { return xxhash.Sum64(rowKey) }

func (f *keyFilter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	// The high bits select the word, and the low 30 bits the mask.
	position, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[position], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64)
}

func (f *keyFilter) addKey(hash uint64) {
	word, mask := f.locateBits(hash)
	word.Or(mask)
	f.keyCount.Add(1)
}

// MayContain is true for every key if f is nil.
func (f *keyFilter) mayContain(rowKey []byte) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateBits(hashKey(rowKey))
	return word.Load()&mask == mask
}

func (f *keyFilter) discard() {
	if f == nil {
		return
	}
	f.isDiscarded.Store(true)
	if release := f.releaseCache.Swap(nil); release != nil {
		(*release)()
	}
}

// keyFilters belongs to Apply. Any filter may be nil.
type keyFilters struct {
	current, pending *keyFilter
	// allocating becomes pending once it has its words.
	allocating *keyFilter
	store      filterStore
}

func (f *keyFilters) addCreatedKey(rowKey []byte) {
	hash := hashKey(rowKey)
	f.store.logCreatedKey(hash)
	for _, filter := range [...]*keyFilter{f.current, f.pending} {
		if filter != nil {
			filter.addKey(hash)
		}
	}
}

// selectFilter returns the filter for the next view (step 3).
func (f *keyFilters) selectFilter() *keyFilter {
	if f.pending != nil && f.pending.isComplete.Load() {
		f.current.discard()
		f.current, f.pending = f.pending, nil
	}
	return f.current
}

func (f *keyFilters) discard() {
	f.current.discard()
	f.pending.discard()
	f.allocating.discard()
	f.current, f.pending, f.allocating = nil, nil, nil
}

// renewKeyFilter starts a pending filter if one is needed (step 1). Every write has been published.
func (x *Index) renewKeyFilter() {
	filters := &x.keyFilters
	current := filters.current
	isSynchronous := x.config.Tuning.isFilterSynchronous()
	switch {
	case x.config.Tuning.DisablesKeyFilter:
		return
	case filters.pending != nil && isSynchronous:
		x.scanNextKeys(filters.pending, x.readLockedView)
	case filters.allocating != nil && filters.allocating.isAllocated.Load():
		filters.pending, filters.allocating = filters.allocating, nil
		if !isSynchronous {
			go x.scanKeys(filters.pending, current != nil)
		}
	}
	// A stored filter may come from a member with a smaller cache. A few more words are not worth a scan.
	hasRoom := current != nil && current.keyCount.Load() <= current.capacity &&
		len(current.words)+len(current.words)/spareKeyDivisor >= x.computeFilterWordCount(current.capacity)
	if hasRoom || filters.pending != nil || filters.allocating != nil {
		return
	}
	// Most objects have one blob. The last scan corrects the estimate if many have none.
	var keyCount int64
	for _, digest := range x.applyCaches.ListDigests() {
		keyCount += digest.Count
	}
	if current != nil {
		keyCount = max(keyCount, current.scannedCount.Load())
		x.config.Logger.Info("rebuilding the key filter", "estimated_key_count", keyCount)
	}
	filter := &keyFilter{capacity: x.computeFilterCapacity(keyCount), scanCursor: rows.TableCurrent.EncodePrefix()}
	filters.allocating = filter
	if isSynchronous {
		x.allocateFilter(filter, x.computeFilterWordCount(filter.capacity))
		return
	}
	go func() {
		// It fails only if the index is closed.
		_ = x.useDatabase(func() error {
			x.allocateFilter(filter, x.computeFilterWordCount(filter.capacity))
			return nil
		})
	}()
}

// scanKeys is step 2. It repeats a step that fails.
func (x *Index) scanKeys(filter *keyFilter, isPaced bool) {
	for !filter.isDiscarded.Load() {
		start := time.Now()
		switch hasAdvanced := x.scanNextKeys(filter, x.readView); {
		case filter.isComplete.Load() || filter.isDiscarded.Load():
			return
		case !hasAdvanced:
			time.Sleep(scanRetryDelay)
		case isPaced:
			time.Sleep(min(rebuildPauseFactor*time.Since(start), maxRebuildPause))
		}
	}
}

// scanNextKeys adds up to keysPerScanStep keys to filter, from its scanCursor on.
func (x *Index) scanNextKeys(filter *keyFilter, readView func(func(*view)) error) (hasAdvanced bool) {
	var next []byte
	keyCount := 0
	err := readView(func(v *view) {
		for rowKey := range v.ScanRange(filter.scanCursor, rows.ComputePrefixEnd(rows.TableCurrent.EncodePrefix())) {
			filter.addKey(hashKey(rowKey))
			keyCount++
			if keyCount == x.config.Tuning.selectFilterSize(keysPerScanStep) {
				next = rows.ComputeSuccessor(rowKey)
				break
			}
		}
	})
	if err != nil {
		if !filter.isDiscarded.Load() {
			x.config.Logger.Error("cannot scan the keys for the key filter; the scan will be resumed", "error", err)
		}
		return false
	}
	filter.scannedCount.Add(int64(keyCount))
	filter.scanCursor = next
	filter.isComplete.Store(next == nil)
	return true
}
