package datanode

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache"
)

const (
	// DefaultMemoryBytes lets a disk of 200 MB/s queue a second of writes.
	DefaultMemoryBytes = 1 << 30
	// MinMemoryBytes gives each share of the budget room for two blobs of the largest size.
	MinMemoryBytes = 256 << 20
	// minSharedBytes is the least that a flash cache leaves to the shares.
	minSharedBytes = 194 << 20
	// programBytes is for the resident pages of the executable, which do not shrink with the budget.
	programBytes = 56 << 20

	// The shares of the budget, as divisors. The rest is for the scrub and compaction, whose
	// steps hold one blob, for the buffers' unused ends, and for the garbage collector.
	writeShareDivisor    = 5
	responseShareDivisor = 6
	arrivalShareDivisor  = 8
	readShareDivisor     = 12
	relayShareDivisor    = 12
	backfillShareDivisor = 16
	// runtimeShareDivisor is left to the memory that the garbage collector does not count, such as the
	// store's staging buffer.
	runtimeShareDivisor = 8

	// writeOverheadBytes is charged for each write besides its data and label.
	writeOverheadBytes = 1 << 10

	// This does not compile unless the smallest share holds two blobs.
	_ = uint(minSharedBytes/readShareDivisor - 2*model.MaxBlobSize)
)

// memoryBudget bounds the memory of a data node, apart from the blob catalog (I9).
type memoryBudget struct {
	// totalBytes excludes programBytes and flashBytes, the memory of the flash cache.
	totalBytes, flashBytes int64
	// writes covers a blob from its arrival until its acknowledgement. A write without room is refused.
	writes *semaphore.Weighted
	// fragments limits the encoders' part of writes, so that they cannot make a client's write fail.
	fragments *semaphore.Weighted
	// reads covers the buffer of a read or of a peer's fetch until the response is queued. A read without room waits.
	reads *semaphore.Weighted
}

func newMemoryBudget(totalBytes, flashSizeBytes int64) (memoryBudget, error) {
	if totalBytes < MinMemoryBytes {
		return memoryBudget{}, fmt.Errorf("a data node needs a memory budget of at least %s, not %s",
			humanize.IBytes(MinMemoryBytes), humanize.IBytes(uint64(max(0, totalBytes))))
	}
	totalBytes -= programBytes
	// The cache takes up to half of a large budget, and what the shares leave of the smallest.
	flashBytes := min(flashcache.EstimateMemory(flashSizeBytes), totalBytes/2, totalBytes-minSharedBytes)
	totalBytes -= flashBytes
	return memoryBudget{
		totalBytes: totalBytes,
		flashBytes: flashBytes,
		writes:     semaphore.NewWeighted(totalBytes / writeShareDivisor),
		fragments:  semaphore.NewWeighted(totalBytes / writeShareDivisor / 4),
		reads:      semaphore.NewWeighted(totalBytes / readShareDivisor),
	}, nil
}

// getResponseBytes returns the share of the responses that wait for their peers.
func (b memoryBudget) getResponseBytes() int64 { return b.totalBytes / responseShareDivisor }

// getArrivalBytes returns the share of the payloads that peers are sending.
func (b memoryBudget) getArrivalBytes() int64 { return b.totalBytes / arrivalShareDivisor }

// getRelayBytes returns the share of the requests that this node forwards for others.
func (b memoryBudget) getRelayBytes() int64 { return b.totalBytes / relayShareDivisor }

// getBackfillBytes returns the share of the blobs that this node is copying from others.
func (b memoryBudget) getBackfillBytes() int64 { return b.totalBytes / backfillShareDivisor }

// computeHeapLimit returns the garbage collector's limit while the catalog takes catalogBytes of the heap.
func (b memoryBudget) computeHeapLimit(catalogBytes int64) int64 {
	return (b.totalBytes+b.flashBytes)/runtimeShareDivisor*(runtimeShareDivisor-1) + catalogBytes
}
