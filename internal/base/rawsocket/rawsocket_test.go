package rawsocket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return Wrap(dialed.(*net.TCPConn)), Wrap(accepted.(*net.TCPConn))
}

func TestWriteContinuesFromTheCountOfATimeout(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, 32<<20)
	rand.Read(expected)
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	count, err := client.Write(expected)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, client.SetWriteDeadline(time.Time{}))
	go func() {
		defer client.Close()
		restCount, err := client.Write(expected[count:])
		assert.NoError(t, err)
		assert.Equal(t, len(expected), count+restCount)
	}()
	actual, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestErrorsAreThoseOfATCPConnection(t *testing.T) {
	client, server := connectPair(t)
	data := make([]byte, 1)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := server.Read(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, server.SetReadDeadline(time.Time{}))

	require.NoError(t, client.SetLinger(0))
	time.AfterFunc(10*time.Millisecond, func() { client.Close() })
	_, err = client.Read(data)
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = server.Read(data)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = server.Write(data)
	require.ErrorIs(t, err, syscall.EPIPE)
}
