package rpc_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
)

// cutListener discards the bytes of the connections that it accepts while isCut is set.
type cutListener struct {
	net.Listener
	isCut atomic.Bool
}

func (l *cutListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !l.isCut.Load() {
			return connection, err
		}
		go func() {
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}()
	}
}

const relayLimitBytes = 1 << 20

// startCutPeer returns a client that cannot reach the peer at address, and has a relay that can.
func startCutPeer(t *testing.T) (client *rpc.Client, address string, listener *cutListener) {
	credentials := rpctest.NewCredentials(t)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, address = &cutListener{Listener: inner}, inner.Addr().String()
	rpctest.ServeListener(t, credentials, listener, registerEcho)

	relayClient := rpctest.NewClient(t, credentials)
	_, relayAddress := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		server.ServeRelay(relayClient, relayLimitBytes)
	})
	// The relay's connections, for calls and for pings, exist before the cut.
	for _, lane := range []rpc.Lane{rpc.LaneSmall, rpc.LaneRouteCheck} {
		_, err = echoMethod.WithLane(lane).Call(t.Context(), relayClient, address, new(""))
		require.NoError(t, err)
	}
	listener.isCut.Store(true)

	client = rpctest.NewClient(t, credentials)
	client.UseRelays(func(string) []string { return []string{"127.0.0.1:0", relayAddress} })
	return client, address, listener
}

func waitForRelayCount(t *testing.T, client *rpc.Client, address string, expected int) {
	require.Eventually(t, func() bool {
		client.CheckRoute(address)
		return client.CountRelayedPeers() == expected
	}, time.Minute, 10*time.Millisecond)
}

func TestCallsTakeARelayWhileThePeerIsCutOff(t *testing.T) {
	t.Parallel()
	client, address, listener := startCutPeer(t)
	outcomes := make(chan error, 1)
	echoMethod.Start(context.Background(), client, address, new(""), nil,
		func(_ *string, _ *buffer.Buffer, err error) { outcomes <- err })
	waitForRelayCount(t, client, address, 1)
	require.ErrorIs(t, <-outcomes, rpc.ErrRerouted)

	response, payload, err := echoMethod.CallWithPayload(t.Context(),
		client, address, new("text"), buffer.Wrap([]byte("payload")))
	require.NoError(t, err)
	require.Equal(t, "text", *response)
	require.Equal(t, "payload", string(payload.Bytes))
	_, err = blockMethod.Call(t.Context(), client, address, &rpc.Empty{})
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.ErrorContains(t, err, "does not serve the method")

	listener.isCut.Store(false)
	waitForRelayCount(t, client, address, 0)
}

func TestRelayRefusesARequestBeyondItsBudget(t *testing.T) {
	t.Parallel()
	client, address, _ := startCutPeer(t)
	waitForRelayCount(t, client, address, 1)
	_, _, err := echoMethod.CallWithPayload(t.Context(), client,
		address, new(""), buffer.Wrap(make([]byte, relayLimitBytes+1)))
	require.Equal(t, model.CodeOverloaded, model.CodeOf(err))
	for range 4 {
		_, _, err = echoMethod.CallWithPayload(t.Context(), client, address,
			new(""), buffer.Wrap(make([]byte, relayLimitBytes/2)))
		require.NoError(t, err)
	}
}

func TestWithdrawEndsOnlyACallThatWasNotSent(t *testing.T) {
	s := startBlockingServer(t, true)
	sent := s.startBlockedCall(t.Context())
	const callCount = 16
	payload, outcomes := buffer.Get(model.MaxBlobSize), make(chan error, callCount)
	var last rpc.Call
	for range callCount {
		last = echoMethod.Start(t.Context(), s.client, s.address, new(""), payload,
			func(_ *string, _ *buffer.Buffer, err error) { outcomes <- err })
	}
	last.Cancel()
	require.ErrorIs(t, <-outcomes, rpc.ErrWithdrawn)
	close(s.release)
	require.NoError(t, <-sent)
	for range callCount - 1 {
		require.NoError(t, <-outcomes)
	}
}
