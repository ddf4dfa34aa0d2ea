package metanode

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/controller"
)

// GetLogView implements controller.Cluster.
func (n *leaderTerm) GetLogView() *controller.LogView {
	if n.index.GetState().Format < model.Format5 {
		return nil
	}
	logNodes, appliedIndex := n.index.GetLogNodes()
	view := &controller.LogView{LogNodes: *logNodes, StoredIndex: min(appliedIndex, n.commits.GetStoredIndex())}
	if n.index.GetRecoveryChain().Newest.Last.Index != 0 {
		view.SegmentEnd = 1 // No segment counts until a stored frame names it.
	}
	if header := n.commits.GetStoredHeader(); header != nil {
		view.Epoch = header.Epoch
		view.SegmentEnd = max(view.SegmentEnd, model.LogIndex(header.NewestSegment.Last.Index))
	}
	return view
}

// ProposeLogNodes implements controller.Cluster.
func (n *leaderTerm) ProposeLogNodes(ctx context.Context, command *indexcmd.SetLogNodes) error {
	_, err := n.client.Commit(ctx, indexcmd.Command{SetLogNodes: command})
	return err
}
