package s3api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

const proxyPausedHeader = "X-Photostore-Proxy-Paused"

// startHAProxyForDeletes returns when HAProxy reports no pause. The channel gets each DELETE that it forwards.
func startHAProxyForDeletes(t *testing.T) (proxySetup, <-chan *http.Request) {
	deletes := make(chan *http.Request, 1)
	recordRequest := func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			deletes <- request.Clone(t.Context())
		}
		fmt.Fprint(writer, request.Header[proxyPausedHeader] != nil)
	}
	setup := startProxyForHandlers(t, "haproxy", proxySetup.configureHAProxy, recordRequest, recordRequest)
	setup.waitUntilNoPauseIsReported()
	return setup, deletes
}

func (s proxySetup) waitUntilNoPauseIsReported() {
	harness.WaitUntil(s.t, func() error {
		if body := s.sendInOneWrite("GET / HTTP/1.1\r\nHost: proxy\r\n\r\n").body; body != "false" {
			return fmt.Errorf("the presence of %s is %q, expected false", proxyPausedHeader, body)
		}
		return nil
	})
}

// abandonDuringPause sends text on a reused connection and closes that while the proxy is paused for pauseTime.
func (s proxySetup) abandonDuringPause(text string, pauseTime time.Duration) {
	connection, err := net.Dial("tcp", s.httpAddress)
	require.NoError(s.t, err)
	_, err = io.WriteString(connection, "HEAD / HTTP/1.1\r\nHost: proxy\r\n\r\n")
	require.NoError(s.t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodHead})
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	defer s.pauseProxy()()
	_, err = io.WriteString(connection, text)
	require.NoError(s.t, errors.Join(err, connection.Close()))
	time.Sleep(pauseTime)
}

func receiveRequest(t *testing.T, requests <-chan *http.Request) *http.Request {
	select {
	case request := <-requests:
		return request
	case <-time.After(harness.Timeout):
		t.Fatalf("HAProxy forwarded no request within %v", harness.Timeout)
		return nil
	}
}

func TestHAProxyReportsItsPause(t *testing.T) {
	setup, deletes := startHAProxyForDeletes(t)
	const pauseTime, minReportTime = 1600 * time.Millisecond, 1900 * time.Millisecond
	startedAt := time.Now()
	setup.abandonDuringPause("DELETE /photos/key HTTP/1.1\r\nHost: proxy\r\n\r\n", pauseTime)
	require.Equal(t, "1", receiveRequest(t, deletes).Header.Get(proxyPausedHeader))
	setup.waitUntilNoPauseIsReported()
	require.Greater(t, time.Since(startedAt), pauseTime+minReportTime)
}

// The gateway receives the request without its close, as if HAProxy were paused again between the two.
func TestKnownBugDeleteThatHAProxyForwardsAfterACloseRemovesNoObject(t *testing.T) {
	setup, deletes := startHAProxyForDeletes(t)
	c := startEnvironment(t, 0).newClient(t, "http")
	setup.abandonDuringPause(c.formatRequestHeader("DELETE", "Content-Length: 0"), 0)
	c.send("PUT", "key", "new").expectStatus(200)
	c.sendToURL("DELETE", c.endpoint+receiveRequest(t, deletes).RequestURI, "", proxyPausedHeader+": 1")
	knownbug.ExpectFailure(t, checkStatus(c.send("HEAD", "key", ""), 200))
}
