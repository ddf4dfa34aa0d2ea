package index

import (
	"iter"
	"runtime"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// bytesPerDecoder is the least input for which starting a goroutine pays.
const bytesPerDecoder = 16 << 10

// decodedBatch is a proposal's batch, or the reason why it has none.
type decodedBatch struct {
	indexcmd.Batch
	err error
}

// decodeBatch decodes the data of a proposal.
func decodeBatch(data []byte) *decodedBatch {
	decoded := new(decodedBatch)
	decoded.err = codec.Unmarshal(data, &decoded.Batch)
	return decoded
}

// decodeBatches returns the batch of each proposal. It decodes a large input in parallel.
func decodeBatches(proposals []model.Proposal) []*decodedBatch {
	batches := make([]*decodedBatch, len(proposals))
	byteCount := 0
	for _, proposal := range proposals {
		byteCount += len(proposal.Data)
	}
	decoderCount := min(runtime.GOMAXPROCS(0), len(proposals), byteCount/bytesPerDecoder)
	// No decoder returns an error.
	_ = runWorkers(newWorkerSlots(), decoderCount, len(proposals), func(indexes iter.Seq[int]) error {
		for i := range indexes {
			batches[i] = decodeBatch(proposals[i].Data)
		}
		return nil
	})
	return batches
}
