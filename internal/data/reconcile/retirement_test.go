package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

func (n *testNode) EraseKeys(selectKeys func() ([]model.DataKey, error)) error {
	_, err := selectKeys()
	n.areKeysErased = n.areKeysErased || err == nil
	return err
}

// retireFirstNode returns node 1, which still has its uncommitted blobs and has not heard that it is retired.
func (f *fixture) retireFirstNode() *testNode {
	f.changeMap(ring.Change{Retire: []model.NodeID{1}})
	f.moveAll(2, 3)
	f.runFor(time.Second)
	f.changeMap(ring.Change{FinishRetirement: []model.NodeID{1}})
	return f.getNode(1)
}

// cancelRetirement returns a blob that node 1 has acknowledged since.
func (f *fixture) cancelRetirement() model.BlobRef {
	f.changeMap(ring.Change{CancelRetirement: []model.NodeID{1}})
	f.moveAll(1, 2)
	return f.writeBlobs(1, 100)[0]
}

func TestRetiredDiskIsErasedOnlyAfterSalvageHasSearchedIt(t *testing.T) {
	f := newFixture(t, 3)
	f.writeOrphan(100)
	node := f.retireFirstNode()
	f.state.Lineage++
	f.passGrace()
	require.EqualValues(t, 1, node.store.GetUsage().Blobs)
	require.False(t, node.areKeysErased)

	node.reconciler.ReportSalvage(f.state.Lineage)
	f.runFor(time.Second)
	require.Zero(t, node.store.GetUsage().Blobs)
	require.True(t, node.areKeysErased)
}

func TestOutdatedHeartbeatOfARetirementErasesNothing(t *testing.T) {
	f := newFixture(t, 3)
	node := f.retireFirstNode()
	f.sendHeartbeat(node)
	acknowledged, readCount := f.cancelRetirement(), f.readCount
	for range 10 {
		node.reconciler.Step(t.Context())
	}
	require.Greater(t, f.readCount, readCount)
	require.True(t, f.hasBlob(1, acknowledged))
	require.False(t, node.areKeysErased)
}

func TestViewOfARetirementCoversNoLaterBlob(t *testing.T) {
	f := newFixture(t, 3)
	earlier := f.writeOrphan(100)
	node := f.retireFirstNode()
	var later model.BlobRef
	f.editAnswer = func(results []indexquery.QueryResult, _ *indexquery.State) error {
		if results[0].Map != nil {
			f.editAnswer, later = nil, f.cancelRetirement()
		}
		return nil
	}
	f.sendHeartbeat(node)
	for range 10 {
		node.reconciler.Step(t.Context())
	}
	require.False(t, f.hasBlob(1, earlier))
	require.True(t, f.hasBlob(1, later))
	f.passGrace()
	f.requireConverged()
}
