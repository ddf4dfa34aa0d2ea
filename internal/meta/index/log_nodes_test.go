package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

func buildSetLogNodes(tail recoverylog.TailID, quorumSize int, replaces model.LogIndex) indexcmd.Command {
	set := recoverylog.NodeSet{Nodes: []recoverylog.Node{{Tail: tail}}, QuorumSize: quorumSize}
	return indexcmd.Command{SetLogNodes: &indexcmd.SetLogNodes{Nodes: set, Replaces: replaces}}
}

func TestLogNodesChangeOnlyFromTheNamedSet(t *testing.T) {
	t.Parallel()
	newFixtureWithFormat(t, 1, model.Format4).requireRejection(model.CodeInvalidRequest, buildSetLogNodes(1, 1, 0))

	f := newFixtureWithFormat(t, 1, model.Format5)
	f.requireRejection(model.CodeInvalidArgument, buildSetLogNodes(1, 2, 0))
	f.requireCommit(buildSetLogNodes(1, 1, 0))
	firstIndex := f.GetPosition().Index
	f.requireRejection(model.CodeConflict, buildSetLogNodes(2, 1, 0))
	f.requireCommit(buildSetLogNodes(2, 1, firstIndex))

	logNodes, appliedIndex := f.GetLogNodes()
	require.Equal(t, appliedIndex, logNodes.ChangedAt)
	require.Equal(t, firstIndex, logNodes.FormerChangedAt)
	require.EqualValues(t, 1, logNodes.GetSetAfter(appliedIndex - 1).Nodes[0].Tail)
	require.EqualValues(t, 2, logNodes.GetSetAfter(appliedIndex).Nodes[0].Tail)
	require.NoError(t, f.ReadView(func(view *query.View) {
		require.Equal(t, *logNodes, rows.LoadState(&view.Reader).LogNodes)
	}))
}

func TestRecentPlacementsHaveEachChangeOfOneTransaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	node, firstIndex := f.GetMap().GetNode(1), f.GetPosition().Index+1
	setHealth := func(isDown bool) indexcmd.Command {
		return indexcmd.Command{MapChange: &ring.Change{Health: []ring.HealthChange{
			{Node: node.ID, Incarnation: node.Incarnation, Health: ring.Health{IsDown: isDown}},
		}}}
	}
	var proposals []model.Proposal
	for offset, command := range []indexcmd.Command{setHealth(true), setHealth(false), buildSetLogNodes(1, 1, 0)} {
		proposals = append(proposals,
			model.Proposal{Index: firstIndex + model.LogIndex(offset), Data: codec.Marshal(f.buildBatch(command))})
	}
	_, err := f.Apply(proposals, model.AppliedPosition{Index: firstIndex + 2})
	require.NoError(t, err)

	recent := f.ListRecentPlacements()
	for offset, placement := range recent[len(recent)-len(proposals):] {
		require.Equal(t, proposals[offset].Index, placement.Index)
		require.Equal(t, offset == 0, placement.Map.GetNode(node.ID).Health.IsDown)
		require.Equal(t, offset == 2, placement.LogNodes.ChangedAt != 0)
	}
}
