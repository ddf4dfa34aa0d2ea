package rpc

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// connectThroughPipe gives client a connection to server without a socket, which synctest requires.
func connectThroughPipe(client *Client, server *Server, address string) {
	clientEnd, serverEnd := net.Pipe()
	accepted := newServerConnection(server, serverEnd)
	server.startGoroutine(accepted, accepted.run)
	dialed := newClientConnection(client.ctx, address, nil)
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.connections[connectionKey{address, LaneSmall}] = dialed
	client.goroutines.Go(func() { dialed.moveFrames(clientEnd, client.credentials) })
}

func TestSlowHandlerIsNotMistakenForASilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials, err := NewCredentials(GenerateSecret())
		require.NoError(t, err)
		server, client := NewServer(credentials, slog.New(slog.DiscardHandler)), NewClient(credentials)
		defer server.Close()
		defer client.Close()
		method := Method[Empty, Empty]{Name: "test.slow"}
		method.Handle(server, func(context.Context, *Empty) (*Empty, error) {
			time.Sleep(20 * maxSilentTicks * watchdogInterval)
			return &Empty{}, nil
		})
		connectThroughPipe(client, server, "pipe")
		_, err = method.Call(t.Context(), client, "pipe", &Empty{})
		require.NoError(t, err)
	})
}
