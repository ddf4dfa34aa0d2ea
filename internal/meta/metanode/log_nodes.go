package metanode

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/index"
)

// GetLogView implements controller.Cluster.
func (n *leaderTerm) GetLogView() *controller.LogView { return BuildLogView(n.index, n.commits) }

// BuildLogView returns controller.View.Log of the leader with the given index and core.
func BuildLogView(applied *index.Index, commits *commit.Core) *controller.LogView {
	if applied.GetState().Format < model.Format5 {
		return nil
	}
	logNodes, appliedIndex := applied.GetLogNodes()
	view := &controller.LogView{LogNodes: *logNodes, StoredIndex: min(appliedIndex, commits.GetStoredIndex())}
	if applied.GetRecoveryChain().Newest.Last.Index != 0 {
		view.SegmentEnd = 1 // No segment counts until a stored frame names it.
	}
	if header := commits.GetStoredHeader(); header != nil {
		view.Epoch = header.Epoch
		view.SegmentEnd = max(view.SegmentEnd, model.LogIndex(header.NewestSegment.Last.Index))
	}
	return view
}

// ProposeLogNodes implements controller.Cluster.
func (n *leaderTerm) ProposeLogNodes(ctx context.Context, command *indexcmd.SetLogNodes) error {
	command.FirstEpoch = n.commits.DrawFirstEpoch()
	_, err := n.client.Commit(ctx, indexcmd.Command{SetLogNodes: command})
	return err
}
