package metaclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/quorumread"
)

func TestQuorumResponseCountsOnlyInTheKnownHistory(t *testing.T) {
	client := startFakeGroup(t, &fakeGroup{})
	known := indexquery.State{Cluster: 1, Lineage: 2, Index: 10}
	client.ObserveState(known)
	observeState := func(state indexquery.State, holdsWitness bool) bool {
		return client.observeQuorumResponse(&quorumread.Response{
			State: state, Probe: quorumread.Probe{HoldsWitness: holdsWitness},
		})
	}
	require.False(t, observeState(indexquery.State{Cluster: 2, Lineage: 2, Index: 20}, true), "another cluster")
	require.False(t, observeState(indexquery.State{Cluster: 1, Lineage: 1, Index: 20}, true), "an earlier lineage")
	require.True(t, observeState(indexquery.State{Cluster: 1, Lineage: 2, Index: 5}, true), "a member that is behind")

	newer := indexquery.State{Cluster: 1, Lineage: 2, Index: 20}
	require.True(t, observeState(newer, false))
	require.Equal(t, known, client.GetState(), "a log without the witness may be a fork")
	require.True(t, observeState(newer, true))
	require.Equal(t, newer, client.GetState())
}
