package rpc

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
)

func TestWatchdogDropsAClientThatLeavesAnInlineResponseUnread(t *testing.T) {
	credentials, err := NewCredentials(GenerateSecret())
	require.NoError(t, err)
	server := NewServer(credentials, slog.New(slog.DiscardHandler))
	defer server.Close()
	method := Method[Empty, Empty]{Name: "test.inline"}
	method.HandleInline(server, func(_ *Empty, _ *buffer.Buffer, responder Responder[Empty]) {
		responder.RespondInline(&Empty{}, nil)
	})
	// A pipe has no buffer, so the response blocks the reading goroutine.
	clientEnd, serverEnd := net.Pipe()
	connection, ended := newServerConnection(server, serverEnd), make(chan struct{})
	go func() {
		defer close(ended)
		connection.run()
	}()
	frame, err := encodeFrame(kindRequest, method.Name, &Empty{}, nil)
	require.NoError(t, err)
	frame.setCallID(1)
	_, err = tls.Client(clientEnd, credentials.config).Write(frame.head.Bytes)
	require.NoError(t, err)

	require.Eventually(t, func() bool { return !connection.queue.isEmpty() }, time.Minute, time.Millisecond)
	for range maxStalledTicks + 1 {
		connection.checkLiveness()
	}
	<-ended
	require.False(t, connection.isBusy())
}
