package reconcile

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
)

// unreachableIndex fails every call.
type unreachableIndex struct{}

var errIndexUnreachable = errors.New("the index is unreachable")

func (unreachableIndex) Commit(context.Context, indexcmd.Command) (indexcmd.CommandResult, error) {
	return indexcmd.CommandResult{}, errIndexUnreachable
}

func (unreachableIndex) QueryAll(
	context.Context, []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	return nil, indexquery.State{}, errIndexUnreachable
}

// Without log nodes, no commit succeeds until the disks store witnesses of the new lineage.
func TestNewLineageIsSavedBeforeAnyCallToTheIndex(t *testing.T) {
	f := newFixture(t, 2)
	f.writeBlobs(5, 100)
	f.passGrace()
	f.state.Lineage++
	node := f.getNode(1)
	node.reconciler.Index = unreachableIndex{}
	node.reconciler.losses[0] = struct{}{}
	f.runFor(time.Second)
	require.NoError(t, node.reconciler.StoreWitness(f.state))
}
