package index

import (
	"bytes"
	"iter"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
)

const (
	// maxCachedProposalBytes bounds the encoded size of the batches in a batchCache.
	maxCachedProposalBytes = 4 << 20
	// maxCachedLead is the number of entries by which a cached batch may precede the applied one. On a member
	// that is far behind, it keeps the newest entries from displacing those that are being prefetched.
	maxCachedLead = 512
	// bytesPerDecoder is the least input for which starting a goroutine pays.
	bytesPerDecoder = 16 << 10
)

// sharedBatch is a proposal that is decoded by whichever of ListEffects, Prefetch and Apply needs it first.
type sharedBatch struct {
	data     []byte
	decoding sync.Once
	// decoded belongs to Apply, which modifies it. effects and targets are immutable.
	decoded *apply.DecodedBatch
	effects []indexcmd.Effect
	targets []commandTarget
	// isClaimed is set by whichever of Prefetch and the execution first needs the targets' rows, and that one
	// closes prefetched. Prefetch first sends the rows, unless a read fails.
	isClaimed  atomic.Bool
	prefetched chan replacedRows
}

func (b *sharedBatch) decodeOnce() {
	b.decoding.Do(func() {
		b.decoded = apply.DecodeBatch(b.data)
		b.effects, b.targets = b.decoded.ListEffects(), listTargets(b.decoded)
	})
}

// batchCache holds the batches that have not been applied yet. It is safe for concurrent use.
type batchCache struct {
	mutex     sync.Mutex
	byIndex   map[model.LogIndex]*sharedBatch
	byteCount int
	// executedIndex is the argument of the last dropBatches.
	executedIndex atomic.Uint64
}

func (c *batchCache) getExecutedIndex() model.LogIndex { return model.LogIndex(c.executedIndex.Load()) }

func isCacheable(index, appliedIndex model.LogIndex) bool {
	return index > appliedIndex && index <= appliedIndex+maxCachedLead
}

// getBatches returns the batch of each proposal, and caches those after appliedIndex that fit.
func (c *batchCache) getBatches(proposals []model.Proposal, appliedIndex model.LogIndex) []*sharedBatch {
	batches := make([]*sharedBatch, len(proposals))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byIndex == nil {
		c.byIndex = map[model.LogIndex]*sharedBatch{}
	}
	for i, proposal := range proposals {
		// A new leader may have replaced the entry at this log index.
		cached := c.byIndex[proposal.Index]
		if cached != nil && bytes.Equal(cached.data, proposal.Data) {
			batches[i] = cached
			continue
		}
		batches[i] = &sharedBatch{data: proposal.Data, prefetched: make(chan replacedRows, 1)}
		hasRoom := c.byteCount+len(proposal.Data) <= maxCachedProposalBytes
		if cached == nil && hasRoom && isCacheable(proposal.Index, appliedIndex) {
			c.byIndex[proposal.Index] = batches[i]
			c.byteCount += len(proposal.Data)
		}
	}
	return batches
}

// dropBatches keeps only the batches that getBatches would cache at appliedIndex.
func (c *batchCache) dropBatches(appliedIndex model.LogIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.executedIndex.Store(uint64(appliedIndex))
	maps.DeleteFunc(c.byIndex, func(index model.LogIndex, batch *sharedBatch) bool {
		if isCacheable(index, appliedIndex) {
			return false
		}
		c.byteCount -= len(batch.data)
		return true
	})
}

// decodeBatches returns the decoded batch of each proposal. It decodes a large input in parallel.
func (x *Index) decodeBatches(proposals []model.Proposal) []*sharedBatch {
	batches := x.batchCache.getBatches(proposals, x.GetPosition().Index)
	byteCount := 0
	for _, proposal := range proposals {
		byteCount += len(proposal.Data)
	}
	decoderCount := min(runtime.GOMAXPROCS(0), len(proposals), byteCount/bytesPerDecoder)
	// No decoder returns an error.
	_ = runWorkers(newWorkerSlots(), decoderCount, len(proposals), func(indexes iter.Seq[int]) error {
		for i := range indexes {
			batches[i].decodeOnce()
		}
		return nil
	})
	return batches
}

// ListEffects implements consensus.StateMachine.
func (x *Index) ListEffects(proposal model.Proposal) []indexcmd.Effect {
	return x.decodeBatches([]model.Proposal{proposal})[0].effects
}
