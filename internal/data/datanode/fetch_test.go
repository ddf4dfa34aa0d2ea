package datanode

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/reconcile"
)

func TestFetchGivesUpAFrozenSourceAndAwaitsABusyOne(t *testing.T) {
	// The kernel accepts connections to a frozen process, which then reads and sends nothing.
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	credentials := rpctest.NewCredentials(t)
	_, busyAddress := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodFetchBlobs.Handle(server,
			func(context.Context, *wire.FetchBlobsRequest) (*wire.FetchBlobsResponse, error) {
				time.Sleep(2 * (livenessInterval + livenessTimeout))
				return nil, model.Errorf(model.CodeOverloaded, "no budget")
			})
	})

	failures := map[int]error{}
	fetches := []reconcile.Fetch{{Address: frozen.Addr().String()}, {Address: busyAddress}}
	peers{client: rpctest.NewClient(t, credentials)}.FetchAll(t.Context(), fetches,
		func(outcome reconcile.FetchOutcome) {
			failures[outcome.Index] = outcome.Err
		})
	require.ErrorIs(t, failures[0], errUnresponsiveSource)
	require.Equal(t, model.CodeOverloaded, model.CodeOf(failures[1]))
}
