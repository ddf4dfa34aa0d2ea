package metaclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

func TestMapFetchContinuesAfterRequestTimeout(t *testing.T) {
	t.Parallel()
	placementMap, err := ring.NewMap(16, 3)
	require.NoError(t, err)
	hasTimedOut := make(chan struct{})
	client := startFakeGroup(t, &fakeGroup{
		onRead: func(_ context.Context, queries []indexquery.Query) []indexquery.QueryResult {
			if len(queries) == 0 {
				return nil
			}
			<-hasTimedOut
			return []indexquery.QueryResult{{Map: placementMap.DeltaSince(0)}}
		},
	})
	_, err = client.RefreshMap(t.Context())
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	close(hasTimedOut)
	require.Eventually(t, func() bool { return client.GetMap() != nil }, 2*requestTimeout, minRetryDelay)
}
