package s3api

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/gateway/proxy"
	"photostore/test/harness"
)

// faultyLink connects nginx to a gateway. It can hold the bytes of writes, and never forwards a close by nginx,
// as if a further stall or pause followed each request.
type faultyLink struct {
	gatewayAddress string
	// stallMutex is locked while the link holds writes.
	stallMutex sync.RWMutex
	// chunkCount counts the reads in both directions, and writeChunkCount those from nginx that select no gateway.
	connectionCount, chunkCount, writeChunkCount atomic.Int64
	// writeByteCount sums the sizes of the latter.
	writeByteCount atomic.Int64
	// unanswered has each connection on which the gateway has sent nothing since nginx's last bytes.
	unanswered sync.Map
}

// startNginxWithFaultyLink has completed a write, so that nginx reuses its connections.
func startNginxWithFaultyLink(t *testing.T, gatewayFlags ...string) (proxySetup, *faultyLink, client) {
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
	setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		setup.gatewayAddresses = []string{listener.Addr().String(), listener.Addr().String()}
		setup.httpAddress += " rcvbuf=208k"
		// Neither the machine's load nor a test's fault may expire a connection or a selection.
		return setup.configureNginxWith(map[string]string{
			"keepalive_timeout 750ms": "keepalive_timeout 1m", "keepalive_timeout 2s": "keepalive_timeout 1m",
			"_timeout 500ms": "_timeout 1m",
		})
	})
	c := startEnvironment(t, 0, gatewayFlags...).newClient(t, "http")
	link := &faultyLink{gatewayAddress: strings.TrimPrefix(c.endpoint, "http://")}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			link.connectionCount.Add(1)
			go link.relayConnection(t.Context(), connection)
		}
	}()
	response := setup.sendInOneWrite(c.formatRequestHeader("DELETE", "Content-Length: 0"))
	require.Equal(t, http.StatusNoContent, response.status)
	return setup, link, c
}

func (l *faultyLink) relayConnection(ctx context.Context, nginx net.Conn) {
	defer nginx.Close()
	gateway, err := net.Dial("tcp", l.gatewayAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = gateway.Close() })
	go l.copyChunks(gateway, nginx, func(chunk []byte) {
		l.unanswered.Store(nginx, true)
		if !bytes.Contains(chunk, []byte(proxy.SelectionHeader)) {
			l.writeChunkCount.Add(1)
			l.writeByteCount.Add(int64(len(chunk)))
			l.stallMutex.RLock()
			defer l.stallMutex.RUnlock()
		}
	})
	l.copyChunks(nginx, gateway, func([]byte) { l.unanswered.Delete(nginx) })
	l.unanswered.Delete(nginx)
}

// copyChunks goes on after a failed write, which would reveal a close.
func (l *faultyLink) copyChunks(destination io.Writer, source io.Reader, delay func(chunk []byte)) {
	for chunk := make([]byte, 4096); ; {
		count, err := source.Read(chunk)
		if err != nil {
			return
		}
		delay(chunk[:count])
		l.chunkCount.Add(1)
		_, _ = destination.Write(chunk[:count])
	}
}

// waitUntilIdle returns once the gateway has answered every request, however long its commit takes, and nginx has
// had 500 ms to send another.
func (l *faultyLink) waitUntilIdle(t *testing.T) {
	harness.WaitUntil(t, func() error {
		count := l.chunkCount.Load()
		time.Sleep(500 * time.Millisecond)
		for range l.unanswered.Range {
			return errors.New("the gateway has not answered a request")
		}
		if count != l.chunkCount.Load() {
			return errors.New("the link still carries bytes")
		}
		return nil
	})
}

// sendAndAwait writes text to connection, and returns when counter has risen by increase.
func (s proxySetup) sendAndAwait(connection net.Conn, text string, counter *atomic.Int64, increase int64) {
	expected := counter.Load() + increase
	_, err := io.WriteString(connection, text)
	require.NoError(s.t, err)
	harness.WaitUntil(s.t, func() error {
		if count := counter.Load(); count < expected {
			return fmt.Errorf("the link has carried %d chunks, expected %d", count, expected)
		}
		return nil
	})
	s.awaitEventLoop()
}

// With TLS to the gateways, each connection would cost a handshake.
func TestNginxReusesItsConnectionsForWrites(t *testing.T) {
	setup, link, c := startNginxWithFaultyLink(t)
	for _, request := range []string{
		c.formatRequestHeader("PUT", "Content-Length: 2") + "ab",
		c.formatRequestHeader("PUT", "Content-Length: 100000") + strings.Repeat("a", 100_000),
		c.formatUploadHeader() + "1\r\na\r\n0\r\n\r\n",
		c.formatRequestHeader("DELETE", "Content-Length: 0"),
	} {
		response := setup.sendInOneWrite(request)
		require.Less(t, response.status, 300, response.body)
	}
	require.EqualValues(t, 2, link.connectionCount.Load(), "one for selections and one for writes")
}

// awaitEventLoop returns when nginx has handled the pending events, and the connects that they started.
func (s proxySetup) awaitEventLoop() {
	for range 2 {
		require.Equal(s.t, http.StatusBadRequest, s.sendInOneWrite("GET / HTTP/1.1\r\n\r\n").status)
	}
}

// abandonUpload sends header, calls beforeBody, and sends a chunk of size bytes, the end of the body and a FIN.
// It returns when the proxy's kernel has acknowledged them.
func (s proxySetup) abandonUpload(link *faultyLink, header string, size int, beforeBody func(net.Conn)) {
	connection, err := net.Dial("tcp", s.httpAddress)
	require.NoError(s.t, err)
	defer connection.Close()
	s.sendAndAwait(connection, header, &link.writeChunkCount, 1)
	beforeBody(connection)
	_, err = fmt.Fprintf(connection, "%x\r\n%s\r\n0\r\n\r\n", size, make([]byte, size))
	require.NoError(s.t, err)
	require.NoError(s.t, connection.(*net.TCPConn).CloseWrite())
	s.waitUntilAcknowledged(connection)
}

// fillProxyBuffers sends chunks until nginx leaves some in its kernel, and returns their total size. nginx then
// misses the client's FIN, which it notices only if it has read the whole body before.
func (s proxySetup) fillProxyBuffers(connection net.Conn) (size int) {
	const chunkSize = 16 << 10
	proc, err := procfs.NewDefaultFS()
	require.NoError(s.t, err)
	local, remote := connection.LocalAddr().(*net.TCPAddr), connection.RemoteAddr().(*net.TCPAddr)
	for {
		_, err := fmt.Fprintf(connection, "%x\r\n%s\r\n", chunkSize, make([]byte, chunkSize))
		require.NoError(s.t, err)
		size += chunkSize
		s.waitUntilAcknowledged(connection)
		s.awaitEventLoop()
		sockets, err := proc.NetTCP() //nolint:staticcheck // Its replacement needs a further module.
		require.NoError(s.t, err)
		for _, socket := range sockets {
			isOfProxy := int(socket.LocalPort) == remote.Port && int(socket.RemPort) == local.Port
			if isOfProxy && socket.RxQueue > 4*chunkSize {
				return size
			}
		}
	}
}

func (s proxySetup) waitUntilAcknowledged(connection net.Conn) {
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
	setup, link, c := startNginxWithFaultyLink(t)
	link.stallMutex.Lock()
	var size int
	setup.abandonUpload(link, c.formatUploadHeader(), 1000,
		func(connection net.Conn) { size = setup.fillProxyBuffers(connection) + 1000 })
	setup.awaitEventLoop()
	link.stallMutex.Unlock()
	link.waitUntilIdle(t)
	require.Greater(t, link.writeByteCount.Load(), int64(size), "a truncated body would fail by itself")
	c.send("HEAD", "key", "").expectStatus(404)
}

func (s proxySetup) pauseProxy() (resume func()) {
	require.NoError(s.t, unix.Kill(s.pid, unix.SIGSTOP))
	require.NoError(s.t, unix.Waitid(unix.P_PID, s.pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	return func() { require.NoError(s.t, unix.Kill(s.pid, unix.SIGCONT)) }
}

func TestNginxDropsAnUploadAbandonedDuringItsPause(t *testing.T) {
	setup, link, c := startNginxWithFaultyLink(t)
	var resume func()
	setup.abandonUpload(link, c.formatUploadHeader(), 1000, func(net.Conn) { resume = setup.pauseProxy() })
	resume()
	link.waitUntilIdle(t)
	c.send("HEAD", "key", "").expectStatus(404)
}

// nginx sends a buffered body before it handles the client's close. beforeBody runs once it has selected a gateway.
func abandonSmallHTTPSUpload(setup proxySetup, link *faultyLink, c client, beforeBody func()) {
	connection, err := tls.Dial("tcp", setup.httpsAddress, &tls.Config{InsecureSkipVerify: true})
	require.NoError(setup.t, err)
	defer connection.Close()
	setup.sendAndAwait(connection, c.formatRequestHeader("PUT", "Content-Length: 3000"), &link.chunkCount, 2)
	beforeBody()
	resume := setup.pauseProxy()
	_, err = io.WriteString(connection, strings.Repeat("a", 3000))
	require.NoError(setup.t, err)
	require.NoError(setup.t, connection.NetConn().Close())
	resume()
	link.waitUntilIdle(setup.t)
}

func TestNginxDropsASmallHTTPSUploadAbandonedDuringItsPause(t *testing.T) {
	setup, link, c := startNginxWithFaultyLink(t)
	abandonSmallHTTPSUpload(setup, link, c, func() {})
	c.send("HEAD", "key", "").expectStatus(404)
}

// The failed link delivers nginx's request, and its close only later.
func TestNginxDropsAnAbandonedWriteWithoutABody(t *testing.T) {
	setup, link, c := startNginxWithFaultyLink(t)
	for _, request := range []string{
		c.formatRequestHeader("DELETE", "Content-Length: 0"),
		c.formatRequestHeader("PUT", "Content-Length: 0"),
		c.formatRequestHeader("DELETE", "Content-Length: 2") + "{}", // The S3 handler ignores this body.
	} {
		connection, err := net.Dial("tcp", setup.httpAddress)
		require.NoError(t, err)
		link.stallMutex.Lock()
		setup.sendAndAwait(connection, request, &link.writeChunkCount, 1)
		require.NoError(t, connection.Close())
		setup.awaitEventLoop()
		c.send("PUT", "key", "new").expectStatus(200)
		link.stallMutex.Unlock()
		link.waitUntilIdle(t)
		c.send("GET", "key", "").expectBody("new")
	}
}

func TestDrainingGatewayDropsAnUploadThatNginxHeld(t *testing.T) {
	setup, link, c := startNginxWithFaultyLink(t, "--drain-delay", "10m")
	defer c.cluster.Kill("gateway-1")
	abandonSmallHTTPSUpload(setup, link, c, func() {
		require.NoError(t, unix.Kill(c.cluster.GetNode("gateway-1").PID, unix.SIGTERM))
		harness.WaitUntil(t, func() error { return checkStatus(c.sendToURL("GET", c.endpoint+"/-/ready", ""), 503) })
	})
	require.NoError(t, checkStatus(c.send("HEAD", "key", ""), 404))
}

func TestNginxCommitsASlowUploadAfterAConcurrentWrite(t *testing.T) {
	setup, link, c := startNginxWithFaultyLink(t)
	connection, err := net.Dial("tcp", setup.httpAddress)
	require.NoError(t, err)
	defer connection.Close()
	setup.sendAndAwait(connection, c.formatUploadHeader()+"2\r\nsl\r\n", &link.writeChunkCount, 1)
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
