package index

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"

	"photostore/internal/cluster/model"
)

const (
	// A cacheSet takes 2 KiB, of which its other fields have cacheSetHeaderBytes.
	cacheSetHeaderBytes = 24
	cacheSetBytes       = 2<<10 - cacheSetHeaderBytes
	// maxCacheEntryBytes keeps one large manifest from evicting a whole set.
	maxCacheEntryBytes = cacheSetBytes / 2
	// cacheEntryHeaderBytes holds the size of the entry and of its key, 16 bits each.
	cacheEntryHeaderBytes = 4
)

// rowCache keeps recently read and written rows of rows.TableCurrent, and the absence of such rows. A
// hot row costs its own size here, against a whole block in Pebble's cache, and a hit saves a seek
// in every level. The cache holds no pointers, so the garbage collector does not scan it.
//
// Apply writes through before it publishes a view, and stamps each set that it touches with the
// new log index. A set is therefore right for every view that is at least as new as its stamp.
// A reader with an older view neither reads nor fills the set.
type rowCache struct {
	seed maphash.Seed
	sets []cacheSet
}

// cacheSet packs its entries in order of last use, newest first.
type cacheSet struct {
	mutex        sync.Mutex
	writtenIndex model.LogIndex
	size         int
	data         [cacheSetBytes]byte
}

// newRowCache returns nil, which caches nothing, if byteCount is zero.
func newRowCache(byteCount int64) *rowCache {
	if byteCount == 0 {
		return nil
	}
	return &rowCache{seed: maphash.MakeSeed(), sets: make([]cacheSet, max(1, byteCount/cacheSetBytes))}
}

func (c *rowCache) lockSet(key []byte) *cacheSet {
	set := &c.sets[maphash.Bytes(c.seed, key)%uint64(len(c.sets))]
	set.mutex.Lock()
	return set
}

// get appends the row's value as of viewIndex to buffer. An absent row has an empty value.
func (c *rowCache) get(key []byte, viewIndex model.LogIndex, buffer []byte) (value []byte, isCached bool) {
	if c == nil {
		return buffer, false
	}
	set := c.lockSet(key)
	defer set.mutex.Unlock()
	start, end := set.findEntry(key)
	if start == end || viewIndex < set.writtenIndex {
		return buffer, false
	}
	value = append(buffer, set.data[start+cacheEntryHeaderBytes+len(key):end]...)
	if start > 0 {
		set.replaceEntry(start, end, 0, key, value[len(buffer):])
	}
	return value, true
}

// fill stores a value that was read from the view at viewIndex. It enters in the middle of its set, so
// that rows that are read once cannot evict those that were read twice.
func (c *rowCache) fill(key, value []byte, viewIndex model.LogIndex) {
	if c == nil {
		return
	}
	set := c.lockSet(key)
	defer set.mutex.Unlock()
	if start, end := set.findEntry(key); start == end && viewIndex >= set.writtenIndex {
		set.replaceEntry(start, end, set.findMiddle(), key, value)
	}
}

// write records a value that the view at index will be the first to show.
//
// A new row is likely to be read soon. But every member applies every write and serves only its share
// of the lookups, so the row enters in the middle of its set, and cannot evict the half before it.
func (c *rowCache) write(key, value []byte, index model.LogIndex) {
	if c == nil {
		return
	}
	set := c.lockSet(key)
	defer set.mutex.Unlock()
	set.writtenIndex = index
	start, end := set.findEntry(key)
	switch {
	case start < end:
		set.replaceEntry(start, end, 0, key, value)
	case len(value) > 0:
		set.replaceEntry(start, end, set.findMiddle(), key, value)
	}
}

// findMiddle returns the last boundary between entries that leaves room for the largest entry.
func (s *cacheSet) findMiddle() (offset int) {
	for offset < s.size && s.getEntryEnd(offset)+maxCacheEntryBytes <= cacheSetBytes {
		offset = s.getEntryEnd(offset)
	}
	return offset
}

func (s *cacheSet) getEntryEnd(start int) int {
	return start + int(binary.LittleEndian.Uint16(s.data[start:]))
}

// findEntry returns the range of the key's entry, or the empty range after the last entry.
func (s *cacheSet) findEntry(key []byte) (start, end int) {
	for ; start < s.size; start = end {
		end = s.getEntryEnd(start)
		keySize := int(binary.LittleEndian.Uint16(s.data[start+2:]))
		if bytes.Equal(key, s.data[start+cacheEntryHeaderBytes:][:keySize]) {
			return start, end
		}
	}
	return s.size, s.size
}

// replaceEntry removes the entry from start to end, and inserts the row at offset if it fits. offset
// is zero or the result of findMiddle, and at most start.
func (s *cacheSet) replaceEntry(start, end, offset int, key, value []byte) {
	entrySize := cacheEntryHeaderBytes + len(key) + len(value)
	if entrySize != end-start {
		s.size = start + copy(s.data[start:], s.data[end:s.size])
		if entrySize > maxCacheEntryBytes {
			return
		}
		// Evict the entries that no longer fit.
		start = offset
		for start < s.size && s.getEntryEnd(start)+entrySize <= cacheSetBytes {
			start = s.getEntryEnd(start)
		}
		s.size = start + entrySize
	}
	entry := s.data[offset:]
	copy(entry[entrySize:], s.data[offset:start])
	binary.LittleEndian.PutUint16(entry, uint16(entrySize))
	binary.LittleEndian.PutUint16(entry[2:], uint16(len(key)))
	copy(entry[cacheEntryHeaderBytes:], key)
	copy(entry[cacheEntryHeaderBytes+len(key):], value)
}
