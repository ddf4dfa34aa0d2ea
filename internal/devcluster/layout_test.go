package devcluster

import (
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortStaysFreeWhileProcessesStart(t *testing.T) {
	// No other test uses this address, so nothing else can take the port.
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.Error(t, CheckPortFree(address))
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
		require.NoError(t, CheckPortFree(address))
	}
	require.NoError(t, <-started)
}
