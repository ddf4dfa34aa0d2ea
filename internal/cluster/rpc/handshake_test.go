package rpc

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestHandshakeQueueServesTheNewestWaiterAndForgetsCancelledOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, order := &handshakeQueue{}, make(chan int, 3)
		cancelledCtx, cancel := context.WithCancel(t.Context())
		for index, ctx := range []context.Context{t.Context(), t.Context(), cancelledCtx} {
			go func() {
				if queue.acquireSlot(ctx) == nil {
					order <- index
				}
			}()
			synctest.Wait()
		}
		cancel()
		for _, expected := range []int{1, 0} {
			synctest.Wait()
			require.Empty(t, order)
			queue.releaseSlot()
			require.Equal(t, expected, <-order)
		}
		queue.releaseSlot()
		require.Equal(t, 1, queue.freeSlotCount)
	})
}

// busyServer has no free slot for a handshake until the test releases one.
type busyServer struct {
	*Server
	address        string
	signatureCount atomic.Int64
}

func startBusyServer(t *testing.T) *busyServer {
	credentials, err := NewCredentials(GenerateSecret())
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &busyServer{Server: NewServer(credentials, slog.New(slog.DiscardHandler)), address: listener.Addr().String()}
	config := credentials.identity.Load().serverConfig
	certificate := config.Certificates[0]
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		s.signatureCount.Add(1)
		return &certificate, nil
	}
	s.handshakes.freeSlotCount = 0
	t.Cleanup(s.Close)
	go func() { _ = s.Serve(listener) }()
	return s
}

func (s *busyServer) waitForQueue(t *testing.T, waiterCount, freeSlotCount int) {
	require.Eventually(t, func() bool {
		s.handshakes.mutex.Lock()
		defer s.handshakes.mutex.Unlock()
		return s.handshakes.waiters.Len() == waiterCount && s.handshakes.freeSlotCount == freeSlotCount
	}, time.Minute, time.Millisecond)
}

func (s *busyServer) waitUntilPingSucceeds(t *testing.T, credentials *Credentials) {
	client := NewClient(credentials)
	defer client.Close()
	require.Eventually(t, func() bool {
		_, err := methodPing.Call(t.Context(), client, s.address, &Empty{})
		return err == nil
	}, time.Minute, time.Millisecond)
}

// sendHello starts a handshake that does not continue after the server's answer.
func (s *busyServer) sendHello(t *testing.T) net.Conn {
	connection, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetReadDeadline(time.Unix(1, 0)))
	require.Error(t, tls.Client(connection, s.credentials.identity.Load().clientConfig).Handshake())
	return connection
}

func TestClientWithPrioritySkipsTheHandshakeQueue(t *testing.T) {
	s := startBusyServer(t)
	s.sendHello(t)
	s.waitForQueue(t, 1, 0)
	s.waitUntilPingSucceeds(t, s.credentials.WithPriority())
}

func TestServerComputesNoAbandonedHandshake(t *testing.T) {
	s := startBusyServer(t)
	const clientCount = 20
	for range clientCount {
		require.NoError(t, s.sendHello(t).Close())
	}
	s.waitForQueue(t, clientCount, 0)
	for _, connection := range s.listConnections() {
		require.Eventually(t, connection.stream.IsClosedByPeer, time.Minute, time.Millisecond)
	}
	s.handshakes.releaseSlot()
	s.waitForQueue(t, 0, 1)
	require.Zero(t, s.signatureCount.Load())
	s.waitUntilPingSucceeds(t, s.credentials)
	require.NotZero(t, s.signatureCount.Load())
}

func TestClientThatStopsWithinItsHandshakeHoldsNoSlot(t *testing.T) {
	s := startBusyServer(t)
	s.sendHello(t)
	s.waitForQueue(t, 1, 0)
	s.handshakes.releaseSlot()
	s.waitForQueue(t, 0, 1)
	require.Len(t, s.listConnections(), 1)
}

func TestHandshakeTimeoutGrowsWhileCallsStillFailInTime(t *testing.T) {
	timeoutCount := 0
	for _, limits := range [][2]int{{5, 5}, {10, 20}, {20, 40}, {20, 40}} {
		connection := newClientConnection(t.Context(), "silent", new(atomic.Int64))
		connection.handshake = newHandshakeTimer(timeoutCount)
		tickCount := 0
		for ; connection.closeCause == nil; tickCount += maxSilentTicks {
			var failure error
			client := &Client{connections: map[connectionKey]*clientConnection{{"silent", LaneSmall}: connection}}
			_, err := client.sendDirectly(t.Context(), target{address: "silent", method: "test"}, &Empty{}, nil,
				func(result outcome) { failure = result.err })
			require.NoError(t, err)
			for range maxSilentTicks {
				connection.checkLiveness()
			}
			require.Equal(t, model.CodeUnavailable, model.CodeOf(failure))
		}
		require.GreaterOrEqual(t, tickCount, limits[0])
		require.LessOrEqual(t, tickCount, limits[1])
		require.False(t, connection.tickClosed(), "the successor needs the count")
		timeoutCount = connection.getHandshakeTimeoutCount()
	}
}
