package metaclient

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/hedge"
	"photostore/internal/cluster/indexquery"
)

func TestBackgroundClientSeeksNoRelayWhileNoMemberAnswers(t *testing.T) {
	isAnswering := make(chan struct{})
	group := &fakeGroup{isClientBackground: true}
	group.onRead = func(_ context.Context, queries []indexquery.Query) []indexquery.QueryResult {
		select {
		case <-isAnswering:
		case <-t.Context().Done():
		}
		return make([]indexquery.QueryResult, len(queries))
	}
	client := startFakeGroup(t, group)
	var searchCount atomic.Int32
	client.transport.UseRelays(func(string) []string { searchCount.Add(1); return nil })
	silentLeader, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentLeader.Close()
	countSearches := func() int32 {
		client.checkRoute(silentLeader.Addr().String())
		client.transport.WaitForRoute(t.Context(), silentLeader.Addr().String())
		return searchCount.Load()
	}

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, _, err = client.QueryAll(ctx, nil)
	require.Error(t, err)
	require.Zero(t, countSearches())

	close(isAnswering)
	_, err = client.RefreshState(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, countSearches())
}

func TestBackgroundReadDoesNotPollWhileEveryMemberHasIt(t *testing.T) {
	client := startFakeGroup(t, &fakeGroup{isClientBackground: true})
	plan := &hedgedRead{ctx: t.Context(), client: client, inFlight: client.ListAddresses()}
	delay, err := plan.StartAttempts(hedge.Reporter[readOutcome]{}, true)
	require.NoError(t, err)
	require.GreaterOrEqual(t, delay, backgroundHedgeDelay)
}
