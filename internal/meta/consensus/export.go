package consensus

import (
	"context"
	"io"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

// ExportCheckpoint is checkpoint.Source.Export for a state that has every committed entry, and returns its last one.
func (n *Node) ExportCheckpoint(ctx context.Context, writer io.Writer) (applied model.EntryID, err error) {
	if status := n.GetStatus(); status.IsCorrupt || status.DiffersFromMajority {
		return applied, model.Errorf(model.CodeUnavailable,
			"the index of metadata node %s is not intact", n.config.Name)
	}
	if err := n.ReadBarrier(ctx); err != nil {
		return applied, err
	}
	err = n.runAsWorker(ctx, func(ctx context.Context) error {
		position, err := n.checkpoints.Export(ctx, n.config.Verifier, writer)
		if err != nil {
			return err
		}
		record, err := replica.DecodeRecord(position)
		applied = record.Applied
		return err
	})
	return applied, err
}
