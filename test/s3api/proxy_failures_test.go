package s3api

import (
	"bufio"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

// startProxyForHandlers runs a shipped configuration in front of two handlers. A nil handler is a stopped
// gateway. The proxy's standard error is in the file "log".
func startProxyForHandlers(
	t *testing.T, program string, configure func(proxySetup) []string, handlers ...http.HandlerFunc,
) proxySetup {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	port := harness.ReservePorts(t)
	setup := proxySetup{
		t: t, directory: t.TempDir(),
		httpAddress: fmt.Sprintf("127.0.0.1:%d", port), httpsAddress: fmt.Sprintf("127.0.0.1:%d", port+1),
	}
	for _, handler := range handlers {
		address := fmt.Sprintf("127.0.0.1:%d", port+2)
		if handler != nil {
			gateway := httptest.NewServer(handler)
			t.Cleanup(gateway.Close)
			address = gateway.Listener.Addr().String()
		}
		setup.gatewayAddresses = append(setup.gatewayAddresses, address)
	}
	setup.writeFile("proxy.pem", generateCertificate(t))
	logFile, err := os.Create(filepath.Join(setup.directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	proxy := harness.NewCommand(t, nil, program, configure(setup)...)
	proxy.Stderr = logFile
	require.NoError(t, proxy.Start())
	setup.pid = proxy.Process.Pid
	t.Cleanup(func() { _ = proxy.Wait() }) // The end of the test kills it.
	harness.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", setup.httpAddress)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return setup
}

// generateCertificate returns a certificate and its key in PEM.
func generateCertificate(t *testing.T) string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})) +
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

type proxyResponse struct {
	status    int
	body      string
	isClosing bool
}

// sendInOneWrite lets the proxy receive the body together with the header.
func (s proxySetup) sendInOneWrite(request string) proxyResponse {
	connection, err := net.Dial("tcp", s.httpAddress)
	require.NoError(s.t, err)
	defer connection.Close()
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(connection, request)
	require.NoError(s.t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return proxyResponse{response.StatusCode, string(body), response.Close}
}

// listWrites returns requests for target, with sizes on both sides of nginx's buffers.
func listWrites(target string) []string {
	const format = "%s %s HTTP/1.1\r\nHost: proxy\r\n%s\r\n%s"
	requests := []string{fmt.Sprintf(format, "DELETE", target, "", "")}
	for _, size := range []int{1, 20_000, 99_999, 100_000} {
		body := strings.Repeat("a", size)
		chunked := fmt.Sprintf("Transfer-Encoding: chunked\r\nX-Amz-Decoded-Content-Length: %d\r\n", size)
		requests = append(requests,
			fmt.Sprintf(format, "PUT", target, fmt.Sprintf("Content-Length: %d\r\n", size), body),
			fmt.Sprintf(format, "PUT", target, chunked, fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", size, body)))
	}
	return requests
}

func TestNginxSendsNoWriteTwice(t *testing.T) {
	const unsized = "PUT /photos/key HTTP/1.1\r\nHost: proxy\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"
	for index, request := range append(listWrites("/photos/key"), unsized) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			var receivedCount atomic.Int32
			crashAfterCommit := func(_ http.ResponseWriter, request *http.Request) {
				_, err := io.Copy(io.Discard, request.Body)
				assert.NoError(t, err)
				receivedCount.Add(1)
				panic(http.ErrAbortHandler)
			}
			setup := startProxyForHandlers(t, "nginx", proxySetup.configureNginx, crashAfterCommit, crashAfterCommit)
			response := setup.sendInOneWrite(request)
			require.Equal(t, http.StatusBadGateway, response.status)
			require.EqualValues(t, 1, receivedCount.Load())
		})
	}
}

func TestNginxSkipsAStoppedGatewayAndLogsNoQuery(t *testing.T) {
	const target = "/photos/a//%2F/../b?X-Amz-Signature=secret"
	setup := startProxyForHandlers(t, "nginx", proxySetup.configureNginx, nil,
		func(writer http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			assert.NoError(t, err)
			fmt.Fprint(writer, request.Method, " ", request.RequestURI)
		})
	for _, request := range append(listWrites(target), "GET "+target+" HTTP/1.1\r\nHost: proxy\r\n\r\n") {
		for range 2 {
			response := setup.sendInOneWrite(request)
			require.Equal(t, http.StatusOK, response.status)
			require.True(t, strings.HasPrefix(request, response.body+" HTTP/1.1"), "the gateway got %q", response.body)
		}
	}
	logText, err := os.ReadFile(filepath.Join(setup.directory, "log"))
	require.NoError(t, err)
	require.NotContains(t, string(logText), "secret")
}

func TestNginxStoresNoChunkedBody(t *testing.T) {
	refuseUpload := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Connection", "close")
		writer.WriteHeader(http.StatusForbidden)
	}
	setup := startProxyForHandlers(t, "nginx", proxySetup.configureNginx, refuseUpload, refuseUpload)
	// Neither body ends, so a proxy that stores it answers only after its timeout.
	const header = "PUT /photos/key HTTP/1.1\r\nHost: proxy\r\nTransfer-Encoding: chunked\r\n"
	require.Equal(t, http.StatusForbidden, setup.sendInOneWrite(header+"\r\n1\r\na\r\n").status)
	require.Equal(t, http.StatusRequestEntityTooLarge,
		setup.sendInOneWrite(header+"X-Amz-Decoded-Content-Length: 1\r\n\r\n100000\r\na").status)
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
// The failure is expected only before HAProxy 3.0.
func TestKnownBugHAProxyReadsTheRestOfAnUploadWhoseGatewayDied(t *testing.T) {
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
	version, versionErr := harness.NewCommand(t, nil, "haproxy", "-v").Output()
	require.NoError(t, versionErr)
	if strings.HasPrefix(string(version), "HAProxy version 2.") {
		knownbug.ExpectFailure(t, err)
	}
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadGateway, response.StatusCode)
}

func TestNginxAcceptsASmallUploadInChunksOfOneByte(t *testing.T) {
	countBytes := func(writer http.ResponseWriter, request *http.Request) {
		byteCount, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		fmt.Fprint(writer, byteCount)
	}
	setup := startProxyForHandlers(t, "nginx", proxySetup.configureNginx, countBytes, countBytes)
	response := setup.sendInOneWrite("PUT /photos/key HTTP/1.1\r\nHost: proxy\r\nTransfer-Encoding: chunked\r\n" +
		"X-Amz-Decoded-Content-Length: 99999\r\n\r\n" + strings.Repeat("6\r\n1\r\na\r\n\r\n", 99_999) + "0\r\n\r\n")
	require.Equal(t, http.StatusOK, response.status)
	require.Equal(t, fmt.Sprint(6*99_999), response.body)
}

func TestNginxAnnouncesTheCloseAfterAnEarlyRefusal(t *testing.T) {
	refuseUpload := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Connection", "close")
		writer.WriteHeader(http.StatusNotFound)
	}
	setup := startProxyForHandlers(t, "nginx", proxySetup.configureNginx, refuseUpload, refuseUpload)
	for _, framing := range []string{"Content-Length: 100000", "Transfer-Encoding: chunked"} {
		response := setup.sendInOneWrite("PUT /missing/key HTTP/1.1\r\nHost: proxy\r\n" + framing + "\r\n\r\n1\r\na")
		require.Equal(t, http.StatusNotFound, response.status)
		require.True(t, response.isClosing, framing)
	}
}
