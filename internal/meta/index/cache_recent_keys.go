package index

import (
	"math/bits"
	"sync/atomic"

	"photostore/internal/cluster/model"
)

// recentKeys is a Bloom filter of the keys that consecutive transactions wrote. It keeps the bits of a key in one
// word, and is full at one key for each word, so that only one test in 10,000 is a false positive.
type recentKeys struct {
	// words is nil in a filter that has every key. Readers use it concurrently with Apply.
	words []atomic.Uint64
	// keyCount and lastIndex belong to Apply.
	keyCount  int
	lastIndex model.LogIndex
}

func (r *recentKeys) isFull() bool { return r.keyCount >= len(r.words) }

// locateBits takes the xxHash of a row key. That needs no secret seed: a collision only costs a slower read.
func (r *recentKeys) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	// The high bits select the word, and the low 30 bits the mask.
	position, _ := bits.Mul64(hash, uint64(len(r.words)))
	return &r.words[position], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64)
}

func (r *recentKeys) addKey(hash uint64, logIndex model.LogIndex) {
	word, mask := r.locateBits(hash)
	word.Or(mask)
	r.keyCount++
	r.lastIndex = logIndex
}

func (r *recentKeys) mayContain(hash uint64) bool {
	if r.words == nil {
		return true
	}
	word, mask := r.locateBits(hash)
	return word.Load()&mask == mask
}
