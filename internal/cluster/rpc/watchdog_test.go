package rpc

import (
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sendPingHeader sends a ping that announces payloadSize bytes, and sends none of them. Nothing reads the
// server's answers, and a pipe has no buffer, so the server's first write blocks.
func sendPingHeader(t *testing.T, payloadSize uint32) *serverConnection {
	credentials, err := NewCredentials(GenerateSecret())
	require.NoError(t, err)
	server := NewServer(credentials, slog.New(slog.DiscardHandler))
	t.Cleanup(server.Close)
	server.SetReceiveBudget(MaxPayloadSize)
	clientEnd, serverEnd := net.Pipe()
	connection := newServerConnection(server, serverEnd)
	server.startGoroutine(connection, connection.run)

	header := [22]byte{0: 1, 1: byte(len(methodPing.Name)), 9: 1} // A request with call ID 1.
	binary.BigEndian.PutUint32(header[14:], payloadSize)
	config := credentials.identity.Load().clientConfig
	_, err = tls.Client(clientEnd, config).Write(slices.Concat(header[:], []byte(methodPing.Name)))
	require.NoError(t, err)
	synctest.Wait()
	return connection
}

func requireClosedAfterTicks(t *testing.T, connection *serverConnection, tickCount time.Duration) {
	time.Sleep((tickCount - 1) * watchdogInterval)
	require.NoError(t, connection.ctx.Err())
	time.Sleep(2 * watchdogInterval)
	synctest.Wait()
	require.Error(t, connection.ctx.Err())
	require.False(t, connection.isBusy())
}

func TestWatchdogDropsAClientThatLeavesAnInlineResponseUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := sendPingHeader(t, 0)
		require.True(t, connection.isBusy())
		requireClosedAfterTicks(t, connection, maxStalledTicks)
	})
}

func TestWatchdogDropsAClientThatStopsWithinABudgetedPayload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := sendPingHeader(t, MaxPayloadSize)
		require.True(t, connection.stream.HoldsReceiveBudget())
		requireClosedAfterTicks(t, connection, maxSilentTicks)
	})
}
