package metaclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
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
				return &wire.MemberReport{Group: group}, nil
			})
		})
		return address
	}
	queryGroup := func(addresses ...string) error {
		client := New(Config{Addresses: addresses, Credentials: credentials})
		defer client.Close()
		_, _, err := client.QueryAll(t.Context(), nil)
		return err
	}
	require.NoError(t, queryGroup(startMember(1), startMember(1), startMember(0), rpctest.ReserveAddress(t)))
	require.ErrorContains(t, queryGroup(startMember(1), startMember(1), startMember(2)), "two metadata groups")
}
