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
	view := &controller.LogView{LogNodes: *logNodes}
	if header := n.commits.GetStoredHeader(); logNodes.ChangedAt == 0 {
		view.StoredIndex = appliedIndex
	} else if header != nil {
		view.Epoch, view.StoredIndex = header.Epoch, model.LogIndex(header.Last.Index)
		view.SegmentEnd = model.LogIndex(header.NewestSegment.Last.Index)
	}
	return view
}

// ProposeLogNodes implements controller.Cluster.
func (n *leaderTerm) ProposeLogNodes(ctx context.Context, command *indexcmd.SetLogNodes) error {
	_, err := n.client.Commit(ctx, indexcmd.Command{SetLogNodes: command})
	return err
}
