package gateway

import (
	"io"
	"net"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClosingListenerResetsNoConnectionInBacklog(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()

	var closing sync.WaitGroup
	defer closing.Wait()
	closing.Go(func() { assert.NoError(t, trackingListener{TCPListener: listener}.Close()) })
	// An attempt to connect fails once Close has taken effect.
	for {
		probe, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
			break
		}
		_ = probe.Close()
	}
	accepted, err := listener.Accept()
	require.NoError(t, err)
	_, err = io.WriteString(accepted, "served")
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	received, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "served", string(received))
	for probe, err := listener.Accept(); err == nil; probe, err = listener.Accept() {
		_ = probe.Close()
	}
}
