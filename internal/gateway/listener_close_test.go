package gateway

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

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
	closing.Go(func() { _ = trackingListener{TCPListener: listener}.Close() })
	// An attempt to connect fails once Close has taken effect.
	for {
		probe, err := net.DialTimeout("tcp", listener.Addr().String(), 50*time.Millisecond)
		if err != nil {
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
}
