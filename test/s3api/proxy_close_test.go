package s3api

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/metaclient"
	"photostore/test/harness"
)

func TestNginxSendsEachWriteOnANewConnection(t *testing.T) {
	printPeer := func(writer http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		fmt.Fprint(writer, request.RemoteAddr)
	}
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		setup.gatewayAddresses = []string{setup.gatewayAddresses[0], setup.gatewayAddresses[0]}
		return setup.configureNginx()
	}, printPeer)
	const header = " /photos/key HTTP/1.1\r\nHost: proxy\r\n"
	for _, suffix := range []string{
		"Content-Length: 100000\r\n\r\n" + strings.Repeat("a", 100_000),
		"Content-Length: 1\r\n\r\na",
		"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
	} {
		idlePeers := []string{
			setup.sendInOneWrite("GET" + header + "\r\n").body, setup.sendInOneWrite("DELETE" + header + "\r\n").body,
		}
		response := setup.sendInOneWrite("PUT" + header + suffix)
		require.Equal(t, http.StatusOK, response.status)
		require.NotContains(t, idlePeers, response.body)
	}
}

// startNginxForListener returns the listener of both gateways. A body of 250,000 bytes fits nginx's
// receive buffer, and exceeds the buffers between nginx and that listener, which hold about 192 KiB.
func startNginxForListener(t *testing.T) (proxySetup, net.Listener) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 536))
			assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 8192))
		})
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		setup.gatewayAddresses = []string{listener.Addr().String(), listener.Addr().String()}
		setup.httpAddress += " rcvbuf=208k"
		return setup.configureNginx()
	}), listener
}

// awaitEventLoop returns when nginx has handled the pending events, and the connects that they started.
func (s proxySetup) awaitEventLoop() {
	for range 2 {
		require.Equal(s.t, http.StatusBadRequest, s.sendInOneWrite("GET / HTTP/1.1\r\n\r\n").status)
	}
}

// abandonUpload sends header, calls beforeBody, and sends a body of size bytes and a FIN.
// It returns when the proxy's kernel has acknowledged them.
func (s proxySetup) abandonUpload(header string, size int, beforeBody func()) {
	connection, err := net.Dial("tcp", s.httpAddress)
	require.NoError(s.t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, header)
	require.NoError(s.t, err)
	s.awaitEventLoop()
	beforeBody()
	_, err = fmt.Fprintf(connection, "%x\r\n%s\r\n0\r\n\r\n", size, make([]byte, size))
	require.NoError(s.t, err)
	require.NoError(s.t, connection.(*net.TCPConn).CloseWrite())
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(s.t, err)
	require.NoError(s.t, socket.Control(func(descriptor uintptr) {
		harness.WaitUntil(s.t, func() error {
			byteCount, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			if err == nil && byteCount > 0 {
				return fmt.Errorf("%d bytes are unacknowledged", byteCount)
			}
			return err
		})
	}))
}

// relayConnections connects each connection of listener to c's gateway until that closes it. It returns when
// nginx opens no further one. It withholds a close that follows a request, as a further pause of nginx would.
func (s proxySetup) relayConnections(listener net.Listener, c client) {
	for timeout := harness.Timeout; ; timeout = 500 * time.Millisecond {
		require.NoError(s.t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(timeout)))
		proxy, err := listener.Accept()
		if timeout != harness.Timeout && errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		require.NoError(s.t, err)
		gateway, err := net.Dial("tcp", strings.TrimPrefix(c.endpoint, "http://"))
		require.NoError(s.t, err)
		go func() {
			if byteCount, _ := io.Copy(gateway, proxy); byteCount == 0 {
				_ = gateway.(*net.TCPConn).CloseWrite()
			}
		}()
		_, _ = io.Copy(proxy, gateway)
		require.NoError(s.t, errors.Join(proxy.Close(), gateway.Close()))
		s.awaitEventLoop()
	}
}

// formatUploadHeader returns the header of a presigned, chunked PUT of the key "key".
func (c client) formatUploadHeader() string {
	return c.formatRequestHeader("PUT", "Transfer-Encoding: chunked")
}

func (c client) formatRequestHeader(method, framingField string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\n%s\r\n\r\n",
		method, strings.TrimPrefix(c.presignURL(method, "key"), c.endpoint),
		strings.TrimPrefix(c.endpoint, "http://"), framingField)
}

func TestNginxDropsAnUploadAbandonedDuringALinkStall(t *testing.T) {
	setup, listener := startNginxForListener(t)
	c := startEnvironment(t, 0).newClient(t, "http")
	setup.abandonUpload(c.formatUploadHeader(), 250_000, func() {})
	setup.awaitEventLoop()
	setup.relayConnections(listener, c)
	c.send("HEAD", "key", "").expectStatus(404)
}

func (s proxySetup) pauseProxy() (resume func()) {
	require.NoError(s.t, unix.Kill(s.pid, unix.SIGSTOP))
	require.NoError(s.t, unix.Waitid(unix.P_PID, s.pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	return func() { require.NoError(s.t, unix.Kill(s.pid, unix.SIGCONT)) }
}

func TestNginxDropsAnUploadAbandonedDuringItsPause(t *testing.T) {
	setup, listener := startNginxForListener(t)
	c := startEnvironment(t, 0).newClient(t, "http")
	var resume func()
	setup.abandonUpload(c.formatUploadHeader(), 1000, func() { resume = setup.pauseProxy() })
	resume()
	setup.relayConnections(listener, c)
	c.send("HEAD", "key", "").expectStatus(404)
}

// On a reused TLS connection, nginx sends a buffered body before it handles the client's close.
func abandonSmallHTTPSUpload(t *testing.T, setup proxySetup, listener net.Listener, c client) {
	connection, err := tls.Dial("tcp", setup.httpsAddress, &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer connection.Close()
	go fmt.Fprint(connection, "HEAD /-/ready HTTP/1.1\r\nHost: proxy\r\n\r\n")
	setup.relayConnections(listener, c)
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodHead})
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	resume := setup.pauseProxy()
	header := strings.Replace(c.formatUploadHeader(), "Transfer-Encoding: chunked", "Content-Length: 3000", 1)
	_, err = io.WriteString(connection, header+strings.Repeat("a", 3000))
	require.NoError(t, err)
	require.NoError(t, connection.NetConn().Close())
	resume()
	setup.relayConnections(listener, c)
}

func TestNginxDropsASmallHTTPSUploadAbandonedDuringItsPause(t *testing.T) {
	setup, listener := startNginxForListener(t)
	c := startEnvironment(t, 0).newClient(t, "http")
	abandonSmallHTTPSUpload(t, setup, listener, c)
	c.send("HEAD", "key", "").expectStatus(404)
}

// The failed link delivers nginx's request, and its close only later.
func TestNginxDropsAnAbandonedWriteWithoutABody(t *testing.T) {
	setup, listener := startNginxForListener(t)
	c := startEnvironment(t, 0).newClient(t, "http")
	for _, request := range []string{
		c.formatRequestHeader("DELETE", "Content-Length: 0"),
		c.formatRequestHeader("PUT", "Content-Length: 0"),
		c.formatRequestHeader("DELETE", "Content-Length: 2") + "{}", // The S3 handler ignores this body.
	} {
		connection, err := net.Dial("tcp", setup.httpAddress)
		require.NoError(t, err)
		_, err = io.WriteString(connection, request)
		require.NoError(t, err)
		setup.awaitEventLoop()
		require.NoError(t, connection.Close())
		setup.awaitEventLoop()
		c.send("PUT", "key", "new").expectStatus(200)
		setup.relayConnections(listener, c)
		c.send("GET", "key", "").expectBody("new")
	}
}

func TestDrainingGatewayDropsAnUploadThatNginxHeld(t *testing.T) {
	setup, listener := startNginxForListener(t)
	c := startEnvironment(t, 0, "--drain-delay", "10m").newClient(t, "http")
	require.NoError(t, unix.Kill(c.cluster.GetNode("gateway-1").PID, unix.SIGTERM))
	defer c.cluster.Kill("gateway-1")
	harness.WaitUntil(t, func() error { return checkStatus(c.sendToURL("GET", c.endpoint+"/-/ready", ""), 503) })
	abandonSmallHTTPSUpload(t, setup, listener, c)
	require.NoError(t, checkStatus(c.send("HEAD", "key", ""), 404))
}

func TestNginxCommitsASlowUploadAfterAConcurrentWrite(t *testing.T) {
	setup, listener := startNginxForListener(t)
	c := startEnvironment(t, 0).newClient(t, "http")
	connection, err := net.Dial("tcp", setup.httpAddress)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, c.formatUploadHeader()+"2\r\nsl\r\n")
	require.NoError(t, err)
	var relay sync.WaitGroup
	defer relay.Wait()
	relay.Go(func() { setup.relayConnections(listener, c) })
	time.Sleep(2 * metaclient.MaxUndetectedDelay)
	c.putKeys("key")
	_, err = io.WriteString(connection, "2\r\now\r\n0\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	c.send("GET", "key", "").expectBody("slow").expectHeader("ETag", response.Header.Get("ETag"))
}

func TestNginxFailsAnUploadAfterItsSendTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		setup.gatewayAddresses = []string{listener.Addr().String(), listener.Addr().String()}
		arguments := setup.configureNginx()
		text, err := os.ReadFile(filepath.Join(setup.directory, "photostore.conf"))
		require.NoError(t, err)
		const directive = "proxy_send_timeout 15s;"
		require.Contains(t, string(text), directive)
		setup.writeFile("photostore.conf", strings.ReplaceAll(string(text), directive, "proxy_send_timeout 150ms;"))
		return arguments
	})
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
