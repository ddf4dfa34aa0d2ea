package gateway

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/test/knownbug"
)

const unconfirmedUploadHeader = "PUT / HTTP/1.1\r\nHost: gateway\r\nContent-Length: 2\r\nConnection: close\r\n" +
	confirmUploadHeader + ": 1\r\n\r\n"

func (s *testServer) sendUnconfirmedUpload(t *testing.T) string {
	return readConfirmation(t, s.sendText(t, unconfirmedUploadHeader+"ab"))
}

// readConfirmation reads a redirect, closes client as nginx does, and returns the text of the confirmation.
func readConfirmation(t *testing.T, client net.Conn) string {
	defer client.Close()
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return "PUT " + confirmationPath + " HTTP/1.1\r\nHost: gateway\r\n" +
		tokenHeader + ": " + response.Header.Get(tokenHeader) + "\r\n\r\n"
}

func TestConfirmationReplacesTheConnectionOfItsUpload(t *testing.T) {
	requesters, release := make(chan *requester), make(chan struct{})
	gateway := startServer(t, Config{MaxRequests: 1}, func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		requesters <- request.Context().Value(socketKey{}).(*clientSocket).requester
		<-release
	})
	defer close(release)
	// An upload that waits for its confirmation holds no slot.
	for _, confirmation := range []string{gateway.sendUnconfirmedUpload(t), gateway.sendUnconfirmedUpload(t)} {
		second := gateway.sendText(t, confirmation)
		client := <-requesters
		require.NotErrorIs(t, client.CheckConnected(), errClientGone)
		status, _ := readResponse(t, gateway.sendText(t, confirmation))
		require.Equal(t, http.StatusServiceUnavailable, status, "a token is valid once")
		require.NoError(t, second.Close())
		require.Eventually(t, func() bool { return errors.Is(client.CheckConnected(), errClientGone) },
			waitTimeout, pollInterval)
	}
}

func TestBodyDoesNotEndWithoutItsConfirmation(t *testing.T) {
	readErrors := make(chan error, 2)
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		for range 2 {
			_, err := io.Copy(io.Discard, request.Body)
			readErrors <- err
		}
	}, func(s *server) { s.confirmationTimeout = time.Millisecond })
	confirmation := gateway.sendUnconfirmedUpload(t)
	require.ErrorIs(t, <-readErrors, errUnconfirmed)
	require.ErrorIs(t, <-readErrors, errUnconfirmed)
	status, _ := readResponse(t, gateway.sendText(t, confirmation))
	require.Equal(t, http.StatusServiceUnavailable, status)
}

func TestConfirmationPassesAFullSocketTable(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer)
	confirmation := gateway.sendUnconfirmedUpload(t)
	// Without scans, no eviction makes room.
	gateway.sockets.scanMutex.Lock()
	defer gateway.sockets.scanMutex.Unlock()
	defer gateway.fillSocketTable(t)()
	status, body := readResponse(t, gateway.sendText(t, unconfirmedUploadHeader+"ab"))
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Equal(t, slowDownResponse, body)
	status, _ = readResponse(t, gateway.sendText(t, confirmation))
	require.Equal(t, http.StatusOK, status)
}

func TestResponsesToNginxWritesWaitForTheFIN(t *testing.T) {
	corkedCounts := make(chan int, 1)
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		serveTransfer(writer, request)
		table, corkedCount := request.Context().Value(socketKey{}).(*clientSocket).table, 0
		table.mutex.Lock()
		defer table.mutex.Unlock()
		for socket := range table.sockets {
			value, err := unix.GetsockoptInt(socket.descriptor, unix.IPPROTO_TCP, unix.TCP_CORK)
			assert.NoError(t, err)
			corkedCount += value
		}
		corkedCounts <- corkedCount
	})
	status, _ := readResponse(t, gateway.sendText(t, gateway.sendUnconfirmedUpload(t)))
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, 2, <-corkedCounts)
}

func TestPendingConfirmationKeepsTheListenersOpen(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer)
	first := gateway.sendUnconfirmedUpload(t)
	go gateway.drain()
	time.Sleep(2 * pauseAttemptTimeout)
	for _, confirmation := range []string{gateway.sendUnconfirmedUpload(t), first} {
		status, _ := readResponse(t, gateway.sendText(t, confirmation))
		require.Equal(t, http.StatusOK, status)
	}
}

func (s *testServer) drainUntilListenersClose(t *testing.T) {
	go s.drain()
	require.Eventually(t, func() bool {
		probe, err := net.Dial("tcp", s.address)
		return err != nil || probe.Close() != nil
	}, waitTimeout, pollInterval)
}

// drainDuringUpload returns when the listeners have closed. client has sent only the header of an upload.
func drainDuringUpload(t *testing.T, options ...func(*server)) (_ *testServer, client net.Conn, _ <-chan error) {
	entered, readErrors := make(chan struct{}), make(chan error, 1)
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		close(entered)
		_, err := io.Copy(io.Discard, request.Body)
		readErrors <- err
	}, options...)
	client = gateway.sendText(t, unconfirmedUploadHeader)
	<-entered
	gateway.drainUntilListenersClose(t)
	return gateway, client, readErrors
}

// nginx may have held the header of such an upload after its client had left.
func TestUploadThatOutlastsTheListenersIsConfirmed(t *testing.T) {
	_, client, readErrors := drainDuringUpload(t, func(s *server) { s.confirmationTimeout = time.Millisecond })
	_, err := io.WriteString(client, "ab")
	require.NoError(t, err)
	require.ErrorIs(t, <-readErrors, errUnconfirmed)
}

func TestDrainingGatewayReopensItsListenersForAConfirmation(t *testing.T) {
	gateway, client, readErrors := drainDuringUpload(t)
	time.Sleep(idleDrainDelay + 2*scanInterval)
	_, err := io.WriteString(client, "ab")
	require.NoError(t, err)
	status, _ := readResponse(t, gateway.sendText(t, readConfirmation(t, client)))
	require.Equal(t, http.StatusOK, status)
	require.NoError(t, <-readErrors)
}

func TestDrainingGatewayRefusesAnUploadIfItsPortIsTaken(t *testing.T) {
	gateway, client, readErrors := drainDuringUpload(t)
	var successor net.Listener
	require.Eventually(t, func() bool {
		var err error
		successor, err = net.Listen("tcp", gateway.address)
		return err == nil
	}, waitTimeout, pollInterval)
	defer successor.Close()
	_, err := io.WriteString(client, "ab")
	require.NoError(t, err)
	require.ErrorContains(t, <-readErrors, "the gateway is stopping")
}

// reopenDrainingGateway returns a gateway whose listeners have reopened, and the confirmation that closes them.
func reopenDrainingGateway(t *testing.T) (_ *testServer, confirmation string) {
	gateway := startServer(t, Config{}, serveTransfer)
	client := gateway.sendText(t, unconfirmedUploadHeader)
	require.Eventually(t, func() bool { return gateway.proxiedUploadCount.Load() == 1 }, waitTimeout, pollInterval)
	gateway.drainUntilListenersClose(t)
	_, err := io.WriteString(client, "ab")
	require.NoError(t, err)
	return gateway, readConfirmation(t, client)
}

func TestReopenedListenerClosesAReadWithoutAResponse(t *testing.T) {
	gateway, confirmation := reopenDrainingGateway(t)
	response, err := io.ReadAll(gateway.sendText(t, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n"))
	require.NoError(t, err)
	require.Empty(t, string(response))
	status, _ := readResponse(t, gateway.sendText(t, confirmation))
	require.Equal(t, http.StatusOK, status)
}

// Such an upload gets only the rest of drainTimeout, and nginx cannot resend it.
func TestKnownBugReopenedListenerAdmitsNoUpload(t *testing.T) {
	gateway, confirmation := reopenDrainingGateway(t)
	var violation error
	if status, _ := readResponse(t, gateway.sendText(t, gateway.sendUnconfirmedUpload(t))); status == http.StatusOK {
		violation = errors.New("the gateway admitted an upload after drainTimeout had started")
	}
	status, _ := readResponse(t, gateway.sendText(t, confirmation))
	require.Equal(t, http.StatusOK, status)
	knownbug.ExpectFailure(t, violation)
}

// Without a pending confirmation, such a request waits in the backlog until a connection ends.
func TestKnownBugRequestOverTheConnectionLimitWaitsDuringAConfirmation(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer)
	confirmation := gateway.sendUnconfirmedUpload(t)
	gateway.sockets.scanMutex.Lock()
	defer gateway.sockets.scanMutex.Unlock()
	defer gateway.fillSocketTable(t)()
	client := gateway.sendText(t, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
	status, _ := readResponse(t, gateway.sendText(t, confirmation))
	require.Equal(t, http.StatusOK, status)
	var violation error
	if _, body := readResponse(t, client); body == slowDownResponse {
		violation = errors.New("the request got SlowDown instead of the connection that the upload freed")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestClosedConnectionAwaitsNoConfirmation(t *testing.T) {
	readErrors := make(chan error, 1)
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(socketKey{}).(*clientSocket)
		assert.Eventually(t, func() bool { return socket.checkConnected() != nil }, waitTimeout, pollInterval)
		_, err := io.Copy(io.Discard, request.Body)
		readErrors <- err
	})
	client := gateway.sendText(t, unconfirmedUploadHeader+"ab")
	require.NoError(t, client.(*net.TCPConn).CloseWrite())
	response, err := io.ReadAll(client)
	require.NoError(t, err)
	require.NotContains(t, string(response), tokenHeader)
	require.ErrorIs(t, <-readErrors, errUnconfirmed)
}

func TestProxiedDeleteOrCopyWithALargeBodyIsRefused(t *testing.T) {
	gateway := startServer(t, Config{}, func(http.ResponseWriter, *http.Request) {})
	for _, start := range []string{"DELETE / HTTP/1.1\r\n", "PUT / HTTP/1.1\r\nX-Amz-Copy-Source: a/b\r\n"} {
		header := start + "Host: gateway\r\nContent-Length: 5000\r\n" + confirmUploadHeader + ": 1\r\n\r\n"
		status, body := readResponse(t, gateway.sendText(t, header+strings.Repeat("x", 5000)))
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, body, "MaxMessageLengthExceeded")
	}
}
