package rpc_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc/rpctest"
)

func TestLossCountsEachSentByteOnce(t *testing.T) {
	const messageSize = 10_000
	credentials := rpctest.NewCredentials(t)
	client := rpctest.NewClient(t, credentials)
	_, firstAddress := rpctest.StartServer(t, credentials, registerEcho)
	_, secondAddress := rpctest.StartServer(t, credentials, registerEcho)
	for range 5 {
		for _, address := range []string{firstAddress, secondAddress} {
			_, err := echoMethod.Call(t.Context(), client, address, new(strings.Repeat("x", messageSize)))
			require.NoError(t, err)
		}
		// One peer is omitted if the kernel happens to retransmit to it.
		loss := client.MeasureLoss()
		assert.InDelta(t, 2*messageSize, loss.SentBytes-loss.RetransmittedBytes, messageSize)
		assert.Zero(t, client.MeasureLoss())
	}
}
