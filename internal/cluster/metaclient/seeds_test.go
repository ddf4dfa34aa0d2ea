package metaclient

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
)

func TestSeedsOfTwoGroupsAreRefused(t *testing.T) {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	startMember := func(group uint64) string {
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodRead.Handle(server, func(context.Context, *wire.ReadRequest) (*wire.ReadResponse, error) {
				if group == 0 {
					return nil, model.Errorf(model.CodeUnavailable, "empty")
				}
				state := indexquery.State{Cluster: model.ClusterID(group), Witness: model.Witness{Group: group}}
				return &wire.ReadResponse{State: state}, nil
			})
			wire.MethodRaftProbe.Handle(server, func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) {
				return &wire.MemberReport{Group: group, ID: 1}, nil // An empty node has an ID too.
			})
		})
		return address
	}
	queryGroup := func(addresses ...string) error {
		client := New(Config{Addresses: addresses, Credentials: credentials})
		defer client.Close()
		checkErr := client.CheckAddresses(t.Context())
		_, _, err := client.QueryAll(t.Context(), nil)
		require.Equal(t, err == nil, checkErr == nil, "%v", checkErr)
		return err
	}
	require.NoError(t, queryGroup(startMember(1), startMember(1), startMember(0), rpctest.ReserveAddress(t)))
	require.ErrorContains(t, queryGroup(startMember(1), startMember(1), startMember(2)), "two metadata groups")
}

func TestOnlyTheLaterGroupOfAnExactRestoreIgnoresTheOther(t *testing.T) {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	var addresses []string
	reports := []wire.MemberReport{{Cluster: 1, Group: 1}, {Cluster: 1, Group: 2, FormerGroups: []uint64{1}}}
	for _, report := range reports {
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodRaftProbe.Handle(server,
				func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) { return &report, nil })
		})
		addresses = append(addresses, address)
	}
	client := New(Config{Addresses: addresses, Credentials: credentials})
	defer client.Close()
	// probeAsGroup repeats a probe that has timed out.
	probeAsGroup := func(group uint64) error {
		state := &indexquery.State{Cluster: 1, Witness: model.Witness{Group: group}, Members: addresses[group-1:][:1]}
		for {
			if _, undecidedCount, err := client.probeSeeds(t.Context(), state); undecidedCount == 0 {
				return err
			}
		}
	}
	require.NoError(t, probeAsGroup(2))
	require.NoError(t, client.CheckAddresses(t.Context()))
	require.ErrorContains(t, probeAsGroup(1), "two metadata groups")
}

// startClientWithStaleSeed returns a client with one entry of group 2, and silentCount of group 1 that wait for
// isStarted.
func startClientWithStaleSeed(t *testing.T, isStarted *atomic.Bool, cluster model.ClusterID, silentCount int) *Client {
	credentials := rpctest.NewCredentials(t)
	var addresses []string
	for _, group := range append(slices.Repeat([]uint64{1}, silentCount), 2) {
		checkStarted := func() error {
			if group == 1 && !isStarted.Load() {
				return model.Errorf(model.CodeUnavailable, "not started")
			}
			return nil
		}
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodRead.Handle(server, func(_ context.Context, read *wire.ReadRequest) (*wire.ReadResponse, error) {
				state := indexquery.State{Cluster: model.ClusterID(group), Witness: model.Witness{Group: group}}
				results := make([]indexquery.QueryResult, len(read.Queries))
				for index := range results {
					results[index].Error = model.Errorf(model.CodeNotFound, "no placement map")
				}
				return &wire.ReadResponse{State: state, Results: results}, checkStarted()
			})
			wire.MethodRaftProbe.Handle(server, func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) {
				return &wire.MemberReport{Group: group}, checkStarted()
			})
		})
		addresses = append(addresses, address)
	}
	client := New(Config{Addresses: addresses, Credentials: credentials.ForCluster(cluster), FollowMap: true})
	t.Cleanup(client.Close)
	return client
}

func TestGroupIsRefusedOnceSilentSeedsAnswerForAnother(t *testing.T) {
	t.Parallel()
	var isStarted atomic.Bool
	client := startClientWithStaleSeed(t, &isStarted, 2, 1)
	_, state, err := client.QueryAll(t.Context(), nil)
	require.NoError(t, err)
	isStarted.Store(true)
	require.Eventually(t, func() bool { return client.CheckLinearizableState(&state, &state) != nil },
		5*requestTimeout, minRetryDelay)
	require.ErrorContains(t, client.CheckLinearizableState(&state, &state), "two metadata groups")
	quorumState := indexquery.State{Cluster: state.Cluster} // A quorum read has no witness.
	require.False(t, client.observeQuorumResponse(&quorumread.Response{State: quorumState}))
	_, _, err = client.QueryAll(t.Context(), nil)
	require.Error(t, err)
}

// Without the ID, the client cannot tell this from a list in which two of three members have been replaced.
func TestOnlyTheConfiguredIDAdmitsAGroupWhileMostSeedsAreSilent(t *testing.T) {
	t.Parallel()
	var isStarted atomic.Bool
	for _, client := range []*Client{
		startClientWithStaleSeed(t, &isStarted, 0, 1), // Exactly half of the entries are silent.
		startClientWithStaleSeed(t, &isStarted, 0, 2),
		startClientWithStaleSeed(t, &isStarted, 1, 2),
	} {
		_, _, err := client.QueryAll(t.Context(), nil)
		require.Error(t, err)
		require.Zero(t, client.GetState().Cluster)
	}
	_, state, err := startClientWithStaleSeed(t, &isStarted, 2, 2).QueryAll(t.Context(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 2, state.Cluster)
}

// The entry of a member from before a restore on new addresses fails sooner and more often than the one that answers.
func TestFailureOfAFormerMemberDoesNotHideWhyAGroupIsRejected(t *testing.T) {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	var hasAnswered atomic.Bool
	_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodRead.Handle(server, func(ctx context.Context, _ *wire.ReadRequest) (*wire.ReadResponse, error) {
			if hasAnswered.Swap(true) {
				<-ctx.Done() // The former member's failure is then the last one.
				return nil, ctx.Err()
			}
			return &wire.ReadResponse{State: indexquery.State{Cluster: 1, Witness: model.Witness{Group: 1}}}, nil
		})
		wire.MethodRaftProbe.Handle(server, func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) {
			return &wire.MemberReport{Group: 1, ID: 1}, nil
		})
	})
	client := New(Config{Addresses: []string{rpctest.ReserveAddress(t), address}, Credentials: credentials})
	defer client.Close()
	outcomes := make(chan readOutcome)
	client.startMemberRead(t.Context(), address, nil, func(outcome readOutcome) { go func() { outcomes <- outcome }() })
	require.ErrorContains(t, (<-outcomes).err, "PHOTOSTORE_CLUSTER_ID")

	ctx, cancel := context.WithTimeout(t.Context(), 2*maxHedgeDelay)
	defer cancel()
	_, _, err := client.QueryAll(ctx, nil)
	require.ErrorContains(t, err, "PHOTOSTORE_CLUSTER_ID")
	_, err = client.RefreshMap(ctx)
	require.ErrorContains(t, err, "PHOTOSTORE_CLUSTER_ID")
	_, err = client.RefreshState(ctx)
	require.ErrorContains(t, err, "PHOTOSTORE_CLUSTER_ID")
}

// The members of the replaced group are not fenced, as if they could not reach the restored one.
func TestGroupIsRefusedIfItsMemberHasANewerLineage(t *testing.T) {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	checkWithMember := func(report wire.MemberReport) error {
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodRaftProbe.Handle(server, func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) {
				return &report, nil
			})
		})
		client := New(Config{Addresses: []string{address}, Credentials: credentials})
		defer client.Close()
		// This opens the connection, which can outlast memberProbeTimeout on a busy host.
		require.NoError(t, client.CheckAddresses(t.Context()))
		return client.checkFirstState(&indexquery.State{
			Cluster: 1, Lineage: 5, Witness: model.Witness{Group: 1}, Members: []string{address},
		})
	}
	require.NoError(t, checkWithMember(wire.MemberReport{Group: 2, Cluster: 1, Lineage: 4}))
	require.NoError(t, checkWithMember(wire.MemberReport{Group: 2, Cluster: 2, Lineage: 6}))
	// A reply that is later than memberProbeTimeout counts as silence.
	require.Eventually(t, func() bool {
		err := checkWithMember(wire.MemberReport{Group: 2, Cluster: 1, Lineage: 6})
		return model.CodeOf(err) == model.CodeWrongCluster
	}, requestTimeout, memberProbeTimeout)
}

func TestFirstStateComesFromTheLeaderWithTheNewerMemberList(t *testing.T) {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	startLeader := func(membershipIndex uint64) *indexquery.State {
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodRaftProbe.Handle(server, func(context.Context, *wire.MemberReport) (*wire.MemberReport, error) {
				return &wire.MemberReport{Group: 1, IsLeader: true, MembershipIndex: membershipIndex}, nil
			})
		})
		return &indexquery.State{
			Cluster: 1, Witness: model.Witness{Group: 1}, Leader: address, Members: []string{address},
		}
	}
	rolledBack, current := startLeader(1), startLeader(20)
	client := New(Config{Addresses: []string{rolledBack.Leader, current.Leader}, Credentials: credentials})
	defer client.Close()
	require.ErrorContains(t, client.checkFirstState(rolledBack), "newer member list")
	require.NoError(t, client.checkFirstState(current))
}
