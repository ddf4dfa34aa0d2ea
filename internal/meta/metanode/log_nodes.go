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
	return &controller.LogView{
		LogNodes: *logNodes, StoredIndex: appliedIndex,
		SegmentEnd: model.LogIndex(n.index.GetNewestSegment(appliedIndex).Last.Index),
	}
}

// ProposeLogNodes implements controller.Cluster.
func (n *leaderTerm) ProposeLogNodes(ctx context.Context, command *indexcmd.SetLogNodes) error {
	_, err := n.client.Commit(ctx, indexcmd.Command{SetLogNodes: command})
	return err
}
