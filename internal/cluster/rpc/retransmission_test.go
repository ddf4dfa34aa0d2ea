package rpc_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/rpc/rpctest"
)

type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- connection
	}
	return connection, err
}

func TestConnectionInRetransmissionBackoffIsReplaced(t *testing.T) {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, address := recordingListener{inner, make(chan net.Conn, 2)}, inner.Addr().String()
	rpctest.ServeListener(t, credentials, listener, registerEcho)
	client := rpctest.NewClient(t, credentials)
	_, err = echoMethod.Call(t.Context(), client, address, new(""))
	require.NoError(t, err)

	// No packet has that TTL, so the kernel silently drops all that this connection receives.
	socket, err := (<-listener.accepted).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 255))
	}))
	_, err = echoMethod.Call(t.Context(), client, address, new(""))
	require.ErrorContains(t, err, "retransmission timeouts")
	_, err = echoMethod.Call(t.Context(), client, address, new(""))
	require.NoError(t, err)
}
