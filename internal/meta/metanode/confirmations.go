package metanode

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// maxPendingConfirmationBytes is about 1,000 partitions, which take 10 ms to apply.
const maxPendingConfirmationBytes = 8 << 10

type commitHandler = func(context.Context, *wire.CommitRequest) (*wire.CommitResponse, error)

// limitConfirmations returns a handler that queues the batches with a ring.Confirm before they enter the log.
//
// The data nodes of a returning zone confirm every partition of the ring at about the same time. The log is applied in
// order, so each client's commit would wait for all confirmations that have arrived before it.
func limitConfirmations(serve commitHandler) commitHandler {
	pendingBytes := semaphore.NewWeighted(maxPendingConfirmationBytes)
	return func(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
		if !hasConfirmation(request) {
			return serve(ctx, request)
		}
		byteCount := min(int64(len(request.Batch)), maxPendingConfirmationBytes)
		if err := pendingBytes.Acquire(ctx, byteCount); err != nil {
			return nil, model.Errorf(model.CodeOverloaded, "the confirmations of other data nodes come first: %v", err)
		}
		defer pendingBytes.Release(byteCount)
		return serve(ctx, request)
	}
}

// hasConfirmation decodes no batch with a client's command, since a data node sends none.
func hasConfirmation(request *wire.CommitRequest) bool {
	var batch indexcmd.Batch
	if request.ClientTime != 0 || request.IsInternal || codec.Unmarshal(request.Batch, &batch) != nil {
		return false
	}
	return slices.ContainsFunc(batch.Commands, func(command indexcmd.Command) bool {
		return command.MapChange != nil && command.MapChange.Confirm != nil
	})
}
