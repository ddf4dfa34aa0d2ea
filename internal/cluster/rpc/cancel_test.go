package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
)

const serverQueueTime = 42 * time.Millisecond

var heldMethod = rpc.Method[rpc.Empty, rpc.Empty]{Name: "test.held"}

// heldCall is a call that the test answers. canceled is closed by its cancellation.
type heldCall struct {
	rpc.Responder[rpc.Empty]
	canceled chan struct{}
}

type holdingServer struct {
	address string
	calls   chan heldCall
}

func startHoldingServer(t *testing.T, credentials *rpc.Credentials) holdingServer {
	calls := make(chan heldCall, 1)
	_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		registerEcho(server)
		server.SetQueueTimeSource(func() time.Duration { return serverQueueTime })
		heldMethod.HandleInline(server, func(_ *rpc.Empty, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
			call := heldCall{responder, make(chan struct{})}
			responder.OnCancel(func() { close(call.canceled) })
			calls <- call
		})
	})
	return holdingServer{address, calls}
}

// startCall returns once the server holds the call.
func (s holdingServer) startCall(
	ctx context.Context, client *rpc.Client, method rpc.Method[rpc.Empty, rpc.Empty],
) (rpc.Call, heldCall, <-chan error) {
	results := make(chan error, 1)
	call := method.Start(ctx, client, s.address, &rpc.Empty{}, nil,
		func(_ *rpc.Empty, _ *buffer.Buffer, err error) { results <- err })
	return call, <-s.calls, results
}

func TestDeadlineCancellationAndQueueTimeTravelOnEveryRoute(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		credentials := rpctest.NewCredentials(t)
		server, client := startHoldingServer(t, credentials), rpctest.NewClient(t, credentials)
		if isRelayed {
			_, relayAddress := rpctest.StartServer(t, credentials, func(relay *rpc.Server) {
				relay.SetQueueTimeSource(func() time.Duration { return time.Minute })
				relay.ServeRelay(rpctest.NewClient(t, credentials), 1<<20)
			})
			client.SetRelay(server.address, relayAddress)
		}

		var queueTime time.Duration
		deadline := time.Now().Add(time.Hour)
		method := heldMethod.WithDeadline(deadline).WithQueueTimeResult(&queueTime)
		call, held, results := server.startCall(t.Context(), client, method)
		require.WithinDuration(t, deadline, held.GetDeadline(), time.Minute)
		require.False(t, held.IsCanceled())
		call.Cancel()
		<-held.canceled
		require.True(t, held.IsCanceled())
		held.Respond(nil, nil, model.Errorf(model.CodeOverloaded, "the call was canceled"))
		require.Equal(t, model.CodeOverloaded, model.CodeOf(<-results))
		require.Equal(t, serverQueueTime, queueTime)

		ctx, cancel := context.WithDeadline(t.Context(), deadline)
		_, held, results = server.startCall(ctx, client, heldMethod)
		require.WithinDuration(t, deadline, held.GetDeadline(), time.Minute)
		cancel()
		<-held.canceled
		require.ErrorIs(t, <-results, context.Canceled)

		_, held, _ = server.startCall(t.Context(), client, heldMethod)
		require.Zero(t, held.GetDeadline())
		client.Close()
		<-held.canceled
	}
}
