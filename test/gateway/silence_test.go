package gateway_test

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/metaclient"
	"photostore/test/harness"
)

// dropIncomingPackets makes connection as silent as a closed socket behind a link that loses its FIN.
func dropIncomingPackets(t *testing.T, connection *net.TCPConn) {
	socket, err := connection.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	if errors.Is(err, unix.EPERM) {
		t.Skipf("cannot attach a filter to a TCP socket without CAP_NET_ADMIN: %v", err)
	}
	require.NoError(t, err)
}

// Invariant I6. A request that is sent late stands for one that the client's kernel retransmits after an outage.
func TestWriteAfterASilenceUndoesAChangeOnlyIfItsSocketAnswers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	sendDeleteAfterPut := func(isAnswering bool) *net.TCPConn {
		dialed, err := net.Dial("tcp", cluster.GetNode("gateway-1").Address)
		require.NoError(t, err)
		t.Cleanup(func() { dialed.Close() })
		connection := dialed.(*net.TCPConn)
		time.Sleep(3 * metaclient.MaxUndetectedDelay)
		bucket.PutRandomObject(*photoKey, 100)
		if !isAnswering {
			dropIncomingPackets(t, connection)
		}
		require.NoError(t, presignRequest(t, bucket, http.MethodDelete, *photoKey).Write(connection))
		return connection
	}
	getStatus := func() int { return sendForStatus(t, presignRequest(t, bucket, http.MethodGet, *photoKey)) }

	sendDeleteAfterPut(false)
	time.Sleep(time.Second)
	require.Equal(t, http.StatusOK, getStatus())

	// A gateway that was starved during the silence may take the request for a delayed one.
	for attempt, status := 0, 0; status != http.StatusNoContent && attempt < 10; attempt++ {
		response, err := http.ReadResponse(bufio.NewReader(sendDeleteAfterPut(true)), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		status = response.StatusCode
		require.Contains(t, []int{http.StatusNoContent, http.StatusServiceUnavailable}, status)
	}
	require.Equal(t, http.StatusNotFound, getStatus())
}
