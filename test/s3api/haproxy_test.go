package s3api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/proxy"
	"photostore/test/harness"
)

// startHAProxyForDeletes returns when HAProxy reports no pause. The channel gets each DELETE that it forwards.
func startHAProxyForDeletes(t *testing.T) (proxySetup, <-chan *http.Request) {
	deletes := make(chan *http.Request, 1)
	recordRequest := func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			deletes <- request.Clone(t.Context())
		}
		fmt.Fprint(writer, request.Header[proxy.PausedHeader] != nil)
	}
	setup := startProxyForHandlers(t, "haproxy", proxySetup.configureHAProxy, recordRequest, recordRequest)
	setup.waitUntilNoPauseIsReported()
	return setup, deletes
}

func (s proxySetup) waitUntilNoPauseIsReported() {
	harness.WaitUntil(s.t, func() error {
		if body := s.sendInOneWrite("GET / HTTP/1.1\r\nHost: proxy\r\n\r\n").body; body != "false" {
			return fmt.Errorf("the presence of %s is %q, expected false", proxy.PausedHeader, body)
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
	require.Equal(t, "1", receiveRequest(t, deletes).Header.Get(proxy.PausedHeader))
	setup.waitUntilNoPauseIsReported()
	require.Greater(t, time.Since(startedAt), pauseTime+minReportTime)
}

func TestHAProxyAnnouncesTheCloseAfterAnEarlyRefusal(t *testing.T) {
	refuseUpload := func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			writer.WriteHeader(http.StatusNotFound)
		}
	}
	setup := startProxyForHandlers(t, "haproxy", proxySetup.configureHAProxy, refuseUpload, refuseUpload)
	response := setup.sendInOneWrite(
		"PUT /missing/key HTTP/1.1\r\nHost: proxy\r\nContent-Length: 100000\r\nExpect: 100-continue\r\n\r\n")
	require.Equal(t, http.StatusNotFound, response.status)
	require.True(t, response.isClosing)
}

func TestHAProxyPassesAllMetadataFields(t *testing.T) {
	sendFields := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/photos/key" {
			return
		}
		for index := range 1050 {
			writer.Header().Set(fmt.Sprintf("x-amz-meta-%x", index), "")
		}
	}
	setup := startProxyForHandlers(t, "haproxy", proxySetup.configureHAProxy, sendFields, sendFields)
	require.Equal(t, http.StatusOK, setup.sendInOneWrite("GET /photos/key HTTP/1.1\r\nHost: proxy\r\n\r\n").status)
}

// After a failed write of the body, AWS CLI 2.36 fails its retries too, and omits the file without an error.
func TestHAProxyReadsTheRestOfAnUploadWhoseGatewayDied(t *testing.T) {
	crashDuringUpload := func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			panic(http.ErrAbortHandler)
		}
	}
	setup := startProxyForHandlers(t, "haproxy", proxySetup.configureHAProxy, crashDuringUpload, crashDuringUpload)
	connection, err := net.Dial("tcp", setup.httpAddress)
	require.NoError(t, err)
	defer connection.Close()
	const size = 64 << 20
	_, err = fmt.Fprintf(connection, "PUT /photos/key HTTP/1.1\r\nHost: proxy\r\nContent-Length: %d\r\n\r\n%s",
		size, make([]byte, size))
	logText, readErr := os.ReadFile(filepath.Join(setup.directory, "log"))
	require.NoError(t, readErr)
	if strings.Contains(string(logText), "Use HAProxy 3.0 or later") {
		return // An older one resets the connection, of which the configuration warns.
	}
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadGateway, response.StatusCode)
}
