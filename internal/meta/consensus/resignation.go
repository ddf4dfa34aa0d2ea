package consensus

import (
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

// ResignLeadership starts a transfer to the healthy voter with the longest log. A new leader may not have heard from
// one yet, so it repeats the attempt until ctx ends.
func (n *Node) ResignLeadership(ctx context.Context) {
	const retryInterval = 50 * time.Millisecond
	startTransfer := func(core *replica.Core) (struct{}, error) { return struct{}{}, core.TransferLeadership("") }
	for {
		_, err := queryCore(n, startTransfer)
		if model.CodeOf(err) != model.CodeInvalidRequest || wait.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}
