package harness

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/wait"
	"photostore/internal/ops/devcluster"
)

// DelayNode starts a delaying proxy at the address of a node that has not started yet. It returns the
// arguments that move the node to another loopback address, behind the proxy.
func DelayNode(t testing.TB, role devcluster.Role, address string, oneWayDelay time.Duration) []string {
	listenAddress := strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
	startDelayProxy(t, address, listenAddress, oneWayDelay)
	if role == RoleGateway {
		return []string{"--listen=" + listenAddress}
	}
	return []string{"--listen=" + listenAddress, "--advertise=" + address}
}

// copyDelayed delivers each chunk of source oneWayDelay after it arrived.
func copyDelayed(destination, source net.Conn, oneWayDelay time.Duration) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for data := make([]byte, 64<<10); ; {
			count, err := source.Read(data)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), data[:count]...), time.Now().Add(oneWayDelay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		_, _ = destination.Write(next.data) // The opposite direction's read fails too, and closes source.
	}
}

// forwardConnection waits for the node to listen, because its peers have already seen a listener.
func forwardConnection(ctx context.Context, accepted net.Conn, upstreamAddress string, oneWayDelay time.Duration) {
	upstream, err := net.Dial("tcp", upstreamAddress)
	for err != nil && wait.Sleep(ctx, oneWayDelay) == nil {
		upstream, err = net.Dial("tcp", upstreamAddress)
	}
	if err != nil {
		_ = accepted.Close()
		return
	}
	go copyDelayed(upstream, accepted, oneWayDelay)
	copyDelayed(accepted, upstream, oneWayDelay)
}

func startDelayProxy(t testing.TB, address, upstreamAddress string, oneWayDelay time.Duration) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(t.Context(), accepted, upstreamAddress, oneWayDelay)
		}
	}()
}
