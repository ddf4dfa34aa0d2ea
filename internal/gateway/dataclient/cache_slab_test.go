package dataclient

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

// slabCacheCapacity gives slabs of 16 KiB, which hold blobs of up to 768 bytes.
const slabCacheCapacity = 512 << 10

// generateContent returns up to 700 bytes, or 20 times as many for every 50th blobNumber.
func generateContent(blobNumber int) []byte {
	size := blobNumber * 131 % 701
	if blobNumber%50 == 0 {
		size *= 20
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(blobNumber))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content)
	return content
}

// readGeneratedBlob returns a reference to the blob that generateContent defines.
func readGeneratedBlob(cache *blobCache, blobNumber int) (data *buffer.Buffer, isHit bool) {
	var blob model.BlobRef
	binary.BigEndian.PutUint64(blob.ID[:], uint64(blobNumber))
	isHit = true
	data, _ = cache.getBlob(blob, true, func() (*buffer.Buffer, error) {
		isHit = false
		content := generateContent(blobNumber)
		fetched := buffer.Get(len(content))
		copy(fetched.Bytes, content)
		return fetched, nil
	})
	return data, isHit
}

// countHits reads count blobs from firstNumber.
func countHits(cache *blobCache, firstNumber, count int) (hitCount int) {
	for offset := range count {
		data, isHit := readGeneratedBlob(cache, firstNumber+offset)
		data.Release()
		if isHit {
			hitCount++
		}
	}
	return hitCount
}

// countWrongReads makes skewed reads, and checks each buffer only after the following read.
func countWrongReads(cache *blobCache, seed uint64, blobCount, readCount int) (wrongCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	heldNumber := 0
	held, _ := readGeneratedBlob(cache, heldNumber)
	for range readCount {
		blobNumber := random.IntN(1 + random.IntN(blobCount))
		data, _ := readGeneratedBlob(cache, blobNumber)
		if !bytes.Equal(generateContent(heldNumber), held.Bytes) {
			wrongCount++
		}
		held.Release()
		held, heldNumber = data, blobNumber
	}
	held.Release()
	return wrongCount
}

func requireConsistentCache(t require.TestingT, cache *blobCache) {
	expectedSize, slotCount, entryCount := int64(0), 0, 0
	for entry := cache.queue.newer; entry != &cache.queue; entry = entry.newer {
		expectedSize += computeEntrySize(entry.data) + int64(len(entry.slots))*slotOverhead
		slotCount += len(entry.slots)
		entryCount++
	}
	require.Equal(t, expectedSize, cache.size)
	require.LessOrEqual(t, cache.size, cache.capacity)
	require.Len(t, cache.slotLocations, slotCount)
	require.Equal(t, entryCount, len(cache.entries)+len(cache.slabs))
}

func TestSlabEvictionPreservesContentAndAccounting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.Int64Range(slabCacheCapacity/2, slabCacheCapacity).Draw(t, "capacity")
		cache := newBlobCache(capacity, promauto.With(nil))
		blobCount := rapid.IntRange(500, 4000).Draw(t, "blobCount")
		require.Zero(t, countWrongReads(cache, rapid.Uint64().Draw(t, "seed"), blobCount, 3000))
		require.NotEmpty(t, cache.slabs)
		requireConsistentCache(t, cache)
	})
}

func TestConcurrentSlabReadsReturnIntactContent(t *testing.T) {
	cache := newBlobCache(slabCacheCapacity, promauto.With(nil))
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() { assert.Zero(t, countWrongReads(cache, seed, 3000, 10000)) })
	}
	readers.Wait()
	requireConsistentCache(t, cache)
}

func TestSlabsKeepHotBlobsDuringAScan(t *testing.T) {
	const hotCount, scanCount = 200, 5000
	cache := newBlobCache(slabCacheCapacity, promauto.With(nil))
	countHits(cache, 0, hotCount)
	for round := 1; round <= 5; round++ {
		require.Equal(t, hotCount, countHits(cache, 0, hotCount), "round %d", round)
		require.Zero(t, countHits(cache, round*scanCount, scanCount))
	}
}
