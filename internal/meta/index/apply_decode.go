package index

import (
	"bytes"
	"maps"
	"runtime"
	"sync"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// bytesPerDecoder is the least input for which starting a goroutine pays.
	bytesPerDecoder = 16 << 10
	// maxCachedProposalBytes bounds the proposals of a batchCache.
	maxCachedProposalBytes = 4 << 20
)

// decodedBatch is a proposal's batch, or the reason why it has none.
type decodedBatch struct {
	indexcmd.Batch
	proposal model.Proposal
	err      error
}

// decodeBatches sets each nil element of batches from the proposal of the same index.
func decodeBatches(proposals []model.Proposal, batches []*decodedBatch) {
	byteCount := 0
	for i, proposal := range proposals {
		if batches[i] == nil {
			byteCount += len(proposal.Data)
		}
	}
	queue := workQueue{itemCount: len(proposals), pool: newWorkerPool()}
	queue.work = func() {
		for i := range queue.claimItems {
			if batches[i] == nil {
				batches[i] = &decodedBatch{proposal: proposals[i]}
				batches[i].err = codec.Unmarshal(proposals[i].Data, &batches[i].Batch)
			}
		}
	}
	queue.run(min(runtime.GOMAXPROCS(0), byteCount/bytesPerDecoder)-1, queue.work)
}

// batchCache passes decoded batches from Prefetch to Apply, which modifies them.
type batchCache struct {
	mutex   sync.Mutex
	byIndex map[model.LogIndex]*decodedBatch
}

// addBatches takes ownership of batches.
func (c *batchCache) addBatches(batches []*decodedBatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byIndex == nil {
		c.byIndex = map[model.LogIndex]*decodedBatch{}
	}
	byteCount := 0
	for _, batch := range c.byIndex {
		byteCount += len(batch.proposal.Data)
	}
	for _, batch := range batches {
		byteCount += len(batch.proposal.Data)
		if byteCount <= maxCachedProposalBytes {
			c.byIndex[batch.proposal.Index] = batch
		}
	}
}

// takeBatches returns the batch of each proposal, or nil, and drops all batches up to lastIndex.
func (c *batchCache) takeBatches(proposals []model.Proposal, lastIndex model.LogIndex) []*decodedBatch {
	batches := make([]*decodedBatch, len(proposals))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, proposal := range proposals {
		// A member that has discarded a forked log meets the same log index again.
		if batch := c.byIndex[proposal.Index]; batch != nil && bytes.Equal(batch.proposal.Data, proposal.Data) {
			batches[i] = batch
		}
	}
	maps.DeleteFunc(c.byIndex, func(index model.LogIndex, _ *decodedBatch) bool { return index <= lastIndex })
	if len(c.byIndex) == 0 {
		c.byIndex = nil // A map never shrinks, and iterating costs its capacity.
	}
	return batches
}
