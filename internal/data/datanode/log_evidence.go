package datanode

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// anchorInterval is at most the shortest grace period, after which a replaced segment is collected.
const anchorInterval = time.Second

// recordSegments records each new segment on the data disk. Otherwise only the tail file and later segments name it.
func (n *node) recordSegments(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	wait.Repeat(ctx, anchorInterval, func() {
		file := n.tail.file.Load()
		state, err := file.Seal(&wire.SealTailRequest{})
		if err != nil || state.Newest == nil || n.store.GetUsage().Failure != nil {
			return // The node's report names a failed file or disk.
		}
		if file.isInLogDirectory {
			err = n.anchor.SaveHeader(state.Newest)
		}
		if err = errors.Join(err, n.segments.RecordFrame(state.Newest)); err != nil {
			errorLog.Do(func() { n.logger.Warn("cannot record the newest segment on the data disk", "error", err) })
		}
	})
}

func (n *node) handleReadLogEvidence(_ context.Context, disk *model.DiskID) (*wire.LogEvidence, error) {
	if err := n.checkDiskID(*disk); err != nil {
		return nil, err
	}
	state := n.meta.GetState()
	return &wire.LogEvidence{
		Lineage: state.Lineage, Index: state.Index, Witness: state.Witness.GetEntryID(), Group: state.Witness.Group,
		Anchor: n.anchor.GetHeader(), Segments: n.segments.GetList(),
		HasLostLogDirectory: len(n.logDirectory.LostPaths) > 0 || n.logDirectory.Failure != nil,
	}, nil
}
