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
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/test/harness"
	"photostore/test/knownbug"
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

// abandonUpload sends a header, calls beforeBody, and sends a body of size bytes and a FIN.
// It returns when the proxy's kernel has acknowledged them.
func (s proxySetup) abandonUpload(size int, beforeBody func()) {
	connection, err := net.Dial("tcp", s.httpAddress)
	require.NoError(s.t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /photos/key HTTP/1.1\r\nHost: proxy\r\nTransfer-Encoding: chunked\r\n\r\n")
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

// checkUploadIsDropped returns an error if listener receives a whole body on a connection that stays open.
func checkUploadIsDropped(t *testing.T, listener net.Listener) error {
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(30*time.Second)))
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if err == nil {
		_, err = io.Copy(io.Discard, request.Body)
	}
	if err == nil {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(500*time.Millisecond)))
		_, err = connection.Read(make([]byte, 1))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errors.New("nginx has forwarded an abandoned upload and keeps the gateway's connection open")
	}
	return nil
}

func TestKnownBugNginxDropsAnUploadAbandonedDuringALinkStall(t *testing.T) {
	setup, listener := startNginxForListener(t)
	setup.abandonUpload(250_000, func() {})
	setup.awaitEventLoop()
	knownbug.ExpectFailure(t, checkUploadIsDropped(t, listener))
}

func TestKnownBugNginxDropsAnUploadAbandonedDuringItsPause(t *testing.T) {
	setup, listener := startNginxForListener(t)
	setup.awaitEventLoop()
	text, err := os.ReadFile(filepath.Join(setup.directory, "nginx.pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	setup.abandonUpload(1000, func() {
		require.NoError(t, unix.Kill(pid, unix.SIGSTOP))
		require.NoError(t, unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	})
	require.NoError(t, unix.Kill(pid, unix.SIGCONT))
	knownbug.ExpectFailure(t, checkUploadIsDropped(t, listener))
}
