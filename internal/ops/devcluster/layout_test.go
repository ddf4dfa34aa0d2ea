package devcluster_test

import (
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

func TestPortStaysFreeWhileProcessesStart(t *testing.T) {
	port := harness.ReservePorts(t)
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	require.NoError(t, err)
	require.Error(t, devcluster.CheckPortFree(port))
	require.NoError(t, listener.Close())

	started := make(chan error, 1)
	go func() {
		var err error
		for count := 0; count < 200 && err == nil; count++ {
			err = exec.Command("true").Run()
		}
		started <- err
	}()
	for len(started) == 0 {
		require.NoError(t, devcluster.CheckPortFree(port))
	}
	require.NoError(t, <-started)
}
