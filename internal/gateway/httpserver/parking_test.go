package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testParkDelay = 2 * time.Millisecond

func newParkingServer(t *testing.T) *Server {
	server := newServer(serveEcho)
	server.ParkDelay = testParkDelay
	server.parkedOnce.Do(server.createParkedSet)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return server
}

// waitUntilParked returns the only connection of server.
func waitUntilParked(t *testing.T, server *Server) (socket net.Conn) {
	require.Eventually(t, func() bool {
		for range server.connections.Range {
			return false
		}
		server.parked.mutex.Lock()
		defer server.parked.mutex.Unlock()
		for _, parked := range server.parked.sockets {
			socket = parked.socket
		}
		return socket != nil
	}, 30*time.Second, time.Millisecond)
	return socket
}

func connectTLSClient(t *testing.T, server *Server) *testClient {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: certified.TLS.Certificates})
	require.NoError(t, err)
	go server.Serve(listener)
	clientConfig := certified.Client().Transport.(*http.Transport).TLSClientConfig
	socket, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close(); socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
	return &testClient{t, socket, bufio.NewReader(socket)}
}

func TestParkedConnectionServesFurtherRequests(t *testing.T) {
	for _, connect := range []func(*testing.T, *Server) *testClient{connectClient, connectTLSClient} {
		server := newParkingServer(t)
		client := connect(t, server)
		for _, body := range []string{"first", "second", "third"} {
			require.Equal(t, body, client.sendRequest(formatRequest("PUT", "/", "", body)).body)
			waitUntilParked(t, server)
		}
	}
}

func TestRequestThatArrivesDuringParkingIsServed(t *testing.T) {
	server := newParkingServer(t)
	var clients sync.WaitGroup
	for range 16 {
		client := connectClient(t, server)
		clients.Go(func() {
			for index := range 100 {
				body := strconv.Itoa(index)
				assert.Equal(t, body, client.sendRequest(formatRequest("PUT", "/", "", body)).body)
				time.Sleep(testParkDelay * time.Duration(index) / 50)
			}
		})
	}
	clients.Wait()
}

func TestParkedConnectionEnds(t *testing.T) {
	for name, endConnection := range map[string]func(*Server, net.Conn){
		"at its idle timeout": func(server *Server, _ net.Conn) {
			server.parked.closeExpired(time.Now().Add(server.IdleTimeout))
		},
		"at shutdown":           func(server *Server, _ net.Conn) { server.Shutdown(context.Background()) },
		"when it is evicted":    func(_ *Server, socket net.Conn) { socket.Close() },
		"after its client ends": nil,
	} {
		t.Run(name, func(t *testing.T) {
			server := newParkingServer(t)
			client := connectClient(t, server)
			client.sendRequest(formatRequest("GET", "/", "", ""))
			socket := waitUntilParked(t, server)
			if endConnection == nil {
				require.NoError(t, client.socket.(*net.TCPConn).CloseWrite())
			} else {
				endConnection(server, socket)
			}
			client.requireClosed()
		})
	}
}

func TestIdleTimeoutClosesAParkedConnectionByItself(t *testing.T) {
	server := newParkingServer(t)
	server.IdleTimeout = 2 * testParkDelay
	client := connectClient(t, server)
	client.sendRequest(formatRequest("GET", "/", "", ""))
	client.requireClosed()
}
