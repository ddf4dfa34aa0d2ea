// Package rpctest starts clients and loopback servers for tests.
package rpctest

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
)

// NewCredentials returns credentials for a new random secret.
func NewCredentials(t testing.TB) *rpc.Credentials {
	t.Helper()
	credentials, err := rpc.NewCredentials(rpc.GenerateSecret())
	require.NoError(t, err)
	return credentials
}

// NewClient returns a client that is closed at the end of the test.
func NewClient(t testing.TB, credentials *rpc.Credentials) *rpc.Client {
	client := rpc.NewClient(credentials)
	t.Cleanup(client.Close)
	return client
}

// StartServer serves the methods that register adds, on a free port, until the end of the test.
func StartServer(
	t testing.TB, credentials *rpc.Credentials, register func(*rpc.Server),
) (server *rpc.Server, address string) {
	t.Helper()
	listener, err := net.Listen("tcp", ReserveAddress(t))
	require.NoError(t, err)
	return ServeListener(t, credentials, listener, register), listener.Addr().String()
}

// ServeListener is StartServer on a given listener.
func ServeListener(
	t testing.TB, credentials *rpc.Credentials, listener net.Listener, register func(*rpc.Server),
) *rpc.Server {
	server := rpc.NewServer(credentials, slog.New(slog.DiscardHandler))
	register(server)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		require.NoError(t, <-served)
	})
	return server
}
