package gateway

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/gateway/proxy"
)

const (
	uploadFields = "PUT / HTTP/1.1\r\nHost: gateway\r\nContent-Length: 2\r\n" +
		proxy.ConfirmUploadHeader + ": 1\r\n"
	keptUploadHeader        = uploadFields + "\r\n"
	unconfirmedUploadHeader = uploadFields + "Connection: close\r\n\r\n"
)

func writeText(t *testing.T, client net.Conn, text string) {
	_, err := io.WriteString(client, text)
	require.NoError(t, err)
}

// confirmTwice returns the status of the write.
func confirmTwice(t *testing.T, client net.Conn, confirmation string) (status int) {
	writeText(t, client, confirmation)
	writeText(t, client, readRedirect(t, client))
	status, _ = readResponse(t, client)
	return status
}

func (s *testServer) sendUnconfirmedUpload(t *testing.T) string {
	return readConfirmation(t, s.sendText(t, unconfirmedUploadHeader+"ab"))
}

// readConfirmation reads a redirect, closes client as nginx does, and returns the text of the confirmation.
func readConfirmation(t *testing.T, client net.Conn) string {
	defer client.Close()
	return readRedirect(t, client)
}

// readRedirect returns the text of the confirmation.
func readRedirect(t *testing.T, client net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NotEmpty(t, response.Header.Get(proxy.TokenHeader))
	return "PUT " + proxy.ConfirmationPath + " HTTP/1.1\r\nHost: gateway\r\n" +
		proxy.TokenHeader + ": " + response.Header.Get(proxy.TokenHeader) + "\r\n\r\n"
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
	}, func(s *server) { s.confirmations.Timeout = time.Millisecond })
	confirmation := gateway.sendUnconfirmedUpload(t)
	require.ErrorContains(t, <-readErrors, "did not confirm")
	require.ErrorContains(t, <-readErrors, "did not confirm")
	status, _ := readResponse(t, gateway.sendText(t, confirmation))
	require.Equal(t, http.StatusServiceUnavailable, status)
}

// The request over the limit waits in the backlog, and the confirmations need no connection of their own.
func TestRequestOverTheConnectionLimitWaitsDuringAConfirmation(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer)
	upload := gateway.sendText(t, keptUploadHeader+"ab")
	confirmation := readRedirect(t, upload)
	// Without scans, no eviction makes room.
	gateway.sockets.scanMutex.Lock()
	defer gateway.sockets.scanMutex.Unlock()
	emptySocketTable := sync.OnceFunc(gateway.fillSocketTable(t))
	defer emptySocketTable()
	client := gateway.sendText(t, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
	require.Equal(t, http.StatusOK, confirmTwice(t, upload, confirmation))
	emptySocketTable()
	status, _ := readResponse(t, client)
	require.Equal(t, http.StatusOK, status)
}

func TestReusedConnectionConfirmsTwiceAndStaysOpen(t *testing.T) {
	var endedCount atomic.Int32
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			endedCount.Add(1)
		}
	}, func(s *server) { s.confirmations.Timeout = waitTimeout })
	client := gateway.sendText(t, "")
	for count := range int32(3) {
		writeText(t, client, keptUploadHeader+"ab")
		writeText(t, client, readRedirect(t, client))
		confirmation := readRedirect(t, client)
		require.Equal(t, count, endedCount.Load(), "nginx sends the first confirmation before it checks its client")
		writeText(t, client, confirmation)
		status, _ := readResponse(t, client)
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, count+1, endedCount.Load())
	}
}

func TestConfirmationOnAnotherReusedConnectionIsRepeated(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer)
	reused := gateway.sendText(t, formatRequest("GET", "/", 0))
	readResponse(t, reused)
	writeText(t, reused, readConfirmation(t, gateway.sendText(t, keptUploadHeader+"ab")))
	status, _ := readResponse(t, gateway.sendText(t, readConfirmation(t, reused)))
	require.Equal(t, http.StatusOK, status)
}

func TestOtherRequestConfirmsNothing(t *testing.T) {
	for _, text := range []string{
		formatRequest("GET", "/", 0),
		"PUT /-/confirm HTTP/1.1\r\nHost: gateway\r\n" + proxy.TokenHeader + ": other\r\n\r\n",
		"PUT /-/confirm HTTP/1.1\r\nField: " + strings.Repeat("a", 20_000),
	} {
		gateway := startServer(t, Config{}, serveTransfer)
		client := gateway.sendText(t, keptUploadHeader+"ab")
		confirmation := readRedirect(t, client)
		writeText(t, client, text+text)
		response, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Empty(t, string(response))
		status, _ := readResponse(t, gateway.sendText(t, confirmation))
		require.Equal(t, http.StatusOK, status, "the write was still waiting")
	}
}

// A stalled link can deliver the last confirmation long after nginx has sent it, and before the close behind it.
func TestWaitForAConfirmationCountsAsDelay(t *testing.T) {
	delayStarts := make(chan time.Time, 1)
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		serveTransfer(writer, request)
		delayStarts <- request.Context().Value(socketKey{}).(*clientSocket).requester.GetTiming().DelayStart
	})
	client := gateway.sendText(t, keptUploadHeader+"ab")
	writeText(t, client, readRedirect(t, client))
	confirmation, redirectedAt := readRedirect(t, client), time.Now()
	time.Sleep(4 * scanInterval)
	writeText(t, client, confirmation)
	require.Less(t, (<-delayStarts).Sub(redirectedAt), scanInterval)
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

func TestStoppingGatewayIsNotSelected(t *testing.T) {
	gateway := startServer(t, Config{}, serveTransfer, func(s *server) {
		s.health.isVirtualHost = func(string) bool { return false }
	})
	selection := "GET /-/ready HTTP/1.1\r\nHost: gateway\r\n" + proxy.SelectionHeader + ": 1\r\n\r\n"
	client := gateway.sendText(t, selection)
	status, _ := readResponse(t, client)
	require.Equal(t, http.StatusNoContent, status)
	gateway.isDraining.Store(true)
	writeText(t, client, selection)
	status, _ = readResponse(t, client)
	require.Equal(t, http.StatusServiceUnavailable, status)
}

func TestUnreadyGatewayTakesOnlyRequestsThatHaveNoAlternative(t *testing.T) {
	gateway := startServer(t, Config{}, func(http.ResponseWriter, *http.Request) {}, func(s *server) {
		s.health.isVirtualHost = func(string) bool { return false }
		s.health.checkReadiness = func() error { return io.ErrClosedPipe }
	})
	require.False(t, gateway.health.refreshReadiness())
	for header, expected := range map[string]int{
		"GET /-/ready HTTP/1.1\r\nHost: gateway\r\n" + proxy.SelectionHeader + ": 1\r\n": http.StatusNoContent,
		"GET /photos/key HTTP/1.1\r\nHost: gateway\r\n":                                  http.StatusOK,
	} {
		client := gateway.sendText(t, header+proxy.ReadinessHeader+": 1\r\nConnection: close\r\n\r\n")
		response, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Empty(t, response)
		status, _ := readResponse(t, gateway.sendText(t, header+"\r\n"))
		require.Equal(t, expected, status)
	}
}

// drainDuringUpload returns when the drain delay has passed. client has sent only the header of an upload.
func drainDuringUpload(t *testing.T, options ...func(*server)) (_ *testServer, client net.Conn, _ <-chan error) {
	entered, readErrors := make(chan struct{}), make(chan error, 1)
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		close(entered)
		_, err := io.Copy(io.Discard, request.Body)
		readErrors <- err
	}, options...)
	client = gateway.sendText(t, keptUploadHeader)
	<-entered
	go gateway.drain()
	require.Eventually(t, gateway.servesOnlyNginxWrites.Load, waitTimeout, pollInterval)
	return gateway, client, readErrors
}

// nginx may have held the header of such an upload after its client had left.
func TestUploadThatOutlastsTheDrainDelayNeedsAConfirmation(t *testing.T) {
	_, client, readErrors := drainDuringUpload(t, func(s *server) { s.confirmations.Timeout = time.Millisecond })
	writeText(t, client, "ab")
	require.ErrorContains(t, <-readErrors, "did not confirm")
}

// nginx confirms on a new connection after a reload.
func TestDrainingGatewayListensUntilItsLastConfirmation(t *testing.T) {
	for name, isReloaded := range map[string]bool{"same connection": false, "new connection": true} {
		t.Run(name, func(t *testing.T) {
			gateway, client, readErrors := drainDuringUpload(t)
			writeText(t, client, "ab")
			var status int
			if isReloaded {
				confirmation := readRedirect(t, client)
				require.NoError(t, client.Close())
				status, _ = readResponse(t, gateway.sendText(t, confirmation))
			} else {
				status = confirmTwice(t, client, readRedirect(t, client))
			}
			require.Equal(t, http.StatusOK, status)
			require.NoError(t, <-readErrors)
			startedAt := time.Now()
			gateway.drain()
			require.Less(t, time.Since(startedAt), drainTimeout)
			for _, listener := range gateway.listeners {
				require.ErrorIs(t, listener.Close(), net.ErrClosed)
			}
		})
	}
}

func TestClosedConnectionAwaitsNoConfirmation(t *testing.T) {
	readErrors := make(chan error, 1)
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(socketKey{}).(*clientSocket)
		assert.Eventually(t, func() bool { return socket.CheckConnected() != nil }, waitTimeout, pollInterval)
		_, err := io.Copy(io.Discard, request.Body)
		readErrors <- err
	})
	client := gateway.sendText(t, unconfirmedUploadHeader+"ab")
	require.NoError(t, client.(*net.TCPConn).CloseWrite())
	response, err := io.ReadAll(client)
	require.NoError(t, err)
	require.NotContains(t, string(response), proxy.TokenHeader)
	require.ErrorContains(t, <-readErrors, "did not confirm")
}

func TestProxiedDeleteOrCopyWithALargeBodyIsRefused(t *testing.T) {
	gateway := startServer(t, Config{}, func(http.ResponseWriter, *http.Request) {})
	for _, start := range []string{"DELETE / HTTP/1.1\r\n", "PUT / HTTP/1.1\r\nX-Amz-Copy-Source: a/b\r\n"} {
		header := start + "Host: gateway\r\nContent-Length: 5000\r\n" + proxy.ConfirmUploadHeader + ": 1\r\n\r\n"
		status, body := readResponse(t, gateway.sendText(t, header+strings.Repeat("x", 5000)))
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, body, "MaxMessageLengthExceeded")
	}
}

func TestWriteOfAPausedProxyWaitsForALateClose(t *testing.T) {
	bodyEndTimes := make(chan time.Time, 1)
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		serveTransfer(writer, request)
		bodyEndTimes <- time.Now()
	})
	for _, suffix := range []string{"\r\n", "Content-Length: 2\r\n\r\nab"} {
		sentAt := time.Now()
		status, _ := readResponse(t,
			gateway.sendText(t, "PUT / HTTP/1.1\r\nHost: gateway\r\n"+proxy.PausedHeader+": 1\r\n"+suffix))
		require.Equal(t, http.StatusOK, status)
		require.GreaterOrEqual(t, (<-bodyEndTimes).Sub(sentAt), proxy.CloseWaitTime)
	}
}

func TestOverloadedGatewayRedirectsItsRefusalOfAStreamedUpload(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	gateway := startServer(t, Config{MaxRequests: 1}, func(http.ResponseWriter, *http.Request) {
		close(entered)
		<-release
	})
	defer close(release)
	gateway.sendText(t, formatRequest("DELETE", "/", 0))
	<-entered
	upload := gateway.sendText(t, strings.Replace(keptUploadHeader, ": 1\r", ": "+proxy.StreamedBody+"\r", 1))
	status, body := readResponse(t, gateway.sendText(t, readConfirmation(t, upload)))
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "SlowDown")
}

// nginx repeats such a request at another gateway. It could not do so after the cancellation of its response.
func TestDrainingGatewayAdmitsNoReadOrUploadWhileItAwaitsAConfirmation(t *testing.T) {
	gateway, upload, readErrors := drainDuringUpload(t, func(s *server) {
		s.health.isVirtualHost = func(string) bool { return false }
	})
	for _, request := range []string{formatRequest("GET", "/", 0), formatRequest("PUT", "/", 0)} {
		response, _ := io.ReadAll(gateway.sendText(t, request))
		require.Empty(t, string(response), request)
	}
	status, _ := readResponse(t,
		gateway.sendText(t, "GET /-/ready HTTP/1.1\r\nHost: gateway\r\n"+proxy.SelectionHeader+": 1\r\n\r\n"))
	require.Equal(t, http.StatusServiceUnavailable, status, "nginx must assign no new upload to the gateway")
	require.EqualValues(t, 1, gateway.nginxWriteCount.Load())
	writeText(t, upload, "ab")
	require.Equal(t, http.StatusOK, confirmTwice(t, upload, readRedirect(t, upload)))
	require.NoError(t, <-readErrors)
}
