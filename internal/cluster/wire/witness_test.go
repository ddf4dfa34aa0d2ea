package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func TestWitnessOfAnotherTermIsReplacedOnlyAfterItsCheck(t *testing.T) {
	known := model.Witness{Group: 1, Term: 5, Index: 10}
	request := StoreWitnessRequest{State: indexquery.State{Witness: model.Witness{Group: 1, Term: 5, Index: 20}}}
	require.True(t, request.Supersedes(known))
	request.State.Witness.Term = 9
	require.False(t, request.Supersedes(known))
	request.CheckedWitness = model.Witness{Group: 1, Term: 5, Index: 9}
	require.False(t, request.Supersedes(known))
	request.CheckedWitness = known
	require.True(t, request.Supersedes(known))
}
