package metaclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
)

func TestDeltasStartAtTheLastStoredMap(t *testing.T) {
	t.Parallel()
	stored := ringtest.NewMap(t, 16, 3, ringtest.NewRegistrations(1, 3))
	revoked := ringtest.ApplyMovesToEmpty(t, stored, ringtest.NewMove(stored, 1, 1, 2, 3))
	replacement := ringtest.ApplyMovesToEmpty(t, stored, ringtest.NewMove(stored, 2, 1, 2, 3))
	cached := &CachedMap{}
	fetchMap := func(source *ring.Map, lineage model.Lineage, isUnstored bool) (since model.Epoch) {
		since = *cached.BuildQuery().MapSince
		var err error
		cached, err = cached.ApplyResponse(&wire.ReadResponse{
			State: indexquery.State{Lineage: lineage}, IsUnstored: isUnstored,
			Results: []indexquery.QueryResult{{Map: source.DeltaSince(since)}},
		})
		require.NoError(t, err)
		return since
	}
	require.Zero(t, fetchMap(revoked, 1, true))
	require.Zero(t, fetchMap(stored, 1, false), "an unstored map is no base")
	for range 2 {
		require.Equal(t, stored.GetEpoch(), fetchMap(revoked, 1, true))
		require.Equal(t, revoked.DeltaSince(0), cached.Map.DeltaSince(0))
		require.False(t, cached.IsStored())
	}
	require.Equal(t, stored.GetEpoch(), fetchMap(replacement, 1, false))
	require.Equal(t, replacement.DeltaSince(0), cached.Map.DeltaSince(0))
	require.Equal(t, replacement.GetEpoch(), fetchMap(stored, 2, false))
	require.Nil(t, cached.Map, "a delta of another lineage does not fit")
	require.Zero(t, fetchMap(stored, 2, false))
	require.True(t, cached.IsStored())
}
