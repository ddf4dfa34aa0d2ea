package rpc_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
)

var blockMethod = rpc.Method[rpc.Empty, rpc.Empty]{Name: "Block"}

// blockingServer serves echoMethod, and blockMethod, which waits for release.
type blockingServer struct {
	client           *rpc.Client
	server           *rpc.Server
	address          string
	entered, release chan struct{}
}

// startBlockingServer blocks on the connection's reading goroutine if isInline is set, which to
// the client looks like a frozen process.
func startBlockingServer(t *testing.T, isInline bool) *blockingServer {
	s := &blockingServer{entered: make(chan struct{}, 1), release: make(chan struct{})}
	block := func(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
		s.entered <- struct{}{}
		select {
		case <-s.release:
		case <-ctx.Done():
		}
		return nil, ctx.Err()
	}
	s.client, s.server, s.address = startPair(t, func(server *rpc.Server) {
		registerEcho(server)
		if !isInline {
			blockMethod.Handle(server, block)
			return
		}
		blockMethod.HandleInline(server,
			func(request *rpc.Empty, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
				response, err := block(responder.Context(), request)
				responder.Respond(response, nil, err)
			})
	})
	return s
}

// startBlockedCall returns once the handler runs.
func (s *blockingServer) startBlockedCall(ctx context.Context) <-chan error {
	outcome := make(chan error, 1)
	blockMethod.Start(ctx, s.client, s.address, &rpc.Empty{}, nil,
		func(_ *rpc.Empty, _ *buffer.Buffer, err error) { outcome <- err })
	<-s.entered
	return outcome
}

func (s *blockingServer) callEcho(ctx context.Context) error {
	_, err := echoMethod.Call(ctx, s.client, s.address, new(""))
	return err
}

func TestCancelledCallThatWasSentHasAnUnknownOutcome(t *testing.T) {
	s := startBlockingServer(t, false)
	ctx, cancel := context.WithCancel(t.Context())
	outcome := s.startBlockedCall(ctx)
	cancel()
	err := <-outcome
	require.Equal(t, model.CodeOutcomeUnknown, model.CodeOf(err))
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(s.callEcho(ctx)))

	close(s.release)
	require.NoError(t, s.callEcho(t.Context()), "the late response is discarded")
}

func TestClientReconnectsToARestartedServer(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	server, address := rpctest.StartServer(t, credentials, registerEcho)
	s := &blockingServer{client: rpctest.NewClient(t, credentials), address: address}
	require.NoError(t, s.callEcho(t.Context()))
	server.Close()
	require.Eventually(t, func() bool { return model.CodeOf(s.callEcho(t.Context())) == model.CodeUnavailable },
		time.Minute, time.Millisecond)

	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	server = rpc.NewServer(credentials, slog.New(slog.DiscardHandler))
	defer server.Close()
	registerEcho(server)
	go func() { _ = server.Serve(listener) }()
	require.Eventually(t, func() bool { return s.callEcho(t.Context()) == nil }, time.Minute, time.Millisecond)
}

func TestFrozenPeerPinsBoundedMemoryAndReleasesCancelledCalls(t *testing.T) {
	s := startBlockingServer(t, true)
	ctx, cancel := context.WithCancel(t.Context())
	s.startBlockedCall(ctx)
	const callCount = 64
	payload := buffer.Get(model.MaxBlobSize)
	outcomes := make(chan error, callCount)
	for range callCount {
		echoMethod.Start(ctx, s.client, s.address, new(""), payload,
			func(_ *string, _ *buffer.Buffer, err error) { outcomes <- err })
	}
	cancel()
	counts := map[model.Code]int{}
	for range callCount {
		counts[model.CodeOf(<-outcomes)]++
	}
	require.GreaterOrEqual(t, counts[model.CodeOverloaded], 24, "the queue holds 256 MiB")
	require.GreaterOrEqual(t, counts[model.CodeUnavailable], 24, "queued requests are withdrawn")
}

func TestSilentPeerFailsCallsWithoutADeadline(t *testing.T) {
	t.Parallel()
	s := startBlockingServer(t, true)
	require.Equal(t, model.CodeOutcomeUnknown, model.CodeOf(<-s.startBlockedCall(context.Background())))
	require.NoError(t, s.callEcho(t.Context()), "the next call has a new connection")
}

func TestPeerThatNeverCompletesTheHandshakeIsUnavailable(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = echoMethod.Call(context.Background(),
		rpctest.NewClient(t, rpctest.NewCredentials(t)), listener.Addr().String(), new(""))
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
}

func TestShutdownAnswersAcceptedCallsAndRefusesNewOnes(t *testing.T) {
	s := startBlockingServer(t, false)
	outcome := s.startBlockedCall(t.Context())
	go s.server.Shutdown(t.Context())
	require.Eventually(t, func() bool { return model.CodeOf(s.callEcho(t.Context())) == model.CodeUnavailable },
		time.Minute, time.Millisecond)
	close(s.release)
	require.NoError(t, <-outcome)
}

func TestOnlyHoldersOfATrustedSecretConnect(t *testing.T) {
	old, next := rpc.GenerateSecret(), rpc.GenerateSecret()
	const comment = "# The cluster secret. Keep this file private.\n"
	for name, c := range map[string]struct {
		server, client string
		isAccepted     bool
	}{
		"comments":                 {"# one\n" + old, comment + old, true},
		"only a comment in common": {comment + old, comment + next, false},
		"a mark and a comment":     {"\ufeff" + comment + old, "\ufeff" + comment + next, false},
		"a mark before the secret": {"\ufeff" + old, old, true},
		"other secret":             {old, next, false},
		"client trusts both":       {old, old + "\n" + next, true},
		"server has rotated":       {next + "\n" + old + "\n", old + "\n" + next, true},
		"client is not trusted":    {old, next + "\n" + old, false},
		"server is not trusted":    {next + "\n" + old, old, false},
		"white space is stripped":  {old, "\n " + old + "\r\n", true},
	} {
		t.Run(name, func(t *testing.T) {
			serverCredentials, err := rpc.NewCredentials(c.server)
			require.NoError(t, err)
			clientCredentials, err := rpc.NewCredentials(c.client)
			require.NoError(t, err)
			_, address := rpctest.StartServer(t, serverCredentials, registerEcho)
			_, err = echoMethod.Call(t.Context(), rpctest.NewClient(t, clientCredentials), address, new(""))
			require.Equal(t, c.isAccepted, err == nil, "error: %v", err)
		})
	}
	for _, secret := range []string{
		"", "\n", "password", comment, "; The cluster secret. Keep this file private.\n" + old, old + " # since May",
	} {
		_, err := rpc.NewCredentials(secret)
		require.Error(t, err)
	}
}
