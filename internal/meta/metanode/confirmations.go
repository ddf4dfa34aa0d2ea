package metanode

import (
	"context"

	"golang.org/x/sync/semaphore"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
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

func hasConfirmation(request *wire.CommitRequest) bool {
	return commit.HasNodeCommand(request, func(command indexcmd.Command) bool {
		return command.MapChange != nil && command.MapChange.Confirm != nil
	})
}
