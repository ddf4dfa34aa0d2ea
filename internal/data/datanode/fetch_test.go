package datanode

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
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

func TestFetchesInFlightAreBoundedByTheirBytes(t *testing.T) {
	const fetchSize, expectedCount = maxRequestedBytes / 4, 4
	var receivedCount atomic.Int32
	credentials := rpctest.NewCredentials(t)
	_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodFetchBlobs.HandleInline(server,
			func(_ *wire.FetchBlobsRequest, _ *buffer.Buffer, responder rpc.Responder[wire.FetchBlobsResponse]) {
				receivedCount.Add(1)
				responder.LowerPriority()
				responder.Respond(&wire.FetchBlobsResponse{},
					&rpc.Payload{Buffer: buffer.Wrap(make([]byte,
						fetchSize))}, nil)
			})
	})

	request := wire.FetchBlobsRequest{Blobs: []model.BlobRef{{Size: fetchSize}}}
	fetch := reconcile.Fetch{Address: address, Request: request}
	deliveredCount := 0
	peers{client: rpctest.NewClient(t, credentials)}.FetchAll(t.Context(), slices.Repeat([]reconcile.Fetch{fetch}, 10),
		func(outcome reconcile.FetchOutcome) {
			require.LessOrEqual(t, int(receivedCount.Load()), deliveredCount+expectedCount)
			deliveredCount++
			// On an overloaded machine, a ping can miss livenessTimeout.
			if !errors.Is(outcome.Err, errUnresponsiveSource) {
				require.NoError(t, outcome.Err)
				require.Equal(t, fetchSize, outcome.Payload.Len())
			}
		})
	require.Equal(t, 10, deliveredCount)
}
