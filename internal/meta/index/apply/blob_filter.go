package apply

import (
	"encoding/binary"

	"photostore/internal/cluster/model"
)

// blobFilter shows without a read that a new blob is not in the index (invariant I2). It is a
// Bloom filter for each of the two newest generations, which nearly all new blobs have. It is not
// stored: a start reads those blobs, which are the last rows of each partition.
type blobFilter struct {
	// words[g%2] has every indexed blob of generation g, for g from first to newest.
	words         [2][]uint64
	first, newest model.Generation
}

// newBlobFilter returns an empty filter for generation newest and the one before it. With a
// byteCount of zero it covers no generation, and so may contain every blob.
func newBlobFilter(byteCount int64, newest model.Generation) *blobFilter {
	wordCount := max(1, byteCount/2/8)
	first := max(newest, 1) - 1
	if byteCount == 0 {
		first = ^model.Generation(0)
	}
	return &blobFilter{
		words: [2][]uint64{make([]uint64, wordCount), make([]uint64, wordCount)},
		first: first, newest: newest,
	}
}

// locateBits uses the ID's random bytes as its hash.
func (f *blobFilter) locateBits(id model.BlobID) (word *uint64, mask uint64) {
	words := f.words[id.GetGeneration()%2]
	return &words[uint64(binary.BigEndian.Uint32(id[8:]))%uint64(len(words))],
		1<<(id[12]%64) | 1<<(id[13]%64) | 1<<(id[14]%64) | 1<<(id[15]%64)
}

func (f *blobFilter) addBlob(id model.BlobID) {
	generation := id.GetGeneration()
	if generation > f.newest {
		if generation > f.newest+1 {
			clear(f.words[(generation-1)%2])
		}
		clear(f.words[generation%2])
		f.first, f.newest = max(f.first, generation-1), generation
	}
	if generation >= f.first {
		word, mask := f.locateBits(id)
		*word |= mask
	}
}

func (f *blobFilter) mayContain(id model.BlobID) bool {
	word, mask := f.locateBits(id)
	return id.GetGeneration() < f.first || (id.GetGeneration() <= f.newest && *word&mask == mask)
}
