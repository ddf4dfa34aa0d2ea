package index

import (
	"encoding/binary"
	"sync/atomic"

	"photostore/internal/cluster/model"
)

// blobsPerScanStep bounds the seeks for which scanBlobs holds one view.
const blobsPerScanStep = 1024

// blobFilter shows without a read that a new blob is not in the index (invariant I2). It is a
// Bloom filter for each of the two newest generations, which nearly all new blobs have.
//
// It is not stored. After a start it lacks the blobs that the current generation already had, so
// it does not answer for that generation until scanBlobs has added them.
type blobFilter struct {
	// generations[g%2] has the indexed blobs of generation g, for g from first to newest.
	generations   [2]blobBits
	first, newest model.Generation
	// startGeneration is complete once isScanned is set.
	startGeneration model.Generation
	isScanned       atomic.Bool
}

// blobBits is the Bloom filter of one generation. It is safe for concurrent use.
type blobBits []atomic.Uint64

// locateBits uses the ID's random bytes as its hash.
func (b blobBits) locateBits(id model.BlobID) (word *atomic.Uint64, mask uint64) {
	return &b[uint64(binary.BigEndian.Uint32(id[8:]))%uint64(len(b))],
		1<<(id[12]%64) | 1<<(id[13]%64) | 1<<(id[14]%64) | 1<<(id[15]%64)
}

func (b blobBits) addBlob(id model.BlobID) {
	word, mask := b.locateBits(id)
	word.Or(mask)
}

// newBlobFilter returns a filter for an index that has no blob after generation.
func newBlobFilter(byteCount int64, generation model.Generation) *blobFilter {
	wordCount := max(1, byteCount/2/8)
	return &blobFilter{
		generations: [2]blobBits{make(blobBits, wordCount), make(blobBits, wordCount)},
		first:       generation, newest: generation, startGeneration: generation,
	}
}

func (f *blobFilter) addBlob(id model.BlobID) {
	generation := id.Generation()
	if generation > f.newest {
		for emptied := max(f.newest+1, generation-1); emptied <= generation; emptied++ {
			f.generations[emptied%2] = make(blobBits, len(f.generations[0]))
		}
		f.first, f.newest = max(f.first, generation-1), generation
	}
	if generation >= f.first {
		f.generations[generation%2].addBlob(id)
	}
}

func (f *blobFilter) mayContain(id model.BlobID) bool {
	generation := id.Generation()
	if generation < f.first || (generation == f.startGeneration && !f.isScanned.Load()) {
		return true
	}
	word, mask := f.generations[generation%2].locateBits(id)
	return generation <= f.newest && word.Load()&mask == mask
}

// startBlobScan completes a new filter in the background. After a storage error it stays incomplete.
func (x *Index) startBlobScan(filter *blobFilter) {
	bits := filter.generations[filter.startGeneration%2]
	go func() {
		var err error
		for next := tableBlob.encodePrefix(); next != nil && err == nil; {
			err = x.readView(func(v *view) { next = v.scanBlobs(next, filter.startGeneration, bits) })
		}
		filter.isScanned.Store(err == nil)
	}()
}

// scanBlobs adds some blobs of generation to bits, from the row key start on. It returns the key at
// which to continue, or nil at the end. Those blobs are the last of each partition, so it seeks once in each.
func (v *view) scanBlobs(start []byte, generation model.Generation, bits blobBits) (next []byte) {
	iterator := v.openIterator(start, computePrefixEnd(tableBlob.encodePrefix()))
	if iterator == nil {
		return nil
	}
	defer v.closeIterator(iterator)
	for isValid, stepCount := iterator.First(), 0; isValid; stepCount++ {
		switch id := decodeBlobID(iterator.Key()); {
		case stepCount == blobsPerScanStep:
			return encodeBlobKey(v.locateBlob(id), id)
		case id.Generation() < generation:
			isValid = iterator.SeekGE(encodeBlobKey(v.locateBlob(id), model.FirstBlobID(generation)))
		default:
			bits.addBlob(id)
			isValid = iterator.Next()
		}
	}
	return nil
}
