package rpc_test

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/rpc"
	"photostore/test/knownbug"
)

// Only the keys of TLS end with the connection. Those of a sealed blob stay in the index.
func TestKnownBugSealedPayloadLacksForwardSecrecy(t *testing.T) {
	var mutex sync.Mutex
	var received []byte
	client, address := startInterceptedPair(t, registerEcho,
		func(connection net.Conn, destination []byte) (int, error) {
			count, err := connection.Read(destination)
			mutex.Lock()
			defer mutex.Unlock()
			received = append(received, destination[:count]...)
			return count, err
		})
	sealed := []byte("the sealed payload")
	checkCall := func(bypassesTLS bool) error {
		method := echoMethod
		if bypassesTLS {
			method = method.WithTLSBypass(rpc.GeneratePayloadTag(sealed))
		}
		_, _, err := method.CallWithPayload(t.Context(), client, address, new("photo"), buffer.Wrap(sealed))
		require.NoError(t, err)
		mutex.Lock()
		defer mutex.Unlock()
		if bytes.Contains(received, sealed) {
			return errors.New("a recording of the connection has the payload as it was sealed")
		}
		return nil
	}
	require.NoError(t, checkCall(false))
	knownbug.ExpectFailure(t, checkCall(true))
}
