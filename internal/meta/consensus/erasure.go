package consensus

import (
	"context"
	"time"

	"photostore/internal/base/pebblewipe"
	"photostore/internal/cluster/model"
)

// EraseLog does one step of a pass that removes the applied entries up to index from the disk.
// It must return before Close is called.
func (n *Node) EraseLog(
	ctx context.Context, index model.LogIndex, cursor pebblewipe.Cursor,
) (pebblewipe.Cursor, error) {
	return n.storage.EraseLog(ctx, uint64(index), cursor)
}

// CloseIdleCheckpoints is checkpoint.Source.CloseIdle. It must return before Close is called.
func (n *Node) CloseIdleCheckpoints(createdBefore time.Time, maxIdleTime time.Duration) (isNoneLeft bool, err error) {
	return n.checkpoints.CloseIdle(createdBefore, maxIdleTime)
}
