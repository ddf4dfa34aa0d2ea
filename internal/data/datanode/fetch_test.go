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

// newFetchStarter returns a function that returns each of fetches in turn, and then nil.
func newFetchStarter(fetches []reconcile.Fetch) func() *reconcile.Fetch {
	return func() (next *reconcile.Fetch) {
		if len(fetches) > 0 {
			next, fetches = &fetches[0], fetches[1:]
		}
		return next
	}
}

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

	failures := map[string]error{}
	fetches := []reconcile.Fetch{{Address: frozen.Addr().String()}, {Address: busyAddress}}
	peers{client: rpctest.NewClient(t, credentials)}.FetchAll(t.Context(), newFetchStarter(fetches),
		func(outcome reconcile.FetchOutcome) {
			failures[outcome.Fetch.Address] = outcome.Err
		})
	require.ErrorIs(t, failures[frozen.Addr().String()], errUnresponsiveSource)
	require.Equal(t, model.CodeOverloaded, model.CodeOf(failures[busyAddress]))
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
	fetches := slices.Repeat([]reconcile.Fetch{{Address: address, Request: request}}, 10)
	deliveredCount := 0
	peers{client: rpctest.NewClient(t, credentials)}.FetchAll(t.Context(), newFetchStarter(fetches),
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
