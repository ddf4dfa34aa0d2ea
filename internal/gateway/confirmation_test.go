package gateway

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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

func (s *testServer) drainUntilListenersClose(t *testing.T) {
	go s.drain()
	require.Eventually(t, func() bool {
		probe, err := net.Dial("tcp", s.address)
		return err != nil || probe.Close() != nil
	}, waitTimeout, pollInterval)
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

// Such a request gets only the rest of the drain's time.
func TestKnownBugReopenedListenerAdmitsANewUpload(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer)
	client := gateway.sendText(t, unconfirmedUploadHeader)
	require.Eventually(t, func() bool { return gateway.proxiedUploadCount.Load() == 1 }, waitTimeout, pollInterval)
	gateway.drainUntilListenersClose(t)
	_, err := io.WriteString(client, "ab")
	require.NoError(t, err)
	confirmation := readConfirmation(t, client)
	status, _ := readResponse(t, gateway.sendText(t, "PUT / HTTP/1.1\r\nHost: gateway\r\nContent-Length: 2\r\n\r\nab"))
	readResponse(t, gateway.sendText(t, confirmation))
	var violation error
	if status == http.StatusOK {
		violation = errors.New("the gateway admitted an upload after it had closed its listeners")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugAbandonedDeleteWaitsForItsConfirmation(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer)
	readConfirmation(t, gateway.sendText(t,
		"DELETE / HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n"+confirmUploadHeader+": 1\r\n\r\n"))
	time.Sleep(4 * scanInterval)
	var violation error
	if gateway.sockets.pendingUploadCount.Load() > 0 && gateway.sockets.countSockets() > 0 {
		violation = errors.New("the closed connection still counts towards the connection limit")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugDeleteWithALargeBodyIsNotConfirmed(t *testing.T) {
	runDelete := func(size int) error {
		body := strings.NewReader(strings.Repeat("a", size))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", body)
		return callAtRequestEnd(request, func() error { return errUnconfirmed })
	}
	require.ErrorIs(t, runDelete(maxIgnoredBodySize-1), errUnconfirmed)
	var violation error
	if runDelete(maxIgnoredBodySize+1) == nil {
		violation = errors.New("the request reaches the handler without a confirmation")
	}
	knownbug.ExpectFailure(t, violation)
}
