package metaclient

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
)

// fakeGroup is two members that share one state. The hooks script their answers.
type fakeGroup struct {
	isClientBackground bool

	mutex    sync.Mutex
	state    indexquery.State
	onRead   func(ctx context.Context, queries []indexquery.Query) []indexquery.QueryResult
	onCommit func(ctx context.Context, address string, encoded []byte) (indexcmd.BatchResult, error)
	onLocate func(ctx context.Context, memberIndex int, blobs []model.BlobID) ([]*model.Stripe, error)
}

func (g *fakeGroup) updateState(update func(*indexquery.State)) indexquery.State {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update(&g.state)
	return g.state
}

func (g *fakeGroup) getState() indexquery.State { return g.updateState(func(*indexquery.State) {}) }

func startFakeGroup(t *testing.T, group *fakeGroup) *Client {
	credentials := rpctest.NewCredentials(t)
	var members []string
	for memberIndex := range 2 {
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodRead.Handle(server,
				func(ctx context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
					response := &wire.ReadResponse{Results: make([]indexquery.QueryResult, len(request.Queries))}
					if group.onRead != nil {
						response.Results = group.onRead(ctx, request.Queries)
					}
					response.State = group.getState()
					return response, nil
				})
			wire.MethodLocateBlobs.Handle(server,
				func(ctx context.Context, request *wire.LocateBlobsRequest) (*wire.LocateBlobsResponse, error) {
					stripes, err := group.onLocate(ctx, memberIndex, request.Blobs)
					return &wire.LocateBlobsResponse{Stripes: stripes}, err
				})
			wire.MethodCommit.Handle(server,
				func(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
					result, err := group.onCommit(ctx, group.getState().Members[memberIndex], request.Batch)
					return &wire.CommitResponse{
						State:  group.updateState(func(s *indexquery.State) { s.Index++ }),
						Result: codec.Marshal(result),
					}, err
				})
		})
		members = append(members, address)
	}
	group.updateState(func(s *indexquery.State) {
		*s = indexquery.State{Format: model.NewestFormat, Cluster: 7, Index: 10, Leader: members[0], Members: members}
	})
	client := New(Config{Addresses: members, Credentials: credentials, IsBackground: group.isClientBackground})
	t.Cleanup(client.Close)
	return client
}

func decodeBatch(t *testing.T, encoded []byte) (batch indexcmd.Batch) {
	assert.NoError(t, codec.Unmarshal(encoded, &batch))
	return batch
}

func newBatchResult(result indexcmd.CommandResult) indexcmd.BatchResult {
	return indexcmd.BatchResult{Results: []indexcmd.CommandResult{result}}
}

func TestCommitResendsSameBytesWhenFrozenLeaderIsReplaced(t *testing.T) {
	requireCommitFollowsLeader(t, &fakeGroup{})
	requireCommitFollowsLeader(t, &fakeGroup{isClientBackground: true})
}

func requireCommitFollowsLeader(t *testing.T, group *fakeGroup) {
	received := make(chan []byte, 2)
	group.onCommit = func(ctx context.Context, address string, encoded []byte) (indexcmd.BatchResult, error) {
		received <- encoded
		if address == group.getState().Members[0] {
			group.updateState(func(s *indexquery.State) { s.Leader = s.Members[1] })
			<-ctx.Done()
		}
		return newBatchResult(indexcmd.CommandResult{Version: 5}), nil
	}
	result, err := startFakeGroup(t, group).Commit(t.Context(), newDeleteProposal("a").command)
	require.NoError(t, err)
	require.EqualValues(t, 5, result.Version)
	require.Equal(t, <-received, <-received)
}

func TestConflictIsRetriedWithNewerIndexOnlyWhileClientIsConnected(t *testing.T) {
	group := &fakeGroup{}
	knownIndexes := make(chan model.LogIndex, 8)
	group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
		knownIndexes <- decodeBatch(t, encoded).KnownIndex
		return newBatchResult(indexcmd.CommandResult{Error: model.Errorf(model.CodeConflict, "changed")}), nil
	}
	requester := &fakeRequester{checkConnected: func() error {
		if len(knownIndexes) == 2 {
			return errors.New("disconnected")
		}
		return nil
	}}
	_, err := startFakeGroup(t, group).CommitFor(t.Context(), requester, newDeleteProposal("a").command)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.Len(t, knownIndexes, 2)
	require.Equal(t, []model.LogIndex{10, 11}, []model.LogIndex{<-knownIndexes, <-knownIndexes})
}

func TestExpiredBatchIsRebuiltOnlyIfNoCopyCanHaveApplied(t *testing.T) {
	for name, losesFirstReply := range map[string]bool{"single copy": false, "repeated copy": true} {
		t.Run(name, func(t *testing.T) {
			group := &fakeGroup{}
			var callCount atomic.Int32
			group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
				group.updateState(func(s *indexquery.State) { s.Generation, s.Floor = 20, 12 })
				switch {
				case callCount.Add(1) == 1 && losesFirstReply:
					return indexcmd.BatchResult{}, model.Errorf(model.CodeOutcomeUnknown, "leadership lost")
				case decodeBatch(t, encoded).Generation < 12:
					return indexcmd.BatchResult{Error: model.Errorf(model.CodeOutcomeUnknown, "expired")}, nil
				}
				return newBatchResult(indexcmd.CommandResult{}), nil
			}
			_, err := startFakeGroup(t, group).Commit(t.Context(), newDeleteProposal("a").command)
			require.Equal(t, map[bool]model.Code{true: model.CodeOutcomeUnknown}[losesFirstReply], model.CodeOf(err))
		})
	}
}

func TestResolveSeesRevocationOfCachedAccessKey(t *testing.T) {
	group := &fakeGroup{}
	group.onRead = func(_ context.Context, queries []indexquery.Query) []indexquery.QueryResult {
		if queries[0].Resolve.IncludeConfig && group.getState().ConfigVersion == 0 {
			return []indexquery.QueryResult{{AccessKey: &model.AccessKey{ID: "key"}}}
		}
		return make([]indexquery.QueryResult, 1)
	}
	client := startFakeGroup(t, group)
	resolveKey := func() *model.AccessKey {
		resolution, err := client.Resolve(t.Context(), "key", "", "", model.LatestVersion)
		require.NoError(t, err)
		return resolution.AccessKey
	}
	require.NotNil(t, resolveKey())
	require.Same(t, resolveKey(), resolveKey())
	group.updateState(func(s *indexquery.State) { s.ConfigVersion++ })
	require.Nil(t, resolveKey())
}

func TestReadIsHedgedPastFrozenMember(t *testing.T) {
	group := &fakeGroup{}
	var callCount atomic.Int32
	group.onRead = func(ctx context.Context, queries []indexquery.Query) []indexquery.QueryResult {
		if callCount.Add(1) == 1 {
			<-ctx.Done()
		}
		return make([]indexquery.QueryResult, len(queries))
	}
	state, err := startFakeGroup(t, group).RefreshState(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 10, state.Index)
}

func TestBackgroundClientHedgesOnlyAfterItsDelay(t *testing.T) {
	group := &fakeGroup{isClientBackground: true}
	var callCount atomic.Int32
	group.onRead = func(ctx context.Context, queries []indexquery.Query) []indexquery.QueryResult {
		if callCount.Add(1) == 1 {
			<-ctx.Done()
		}
		return make([]indexquery.QueryResult, len(queries))
	}
	client, start := startFakeGroup(t, group), time.Now()
	_, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), backgroundHedgeDelay)
}

func TestReadRefusesIndexOlderThanOneSeen(t *testing.T) {
	group := &fakeGroup{}
	client := startFakeGroup(t, group)
	_, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	group.updateState(func(s *indexquery.State) { s.Index-- })
	_, err = client.RefreshState(t.Context())
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.ErrorContains(t, err, "index 10 was committed")
}

func TestAbandonedLookupNamesTheLastRefusal(t *testing.T) {
	group := &fakeGroup{}
	client := startFakeGroup(t, group)
	group.updateState(func(s *indexquery.State) { s.Cluster = 1 })
	client.ObserveState(indexquery.State{Format: model.NewestFormat, Cluster: 2})
	// The lookup's timeout is far shorter than that of its batch.
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := client.RefreshState(ctx)
		return model.CodeOf(err) == model.CodeUnavailable && strings.Contains(err.Error(), "abandoned") &&
			strings.Contains(err.Error(), "belongs to cluster")
	}, 20*time.Second, time.Millisecond)
}

func TestReadNeverJoinsBatchThatWasSent(t *testing.T) {
	var clock atomic.Int64
	reads := batcher[int, int64]{pipeline: newPipeline(lookupOverlapDelay, 4), maxItemCount: 8, timeout: requestTimeout}
	reads.send = func(context.Context, []int) (int64, error) { return clock.Add(1), nil }
	go reads.run(t.Context())
	var readers sync.WaitGroup
	for reader := range 32 {
		readers.Go(func() {
			for range 200 {
				arrival := clock.Add(1)
				sendTime, _, err := reads.submit(t.Context(), reader%12)
				assert.NoError(t, err)
				assert.Greater(t, sendTime, arrival)
			}
		})
	}
	readers.Wait()
}

type fakeRequester struct {
	checkConnected func() error
	timing         RequestTiming
}

func (r *fakeRequester) CheckConnected() error    { return r.checkConnected() }
func (r *fakeRequester) GetTiming() RequestTiming { return r.timing }

func TestStateBelowTheOldestServedFormatIsRefused(t *testing.T) {
	state := indexquery.State{Cluster: 7, Format: model.OldestServedFormat - 1}
	require.ErrorContains(t, checkSuccession(&indexquery.State{}, &state), "the cluster has format 3")
}
