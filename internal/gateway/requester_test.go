package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// storeDelay is how long the tests keep a request waiting, or a client idle.
const storeDelay = time.Second

// startTimingServer reports the start of each upload's delay.
func startTimingServer(t *testing.T, config Config) (*testServer, <-chan time.Time) {
	delayStarts := make(chan time.Time, 1)
	return startServer(t, config, func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		delayStarts <- request.Context().Value(socketKey{}).(*clientSocket).requester.GetTiming().DelayStart
	}), delayStarts
}

// fillSocketTable keeps the next connection in the listener's backlog until the result is called.
func (s *testServer) fillSocketTable(t *testing.T) (release func()) {
	addUsedBytes := func(size int) {
		s.sockets.mutex.Lock()
		defer s.sockets.mutex.Unlock()
		s.sockets.usedBytes += size
	}
	addUsedBytes(1 << 30)
	for range 10 {
		s.sendText(t, "")
	}
	return func() { addUsedBytes(-1 << 30) }
}

// dialEthernet connects with the segment size of Ethernet, at which a large request fills the receive window.
func dialEthernet(t *testing.T, address string) net.Conn {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460))
		})
	}}
	client, err := dialer.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func formatUpload(size int) string {
	return formatRequest("PUT", "/", size) + strings.Repeat("a", size)
}

func TestDelayIncludesTheWaitForTheGateway(t *testing.T) {
	for name, test := range map[string]struct {
		size        int
		isEncrypted bool
	}{"small": {100, false}, "full receive window": {400_000, false}, "TLS handshake": {100, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, roots := Config{}, x509.NewCertPool()
			if test.isEncrypted {
				config = addCertificate(t, config, roots)
			}
			gateway, delayStarts := startTimingServer(t, config)
			release := gateway.fillSocketTable(t)
			client := dialEthernet(t, gateway.address)
			if test.isEncrypted {
				client = tls.Client(client, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
			}
			go func() { _, _ = io.WriteString(client, formatUpload(test.size)) }() // The handler reports a failure.
			time.Sleep(storeDelay)
			release()
			delayStart := <-delayStarts
			require.Greater(t, time.Since(delayStart), storeDelay*3/4)
		})
	}
}

func TestDelayExcludesTheWaitForTheClient(t *testing.T) {
	for name, cutOffset := range map[string]int{"idle connection": 0, "slow body": 1000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway, delayStarts := startTimingServer(t, Config{})
			client, upload := dialEthernet(t, gateway.address), formatUpload(400_000)
			_, err := io.WriteString(client, upload)
			require.NoError(t, err)
			<-delayStarts
			readResponse(t, client)

			idleAt := time.Now()
			_, err = io.WriteString(client, upload[:cutOffset])
			require.NoError(t, err)
			time.Sleep(2 * storeDelay)
			_, err = io.WriteString(client, upload[cutOffset:])
			require.NoError(t, err)
			require.Greater(t, (<-delayStarts).Sub(idleAt), storeDelay)
		})
	}
}

func TestReadingALargeBodyIsNoDelayWhileTheClientStillSends(t *testing.T) {
	const readBytes, readInterval = 1 << 20, time.Millisecond
	var client requester
	for readCount := 1; readCount <= 500; readCount++ {
		now := time.Duration(readCount) * readInterval
		client.recordRead(readBytes, now)
		// From this read on, the buffers can have held all bytes up to the newest read.
		firstBuffered := max(0, now-maxBufferedBytes/readBytes*readInterval)
		lag := firstBuffered - uptime(client.sendingAt.Load())
		require.GreaterOrEqual(t, lag, time.Duration(0))
		require.LessOrEqual(t, lag, readMarkBytes/readBytes*readInterval)
	}
}
