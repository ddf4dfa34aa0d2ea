package s3api

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const unsizedWrite = "PUT /photos/key HTTP/1.1\r\nHost: proxy\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"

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
	for index, request := range append(listWrites("/photos/key"), unsizedWrite) {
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

func TestNginxClosesItsClientOnlyAfterAnEarlyRefusal(t *testing.T) {
	setup, _, c := startNginxWithFaultyLink(t)
	for framing, body := range map[string]string{
		"Content-Length: 100000": strings.Repeat("a", 100_000), "Transfer-Encoding: chunked": "1\r\na\r\n0\r\n\r\n",
	} {
		header := c.formatRequestHeader("PUT", framing)
		response := setup.sendInOneWrite(header + body)
		require.Equal(t, http.StatusOK, response.status)
		require.False(t, response.isClosing, framing)

		response = setup.sendInOneWrite(strings.Replace(header, "/key", "/other", 1) + body[:4])
		require.Equal(t, http.StatusForbidden, response.status)
		require.Contains(t, response.body, "SignatureDoesNotMatch")
		require.True(t, response.isClosing, framing)
	}
}

// A saturated nginx takes longer than its proxy_connect_timeout of 500 ms for the handshake with every gateway.
func TestNginxSendsASmallWriteAfterSlowTLSHandshakes(t *testing.T) {
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		gateway.TLS = &tls.Config{VerifyConnection: func(tls.ConnectionState) error {
			time.Sleep(700 * time.Millisecond)
			return nil
		}}
		gateway.StartTLS()
		t.Cleanup(gateway.Close)
		setup.gatewayAddresses = []string{gateway.Listener.Addr().String(), gateway.Listener.Addr().String()}
		return setup.configureNginxWith(map[string]string{"proxy_pass http:": "proxy_pass https:"})
	})
	response := setup.sendInOneWrite("PUT /photos/a HTTP/1.1\r\nHost: gateway\r\nContent-Length: 2\r\n\r\nab")
	require.Equal(t, http.StatusOK, response.status, response.body)
}

func TestNginxFailsAnUploadAfterItsSendTimeout(t *testing.T) {
	readNothing := func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		return setup.configureNginxWith(map[string]string{"proxy_send_timeout 15s;": "proxy_send_timeout 150ms;"})
	}, readNothing, readNothing)
	for _, framing := range []string{"Content-Length: 67108864\r\n", "Transfer-Encoding: chunked\r\n\r\n4000000"} {
		connection, err := net.Dial("tcp", setup.httpAddress)
		require.NoError(t, err)
		// The deadline precedes nginx's default of 60 s.
		require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		go fmt.Fprintf(connection, "PUT /photos/key HTTP/1.1\r\nHost: proxy\r\n%s\r\n%s", framing, make([]byte, 64<<20))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
		require.NoError(t, errors.Join(response.Body.Close(), connection.Close()))
	}
}

// The keys of the consistent hash depend on the number of digits in a port.
func TestNginxKeysHaveTheHashOfTheirServers(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(), "deploy/nginx/photostore.conf"))
	require.NoError(t, err)
	entries := regexp.MustCompile(`"~(\^\(\.\+\):.*)" "(.*)";`).FindAllStringSubmatch(string(text), -1)
	for _, host := range []string{"10.0.0.1", "192.0.2.200", "[2001:db8::1]"} {
		for _, port := range []string{"80", "443", "9000", "65535"} {
			var key string
			for _, entry := range entries {
				if regexp.MustCompile(entry[1]).MatchString(host + ":" + port) {
					key = strings.NewReplacer("$1", host, "$2", port).Replace(entry[2])
				}
			}
			position := crc32.ChecksumIEEE([]byte(host + "\x00" + port + "\x00\x00\x00\x00"))
			require.Equal(t, position, crc32.ChecksumIEEE([]byte(key)))
		}
	}
}

// nginx allows ten internal redirects for a request, so the search for a gateway must take none.
func TestNginxSendsWritesToTheOnlyRunningGateway(t *testing.T) {
	readBody := func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
	}
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		_, closedPort, err := net.SplitHostPort(setup.gatewayAddresses[0])
		require.NoError(t, err)
		for index := range 60 {
			setup.gatewayAddresses[0] += fmt.Sprintf(" max_fails=0; server 127.0.1.%d:%s", index+1, closedPort)
		}
		return setup.configureNginx()
	}, nil, readBody)
	for _, request := range append(listWrites("/photos/key"), unsizedWrite, "GET / HTTP/1.1\r\nHost: proxy\r\n\r\n") {
		require.Equal(t, http.StatusOK, setup.sendInOneWrite(request).status)
	}
}

func TestNginxAnswersWithAnS3ErrorWithoutAGateway(t *testing.T) {
	setup := startProxyForHandlers(t, "nginx", proxySetup.configureNginx, nil, nil)
	for _, request := range listWrites("/photos/key")[:3] {
		response := setup.sendInOneWrite(request)
		require.Equal(t, http.StatusBadGateway, response.status)
		require.Contains(t, response.body, "<Code>BadGateway</Code>")
	}
}

// The gateway that nginx has selected stops before a slow client has sent its body.
func TestNginxSelectsAnotherGatewayForAnUnsentWrite(t *testing.T) {
	stopping := httptest.NewUnstartedServer(nil)
	stopping.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Connection", "close")
		assert.NoError(t, stopping.Listener.Close())
	})
	stopping.Start()
	t.Cleanup(stopping.Close)
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		setup.gatewayAddresses = []string{stopping.Listener.Addr().String(), setup.gatewayAddresses[0]}
		return setup.configureNginx()
	}, func(http.ResponseWriter, *http.Request) {})
	for range 2 {
		require.Equal(t, http.StatusOK, setup.sendInOneWrite(listWrites("/photos/key")[1]).status)
	}
}

// A key could not select a server that has a name, so failed gateways would get writes.
func TestNginxNamesAMismatchOfItsUpstreams(t *testing.T) {
	askForConfirmation := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Accel-Redirect", "@confirm_upload")
	}
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		servers := "consistent;\n    server " + setup.gatewayAddresses[0]
		arguments := setup.configureNginx()
		text, err := os.ReadFile(filepath.Join(setup.directory, "photostore.conf"))
		require.NoError(t, err)
		setup.writeFile("photostore.conf", strings.Replace(string(text), servers, servers+" down", 1))
		return arguments
	}, askForConfirmation, askForConfirmation)
	var bodies string
	for range 2 {
		bodies += setup.sendInOneWrite(listWrites("/photos/key")[0]).body
	}
	require.Contains(t, bodies, "must list the same gateways")
}
